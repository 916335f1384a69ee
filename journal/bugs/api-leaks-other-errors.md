# The Python API raised other errors than `InputError`

- **Found by:** a model that tested the API.
- **Symptom and cause:** An array without dimensions, a NUL in a path and an integer above the range of a float passed the check of types, and failed later.
- **Fix:** Such an array is its value. The other two are refused by name.
- **Test:** `test_the_other_functions_check_their_arguments_too`.
