"""A node of 0.3.0 keeps its arena's lock past its exit, while somebody reads its files in /proc."""

import ctypes
import os
import signal
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from releases import NEW, V0_3, install, program_of

PIDFD_GETFD = 438


def share_the_lock(node):
    """Gives a descriptor that keeps the node's open arena alive, as such a reader does."""
    descriptors = Path(f"/proc/{node['pid']}/fd").iterdir()
    number = next(int(it.name) for it in descriptors if os.path.realpath(it) == node["arena"])
    process = os.pidfd_open(node["pid"])
    shared = ctypes.CDLL(None).syscall(PIDFD_GETFD, process, number, 0)
    os.close(process)
    if shared < 0:
        pytest.skip("needs the right to trace another process")
    return shared


@pytest.mark.parametrize("how", [signal.SIGTERM, signal.SIGKILL], ids=["stopped", "killed"])
def test_these_tests_start_no_node_before_its_arena_is_free(shell, how):
    shell.program = program_of(V0_3)
    nodes = shell.up_small()["nodes"]
    shell.run("put", "s", "-", "--critical", stdin=b"a")
    old, lock = dict(nodes[0]), share_the_lock(nodes[0])

    def let_go_late():
        shell.until(lambda: shell.has_ended(old))
        time.sleep(2)
        os.close(lock)

    with ThreadPoolExecutor(1) as monitor:
        monitor.submit(let_go_late)
        shell.stop_all(nodes, how)
        install(shell, NEW, nodes)
        shell.start_nodes(nodes)
    assert shell.run("get", "s") == b"a"
