# A random network with classes and a shift carries 93% of central

Found by a model that ran `benchmarks.random_networks` on seeds 12000 to 12299.

- **Symptom:** Seed 12103 has classes, an idle site and a shift. Its third cycle carries 92.9% of central.
- **Cause and fix:** Not traced, and not attempted. The bug is open.
- **Test:** An expected failure in `tests/test_random_network_miss.py`.
