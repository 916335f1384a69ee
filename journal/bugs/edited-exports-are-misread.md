# Concatenated, commented and rewritten exports are misread

These were [leads](../testing/imports-plans-and-shadow.md) of a model that tested the running cluster. Each had a failing test before its
fix, in `tests/ops/formats/test_edited_files.py` unless another is named.

| Symptom and cause | Fix |
| --- | --- |
| A poll that two exports share was summed like a site's routers. | A time counts once if all its rows have identical copies, and most pairs have more rows than at other times. |
| `Rate (100 Mbps)` was Mbps, because only the last word counted. | A power of ten before the unit requires `--traffic-unit`. It could be a factor or a port's speed. |
| Cumulative counters with under 10 increases were bytes per bin. | One increase suffices for the refusal if a rate would exceed all links together. |
| `#A,B,100` made a site `#A`. | Such a row is left out, unless `#` may be part of a name. |
| Sites `2` and `2.0`, and groups `Duct-A` and `duct-a`, were two. | The importer merges them. A stored scenario's sites are read literally. |
| networkx merged parallel GraphML edges with equal keys. | Each edge ID becomes a unique key. |
| `--fail-link 1` could mean another link than the user counted. | `plan` names the link in its text. The index keeps its meaning, which other commands share. |
| `shadow` compared topologies by index, so it refused reordered rows. | It renumbers the export first (`tests/shadow/test_restarts.py`). |
| Unicode does not decompose `Ł` or `Ø`, so the search missed them. | Both searches have a table of such letters (`tests/ops/inspection/test_incidents.py`). |

Dropping every identical row was rejected: two routers that share a load equally have identical rows too. For the same reason, a shared
poll whose copies differ in a rate or an ignored column is still summed, with a warning. `#` rows of traffic files are read as before.
