"""Reads and writes the folder that holds the records of a run, which is all that a report needs."""

import json
import threading
import time
from pathlib import Path

from .errors import LabError


class RunDir:
    def __init__(self, path, offset_ns=0):
        """`offset_ns` turns this machine's monotonic time into the run's common time."""
        self.offset_ns = offset_ns
        self.path = Path(path).resolve()
        self.history = self.path / "history"
        self.logs = self.path / "logs"
        self._lock = threading.Lock()

    def create(self):
        if self.history.exists():
            raise LabError(f"{self.path} holds a run already: remove it, or name another folder")
        self.history.mkdir(parents=True)
        self.logs.mkdir(exist_ok=True)
        (self.path / "faults.jsonl").touch()
        return self

    def note(self, kind, **keys):
        """Adds a line to `<kind>.jsonl`, at the present time unless `t` is given."""
        time_ns = keys.pop("t", time.monotonic_ns()) + self.offset_ns
        with self._lock, open(self.path / f"{kind}.jsonl", "a") as file:
            file.write(json.dumps({"t": time_ns} | keys) + "\n")

    def notes(self, kind) -> list[dict]:
        path = self.path / f"{kind}.jsonl"
        return list(read_lines(path)) if path.exists() else []

    def facts(self) -> dict:
        """What was noted about the run as a whole."""
        return {key: value for line in self.notes("run") for key, value in line.items()}


def read_lines(path):
    with open(path) as file:
        for line in file:
            if line.endswith("\n"):  # Anything else is still being written, or was torn.
                yield json.loads(line)
