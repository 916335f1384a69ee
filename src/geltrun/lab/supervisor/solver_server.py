"""The process from which the solvers of a machine's relays are forked, with their kernels loaded.

    python -m geltrun.lab.supervisor.solver_server LISTENER_DESCRIPTOR PRIORITY

Each connection gets a child, which serves it as ``te.shares.worker`` serves its standard streams.
The server exits at the end of its own input, and a router then starts its solver itself.
"""

import gc
import os
import select
import signal
import socket
import sys
import threading
import traceback

from geltrun.model.shares import ClassPriority
from geltrun.node.frames.sockets import find_peer_process
from geltrun.te.shares.worker import load_kernels, serve_jobs


def serve_connections(listener: socket.socket, priority: ClassPriority) -> None:
    signal.signal(signal.SIGCHLD, signal.SIG_IGN)  # The kernel reaps the children.
    listener.setblocking(True)
    load_kernels()
    gc.freeze()
    poller = select.poll()  # ``select`` refuses a descriptor above 1,023.
    for each in listener, sys.stdin:
        poller.register(each, select.POLLIN)
    while sys.stdin.fileno() not in dict(poller.poll()):
        with listener.accept()[0] as connection:
            if find_peer_process(connection) is not None and os.fork() == 0:
                try:
                    listener.close()
                    _serve_connection(connection, priority)
                except Exception:  # noqa: BLE001 (its router sees the connection close)
                    traceback.print_exc()
                finally:
                    os._exit(0)


def _serve_connection(connection: socket.socket, priority: ClassPriority) -> None:
    def exit_at_close() -> None:
        poller = select.poll()
        poller.register(connection, select.POLLRDHUP)
        poller.poll()
        os._exit(0)

    for stream in sys.stdin, sys.stdout:
        os.dup2(connection.fileno(), stream.fileno())
    threading.Thread(target=exit_at_close, daemon=True).start()  # also during a job
    serve_jobs(priority)


if __name__ == "__main__":
    for signal_number in signal.SIGINT, signal.SIGHUP:  # as for the nodes of its process group
        signal.signal(signal_number, signal.SIG_IGN)
    serve_connections(socket.socket(fileno=int(sys.argv[1])), ClassPriority(sys.argv[2]))
