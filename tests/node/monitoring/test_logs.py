import json
import subprocess
import sys

NODE_SCRIPT = """
import logging, os, pathlib
from geltrun.node.monitoring import logs
logs.MAX_LOG_BYTES = 1000
message_counts = logs.configure_logging("router-0", pathlib.Path("node.log"))
for index in range(100):
    logging.info("%d", index)
os.write(2, b"counted %d" % message_counts["info"])
"""


def test_the_log_is_rotated_and_standard_error_follows_it(tmp_path):
    subprocess.run([sys.executable, "-c", NODE_SCRIPT], cwd=tmp_path, check=True)
    paths = sorted(tmp_path.iterdir(), reverse=True)
    assert [path.name for path in paths] == ["node.log.3", "node.log.2", "node.log.1", "node.log"]
    assert max(path.stat().st_size for path in paths[:-1]) <= 1000
    *records, last_line = "".join(path.read_text() for path in paths).splitlines()
    indexes = [int(json.loads(record)["message"]) for record in records]
    assert indexes == list(range(indexes[0], 100))
    assert last_line == "counted 100"
