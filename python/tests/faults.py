"""Ways to harm a LocalCluster, for these tests and for those with vLLM."""

import mmap
import os
import signal
import subprocess
import sys
import time
from contextlib import ExitStack, contextmanager, suppress
from pathlib import Path

import shardkeep


@contextmanager
def frozen(cluster):
    """Every node is silent, and its connections stay open."""
    pids = [node["pid"] for node in cluster.nodes if node["rack"] in cluster.racks]
    for pid in pids:
        os.kill(pid, signal.SIGSTOP)
    try:
        while not all(map(_has_stopped, pids)):
            time.sleep(0.001)
        yield
    finally:
        for pid in pids:
            os.kill(pid, signal.SIGCONT)


def _has_stopped(pid):
    """On a busy machine, a process's other threads can run for a while after the signal."""
    with suppress(FileNotFoundError, ProcessLookupError):  # A thread has just ended.
        stats = [path.read_text() for path in Path(f"/proc/{pid}/task").glob("*/stat")]
        return all(stat.rpartition(") ")[2][0] in "TZ" for stat in stats)
    return False


def lose(cluster, block):
    """Damages the eight data fragments of the block with these bytes. Parity cannot mend that."""
    size = len(block) // 8
    samples = [block[at + size // 2 :][:2048] for at in range(0, len(block), size)]
    with ExitStack() as stack:
        files = [stack.enter_context(open(node["arena"], "r+b")) for node in cluster.nodes]
        arenas = [stack.enter_context(mmap.mmap(file.fileno(), 0)) for file in files]
        found = [(arena, at) for arena in arenas for s in samples for at in _find_all(arena, s)]
        # A critical block has at least 11 fragments, of which at most 6 are parity.
        assert len(found) >= 5, "the block's fragments were not found"
        with frozen(cluster):  # Or repair might mend one fragment before the next is damaged.
            for arena, at in found:
                arena[at] ^= 0xFF


def _find_all(arena, sample):
    at = -1
    while (at := arena.find(sample, at + 1)) >= 0:
        yield at


def fill(client):
    """Fills a cluster of 14 racks with a session that cannot be evicted."""
    with client.create("ballast") as session:
        for size in (2 << 20, 64 << 10):
            with suppress(shardkeep.Full):
                while True:
                    session.append(bytes(size), critical=True)


def evict(cluster, name):
    """Fills a cluster with a session that cannot be evicted, until this session has been."""
    _set_min_idle(cluster, 1)
    deadline = time.monotonic() + 300
    with cluster.connect(timeout=120) as client, client.create("ballast") as ballast:
        while name in client.sessions(name):
            assert time.monotonic() < deadline
            with suppress(shardkeep.Full):
                ballast.append(bytes(2 << 20), critical=True)
    _set_min_idle(cluster, 60)


def _set_min_idle(cluster, seconds):
    flags = [f"--min-idle={seconds}", f"--seeds={cluster.seeds}"]
    subprocess.run([sys.executable, "-m", "shardkeep", "eviction", *flags], check=True)
