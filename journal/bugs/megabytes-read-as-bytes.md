# Megabytes read as bytes

Found by a model that tested the running cluster and its commands.

- **Symptom:** A mapped column `MBytes` gave a millionth of the traffic.
- **Cause:** To find the unit of `ifHCOutOctets`, any letters were split from a final `bytes`, also a prefix.
- **Fix and cost:** Only words such as `in` and `out` are split off. A prefix that is its own word, as in `K bit/s`, was
  dropped in 0.4.0 too. All such headers now state no unit, and are refused without `--traffic-unit`.
- **Test:** `tests/ops/formats/test_misleading_files.py`.
