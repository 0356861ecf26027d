"""Runs the processes that record every change to the arenas and to the catalog.

The checker needs both records to decide whether an answer of *lost* was justified.
"""

import os
import signal
import sys
from functools import partial

from lab.errors import LabError
from lab.programs import PROJECT

from .processes import wait_until

_START_TIMEOUT_S = 60


class Recorders:
    def __init__(self, processes, programs, run_dir):
        self._processes, self._programs, self._path = processes, programs, run_dir.path
        self._recorders = []

    def watch_arenas(self, arenas):
        self._start(self._programs.arena, "--ledger", self._path / "arenas.jsonl", *arenas)

    def watch_catalog(self, members):
        self._start(sys.executable, "-m", "lab.check.etcd", self._path / "catalog.jsonl", *members)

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

    def _start(self, *command):
        env = os.environ | {"PYTHONPATH": str(PROJECT)}
        self._recorders.append(self._processes.start("inspector", list(command), env=env))
