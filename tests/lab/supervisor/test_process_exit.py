import subprocess
import sys

import psutil

from geltrun.lab.supervisor.processes import NodeProcess
from tests.commands import wait_until

MAIN_THREAD_EXIT = """
import ctypes, sys, threading
threading.Thread(target=sys.stdin.read).start()
ctypes.CDLL(None).pthread_exit(None)
"""


def test_a_process_runs_until_its_last_thread_ends():
    with subprocess.Popen([sys.executable, "-c", MAIN_THREAD_EXIT], stdin=subprocess.PIPE) as child:
        process = psutil.Process(child.pid)
        wait_until(lambda: process.status() == psutil.STATUS_ZOMBIE)
        assert NodeProcess(process).is_running
        child.stdin.close()
        wait_until(lambda: not NodeProcess(process).is_running)
