# A process pool could not call 15 functions of the API

A model that reviewed the checks of the API's arguments found it before a release. `ProcessPoolExecutor().map(api.read_scenario, directories)` raised `PicklingError`, and worked in 0.6.0.

The wrapper that checks arguments took the module name of the function that it wraps, where pickle found another object. It now has the name `geltrun.api`.

`tests/test_api_pickling.py` shows it.
