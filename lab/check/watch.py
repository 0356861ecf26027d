"""Runs the inspector, once over all sessions or all through a run, and writes holders.jsonl."""

import json
import os
import sys
import time
from collections import Counter
from collections.abc import Callable
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from pathlib import Path

from .faults import SILENCES
from .history import Call, Lines, Recording
from .holders import condition_of
from .inspector import Inspector, Unreachable

POLL_S = 0.25
LAYOUT_PERIOD_S = 10
SESSIONS_PER_WORKER = 400  # They take about four seconds.


def _record(run: Path, line: dict) -> None:
    # One write for each line, because a follower and an inspection may share the file.
    with (run / "holders.jsonl").open("ab", buffering=0) as file:
        file.write(json.dumps(line, separators=(",", ":")).encode() + b"\n")


def inspect_all(run: Path, open_inspector: Callable, when: str) -> dict:
    """`open_inspector` gives a context with an Inspector, and may be called in other processes."""
    inspection = time.monotonic_ns()
    with open_inspector() as inspector:
        inspector.find_nodes()
        names = inspector.session_names()
        workers = min(len(names) // SESSIONS_PER_WORKER, (os.cpu_count() or 1) // 2)
        if workers < 2:
            counts = _inspect(run, inspection, inspector, names)
        else:
            with ProcessPoolExecutor(workers) as pool:
                share = partial(_inspect_share, run, inspection, open_inspector)
                counts = sum(
                    pool.map(share, [names[i::workers] for i in range(workers)]), Counter()
                )
    _record(run, {"inspected": inspection, "when": when})
    return {key: counts[key] for key in ("sessions", "blocks", "degraded", "lost")}


def _inspect_share(run: Path, inspection: int, open_inspector: Callable, names: list) -> Counter:
    with open_inspector() as inspector:
        inspector.find_nodes()
        return _inspect(run, inspection, inspector, names)


def _inspect(run: Path, inspection: int, inspector: Inspector, names: list) -> Counter:
    counts = Counter()
    for observation in inspector.observe(names, linearizable=True):
        _record(run, observation | {"inspection": inspection})
        counts.update(condition_of(block, observation) for block in observation["blocks"])
        counts.update(sessions=1, blocks=len(observation["blocks"]))
    return counts


class Follower:
    """Notes the manifests whenever a fault begins, and a session's listings as soon as a history
    says *lost*: only those show that a header is missing."""

    def __init__(self, run: Path, inspector: Inspector):
        self._run = run
        self._inspector = inspector
        self._skipped_for_good = set(inspector.skip)
        self._fault_log = Lines(run / "faults.jsonl")
        self._faults: set[tuple[str, str]] = set()
        self._recordings: dict[Path, Recording] = {}
        self._unanswered = []
        self._last_about: dict[str, Call] = {}  # The latest create, resume or delete of a name.
        self._revisions: dict[str, str] = {}
        self._verdicts: set[tuple] = set()  # Since the last change in the faults.
        self._suspects: set[str] = set()
        self._layouts_due = 0.0

    def run_for_ever(self) -> None:
        while True:
            try:
                self.step()
            except Unreachable as error:
                print(f"inspector: {error}; trying again", file=sys.stderr)
            time.sleep(POLL_S)

    def step(self) -> None:
        self._read_faults()
        self._read_histories()
        if time.monotonic() >= self._layouts_due:
            self._inspector.find_nodes()
            for layout in self._inspector.layouts(self._live_names()):
                if self._revisions.get(layout["session"]) != layout["revision"]:
                    self._revisions[layout["session"]] = layout["revision"]
                    _record(self._run, layout)
            self._layouts_due = time.monotonic() + LAYOUT_PERIOD_S
        for observation in self._inspector.observe(sorted(self._suspects), linearizable=False):
            _record(self._run, observation)
        self._suspects.clear()

    def _live_names(self) -> list[str]:
        """From the histories, because to list sessions takes an etcd leader, which may just have died."""
        return sorted(name for name, call in self._last_about.items() if call.kind != "delete")

    def _read_faults(self) -> None:
        for line in self._fault_log:
            self._faults |= {(line.get("fault"), node) for node in line.get("nodes", [])}
            self._faults -= {(line.get("undone"), node) for node in line.get("nodes", [])}
            self._layouts_due = 0
            self._verdicts.clear()
        silent = {
            node for kind, node in self._faults if kind in (*SILENCES, "power_off", "rollback")
        }
        self._inspector.skip = self._skipped_for_good | silent

    def _read_histories(self) -> None:
        for path in (self._run / "history").glob("*.jsonl"):
            if path not in self._recordings:
                self._recordings[path] = Recording(path)
            self._unanswered += self._recordings[path].new_calls()
        for call in self._unanswered:
            if call.handle is None and call.ok:
                last = self._last_about.get(call.session, call)
                self._last_about[call.session] = max(last, call, key=lambda c: c.start)
            elif call.is_loss and (call.session, call.index) not in self._verdicts:
                self._verdicts.add((call.session, call.index))
                self._suspects.add(call.session)
        self._unanswered = [call for call in self._unanswered if not call.ok and not call.error]
