"""Runs the processes that record every change to the arenas and to the catalog.

The checker needs both records to decide whether an answer of *lost* was justified. A third
process records the use of the cores during a storm.
"""

import json
import os
import signal
import sys
from functools import partial

from lab.errors import LabError
from lab.programs import PROJECT

from .processes import wait_until

_START_TIMEOUT_S = 60
_CORE_SAMPLER = "lab.backends.local.core_sampler"


class Recorders:
    def __init__(self, processes, programs, run_dir):
        self._processes, self._programs, self._path = processes, programs, run_dir.path
        self._recorders = []
        self._core_sampler = None

    def watch_arenas(self, arenas):
        self._start(self._programs.arena, "--ledger", self._path / "arenas.jsonl", *arenas)

    def watch_catalog(self, members):
        self._start(sys.executable, "-m", "lab.check.etcd", self._path / "catalog.jsonl", *members)

    def prepare_core_sampler(self) -> None:
        self._start(sys.executable, "-m", _CORE_SAMPLER, self._path / "cores.jsonl", piped=True)
        self._core_sampler = self._recorders[-1]

    def watch_cores(self, due_ns: int) -> None:
        """Of the processes that run now, from now until well after the storm that is due then."""
        running = (p for p in self._processes.all if p.exit_code() is None)
        pids = {
            f"{p.name}-{p.popen.pid}" if p.name == "inspector" else p.name: p.popen.pid
            for p in running
            if p is not self._core_sampler
        }
        order = {"due_ns": due_ns, "pids": pids | {"lab": os.getpid()}}
        self._core_sampler.popen.stdin.write(json.dumps(order).encode() + b"\n")
        self._core_sampler.popen.stdin.flush()

    def await_first_round(self, arena_count):
        def has_lines(kind, count):
            for recorder in self._recorders:
                recorder.check_alive()
            path = self._path / f"{kind}.jsonl"
            return path.exists() and path.read_bytes().count(b"\n") >= count

        for kind, count in (("catalog", 1), ("arenas", arena_count)):
            if not wait_until(partial(has_lines, kind, count), _START_TIMEOUT_S):
                log = self._recorders[0].log_tail()
                raise LabError(f"the recorder of the {kind} did not start:\n{log}")

    def stop(self):
        for recorder in self._recorders:
            recorder.killed = recorder.exit_code() is None
            recorder.signal(signal.SIGTERM)
            recorder.wait()

    def _start(self, *command, piped=False):
        env = os.environ | {"PYTHONPATH": str(PROJECT)}
        self._recorders.append(self._processes.start("inspector", list(command), piped, env))
