"""Provides what a cluster needs for one trial: loopback addresses, a folder, and processes."""

import contextlib
import tempfile
from dataclasses import dataclass
from pathlib import Path

from lab.backends.local.loopback import Loopback
from lab.backends.processes import Processes


@dataclass(frozen=True)
class Testbed:
    network: Loopback
    processes: Processes
    disk: Path
    memory: Path  # A folder in shared memory.

    def cpu_s(self) -> float:
        """Of servers and clients together."""
        return sum(process.cpu_s() for process in self.processes.all)


@contextlib.contextmanager
def fresh_testbed(log_dir):
    """Nothing that was started on it outlives it."""
    log_dir.mkdir(parents=True, exist_ok=True)
    disk, memory = (
        Path(tempfile.mkdtemp(prefix="shardkeep-peers-", dir=folder))
        for folder in (None, "/dev/shm")
    )
    with contextlib.closing(Processes(log_dir, [disk, memory])) as processes:
        yield Testbed(Loopback(), processes, disk, memory)
