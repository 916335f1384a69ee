# A second reading of the speed-ups of flooding

A model that had not written them read the changes of `router/flooding.py`, `router/witnesses.py`, `router/bundles.py`, `model/link_state.py` and `protocols/rpc/advertisement_messages.py`, and the handling of hellos without news, up to 34df21f8.
It only read them. It ran no script of its own against them, apart from about 90 random fault schedules on code that had them, which found no violation.

## What was looked for

| Change | Attempt | Result |
| --- | --- | --- |
| A copy of grants leaves causal order | A copy that a cut or a reset overtakes | Harmless. A copy names its request, and each new floor has a new one |
| | A copy that never arrives | It waits while a router of the tree is paused and undetected, and the revocation waits for it. That needs lost share messages too, and ends with the detection |
| Repairs are postponed, or longer in a series | An advertisement whose repair slides for ever | Each key keeps its first time, and a hello carries the whole backlog |
| Encodings are cached by `id` | A reused `id` | Each cached object is held until its entry is removed |
| Reported links are toggled | Duplicates, self-loops, and links of a later topology | They work on sets, and `set_topology` starts over |
| Two more witnesses before all | A series of writes that never asks all | The oldest held reply decides. A reply takes 0.5 s instead of 0.25 s if the four nearest neighbours are silent, and 4 s instead of 2 s under overload |
| A hello without news advances nothing | A clock vote, a lost sequence or an awaited neighbour that is missed | Each of those counts as news |

## Changed tests

All are as strict as before. Three only build the new message, whose advertisements are bytes, and the mutations of `test_malformed_calls` still reach each field inside one.
`test_a_backward_clock_step_delays_a_heal_by_one_quiet_time` keeps a second link down, so that its heal is still deferred. One expected failure now passes.
