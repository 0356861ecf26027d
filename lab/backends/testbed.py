"""Provides what a cluster on this machine needs: a network, folders, and processes."""

import contextlib
import tempfile
from dataclasses import dataclass
from pathlib import Path

from .local.fabric import Fabric
from .local.loopback import Loopback
from .processes import Processes

SHARED_MEMORY = "/dev/shm"


@dataclass(frozen=True)
class Testbed:
    network: Fabric | Loopback
    processes: Processes
    disk: Path
    memory: Path  # A folder in shared memory.

    def cpu_s(self) -> float:
        """Of servers and clients together."""
        return sum(process.cpu_s() for process in self.processes.all)


@contextlib.contextmanager
def fresh_testbed(log_dir, network=None):
    """Nothing that was started on it outlives it. The network is loopback unless one is given."""
    log_dir.mkdir(parents=True, exist_ok=True)
    disk, memory = (
        Path(tempfile.mkdtemp(prefix="shardkeep-lab-", dir=folder))
        for folder in (None, SHARED_MEMORY)
    )
    with contextlib.closing(Processes(log_dir, [disk, memory])) as processes:
        yield Testbed(network or Loopback(), processes, disk, memory)
