# Edges of undirected graphs lost their direction

Found by a model that tested the commands.

- **Symptom:** In GML and GraphML, a link's two capacities could be swapped, and with `--directed` both of its edges pointed one way.
- **Cause:** An undirected graph of networkx yields each edge from its earlier node.
- **Fix and cost:** The directions come from a second parse as a directed graph, which doubles the time of parsing.
- **Failed attempt:** Taking the order from that parse too renumbered the links. A model that tested the fix found that
  (`graph-import-reorders-parallel-links`).
- **Test:** `tests/ops/formats/test_misleading_files.py`.
