# A class's margin and an idle slice's floor added up

Found by a model that tested the running cluster. Every cycle carried 92 to 93% of central.

**Cause.** An owner left 4% of a link idle as the margin of a higher class, and 3% as the floor of an idle slice.

**Fix.** The 4% now include the idle floors.

**Cost.** Beside such a slice, a borrower's interactive traffic has a margin of only 1% of the link. It lost up to 1.2% in a cycle where it was read too low.

**Test.** `test_a_class_margin_and_an_idle_slices_floor_idle_under_five_percent`.
