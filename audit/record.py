"""What clients sent and got back, and what was done to the cluster: a file for each process.

A call has a line before it starts and another after it ends, so a killed client leaves its calls
"unfinished". Times are seconds of the machine's monotonic clock, which all processes share.
"""

import itertools
import json
import math
import os
import time
from collections import defaultdict
from pathlib import Path

WRITES = {"append", "write", "truncate", "demote"}
UNDECIDED = {"in_doubt", "unfinished"}


class Recorder:
    def __init__(self, folder: Path, name: str):
        self._name = name
        self._file = os.open(folder / f"{name}.jsonl", os.O_WRONLY | os.O_CREAT | os.O_EXCL)
        self._numbers = itertools.count(1)  # Safe to draw from on several threads.

    def begin(self, op: str, **fields) -> str:
        number = next(self._numbers)
        call = f"{self._name}.{number}"
        self._write(id=call, number=number, op=op, start=time.monotonic(), **fields)
        return call

    def end(self, call: str, outcome: str = "ok", **fields) -> None:
        self._write(id=call, end=time.monotonic(), outcome=outcome, **fields)

    def note(self, op: str, **fields) -> None:
        self.end(self.begin(op, **fields))

    def _write(self, **fields) -> None:
        os.write(self._file, json.dumps(fields).encode() + b"\n")


def load(folder: Path) -> list[dict]:
    """Every call with its two lines joined, in the order of their starts."""
    calls = defaultdict(lambda: {"end": math.inf, "outcome": "unfinished"})
    for file in folder.glob("*.jsonl"):
        for line in file.read_text().split("\n")[:-1]:  # A kill may tear the last line.
            fields = json.loads(line)
            calls[fields["id"]].update(fields)
    return sorted(calls.values(), key=lambda call: call["start"])
