"""Clients that are killed while they commit, and others that look on. ledgers.py judges the record.

A *ledger* is a session that only commits change. Each commit has a new random block, so the digest
of all blocks, its *state*, tells which commit made it.
"""

import contextlib
import ctypes
import io
import os
import random
import signal
import time
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import shardkeep

from .ledgers import state_of
from .record import Recorder
from .recording_client import digest, outcome_of

LEDGERS = [f"ledger-{number}" for number in range(8)]
SIZES = [0, 100, 5000, 70_000, 300_000]
USUAL_BLOCKS = 24
LARGE_COMMIT_MIB = 20  # More than a session's pipeline holds.
PR_SET_PDEATHSIG = 1


class LedgerClient:
    def __init__(self, seeds: str, record: Recorder, rng: random.Random) -> None:
        self.client = shardkeep.connect(seeds, timeout=8)
        self.record, self.rng = record, rng

    @contextlib.contextmanager
    def call(self, op: str, ledger: str, **fields: Any) -> Iterator[dict[str, Any]]:
        call = self.record.begin(op, ledger=ledger, **fields)
        result: dict[str, Any] = {}
        try:
            yield result
        except shardkeep.Error as error:
            self.record.end(call, outcome_of(error), message=str(error))
            raise
        self.record.end(call, **result)

    def commit_until_killed(self, ledger: str, signal_to: int) -> None:
        """Writes a byte to the descriptor just before each commit."""
        with self.call("see", ledger, how="resume") as result:
            try:
                session = self.client.resume(ledger)
            except shardkeep.NotFound:
                session = self.client.create(ledger, critical_last=2)
            blocks = [digest(block) for _, block in session.blocks()]
            result["state"] = state_of(blocks)
        while True:
            changes = self.draw_changes(len(blocks))
            after = blocks[: changes["truncate"]]
            for index, block in changes["writes"].items():
                after[index] = digest(block)
            indexes = list(range(len(after), len(after) + len(changes["appends"])))
            after += map(digest, changes["appends"])
            states = {"before": state_of(blocks), "state": state_of(after)}
            with self.call("commit", ledger, **states) as result:
                os.write(signal_to, b".")
                result["has_right_indexes"] = session.commit(**changes) == indexes
            blocks = after

    def draw_changes(self, length: int) -> dict[str, Any]:
        rng = self.rng
        truncates = length > USUAL_BLOCKS or rng.random() < 0.3
        kept = rng.randint(0, min(length, USUAL_BLOCKS)) if truncates else length
        written = rng.sample(range(kept), rng.randint(0, kept))
        appends = [rng.randbytes(rng.choice(SIZES)) for _ in range(rng.randint(0, 12))]
        if rng.random() < 0.05:
            appends += [rng.randbytes(16) * 65_536 for _ in range(LARGE_COMMIT_MIB)]
        return {
            "truncate": kept if truncates else None,
            "writes": {index: rng.randbytes(rng.choice(SIZES)) for index in written},
            "appends": [*appends, rng.randbytes(16)],
            "critical": rng.choice([None, True, False]),
        }

    def look(self, ledger: str) -> None:
        how = self.rng.choice(["stream", "stream", "restore", "restore", "export"])
        with self.call("see", ledger, how=how) as result, self.client.open(ledger) as session:
            result["state"] = state_of(getattr(self, how)(session))

    def read_back(self, ledger: str) -> None:
        with self.call("see", ledger, expect=["commit", ["ok", "not_found"]]) as result:
            session = self.client.resume(ledger, timeout=60)
            result["state"] = state_of([digest(block) for _, block in session.blocks(timeout=60)])

    def stream(self, session: shardkeep.Session) -> list[str]:
        return [digest(block) for _, block in session.blocks()]

    def restore(self, session: shardkeep.Session) -> list[str]:
        memory, blocks = memoryview(bytearray(3 * LARGE_COMMIT_MIB << 20)), []
        session.restore(memory, on_block=lambda _, at, end: blocks.append(digest(memory[at:end])))
        return blocks

    def export(self, session: shardkeep.Session) -> list[str]:
        file, name = io.BytesIO(), f"copy-{os.getpid()}"
        session.export(file)
        file.seek(0)
        with self.client.import_session(name, file, replace=True) as copy:
            blocks = self.stream(copy)
            copy.truncate(0)
        return blocks


def look_on(seeds: str, folder: Path, name: str, rng: random.Random, deadline: float) -> None:
    onlooker = LedgerClient(seeds, Recorder(folder, name), rng)
    while time.monotonic() < deadline:
        with contextlib.suppress(shardkeep.Error):  # It is in the record.
            onlooker.look(rng.choice(LEDGERS))
        time.sleep(rng.uniform(0, 0.1))


def kill_committers(
    seeds: str, folder: Path, name: str, rng: random.Random, deadline: float
) -> None:
    """Forks one child after another, and kills each soon after one of its first commits began."""
    while time.monotonic() < deadline:
        child_name, (begun, signal_to) = f"{name}-{rng.getrandbits(32):08x}", os.pipe()
        if (child := os.fork()) == 0:
            ctypes.CDLL(None).prctl(PR_SET_PDEATHSIG, signal.SIGKILL)
            own = LedgerClient(seeds, Recorder(folder, child_name), random.Random(child_name))
            with contextlib.suppress(shardkeep.Error):
                own.commit_until_killed(own.rng.choice(LEDGERS), signal_to)
            os._exit(0)
        os.close(signal_to)
        for _ in range(rng.randint(1, 3)):
            os.read(begun, 1)
        time.sleep(10 ** rng.uniform(-3.5, -1.3))
        os.kill(child, signal.SIGKILL)
        code = os.waitstatus_to_exitcode(os.waitpid(child, 0)[1])
        os.close(begun)
        if code not in (0, -signal.SIGKILL):
            raise ChildProcessError(f"{child_name} ended with {code}")
