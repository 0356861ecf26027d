"""Records how long each process has run and has waited for a core, many times during a storm.

It is a process of its own, so that the lab's interpreter is free to inject faults on time. Its one
line of input is {"due_ns": ..., "pids": {NAME: PID}}. Each line of its file has the totals so far.
"""

import contextlib
import json
import os
import sys
import time
from pathlib import Path

_NS_PER_TICK = 10**9 // os.sysconf("SC_CLK_TCK")
_STAT_COLUMNS = ("user", "nice", "system", "idle", "iowait", "irq", "softirq", "steal")
_LEAST_GAP_S = 0.005
_GAP_SHARE = 0.1  # Of the time to or since the storm's start: a long storm needs no fine steps.
_FOR_S = 120


class Threads:
    """Those of one process. One that has ended keeps its last figures."""

    def __init__(self, pid: int) -> None:
        self._folder = f"/proc/{pid}/task"
        self._files: dict[str, int] = {}
        self._times_ns: dict[str, tuple[int, int]] = {}

    def times_ns(self) -> list[int]:
        """Running, and waiting for a core."""
        threads = []
        with contextlib.suppress(OSError):
            threads = os.listdir(self._folder)
        for thread in threads:
            with contextlib.suppress(OSError):
                if thread not in self._files:
                    self._files[thread] = os.open(f"{self._folder}/{thread}/schedstat", os.O_RDONLY)
                ran, waited, _ = os.pread(self._files[thread], 80, 0).split()
                self._times_ns[thread] = int(ran), int(waited)
        return [sum(times[i] for times in self._times_ns.values()) for i in (0, 1)]


def _machine() -> dict[str, int]:
    with open("/proc/stat") as stat:
        ticks = stat.readline().split()[1:]
    return {name: int(n) * _NS_PER_TICK for name, n in zip(_STAT_COLUMNS, ticks, strict=False)}


def record(path: Path, due_ns: int, pids: dict[str, int]) -> None:
    processes = {name: Threads(pid) for name, pid in pids.items()}
    with path.open("a", buffering=1) as file:
        while (since_s := (time.monotonic_ns() - due_ns) / 1e9) < _FOR_S:
            line = {"t": time.monotonic_ns(), "cores": os.cpu_count(), "machine": _machine()}
            times = {name: threads.times_ns() for name, threads in processes.items()}
            print(json.dumps(line | {"until": time.monotonic_ns(), "processes": times}), file=file)
            time.sleep(max(_LEAST_GAP_S, abs(since_s) * _GAP_SHARE))


if __name__ == "__main__":
    with contextlib.suppress(PermissionError):
        os.nice(-20)  # The cores are full just when it must run.
    order = json.loads(sys.stdin.readline())
    record(Path(sys.argv[1]), order["due_ns"], order["pids"] | {"sampler": os.getpid()})
