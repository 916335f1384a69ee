# A second operator's directory kept a mistyped address

**Found by** a model that tested 0.6.0.

**How it showed.** It had copied an added router's address before the correction, and each later `drain` failed for lack of a response.

**Cause.** An address was copied only if the inventory had none.

**Fix.** While an added router is silent, a command asks two mirrors for its address, and adopts one at which it responds.

**Test.** `test_second_directory_learns_the_corrected_address_of_an_added_router` in `tests/ops/operations/test_added_site.py`.
