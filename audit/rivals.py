"""Clients that claim sessions from each other, and others that follow. succession.py judges them.

A *job* is a session whose first block states its length. Each step is a commit that appends a block
with its owner's generation, and rewrites the first. Followers have read-only tokens, and all clients
keep renewing theirs.
"""

import contextlib
import random
import subprocess
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import shardkeep

from .cluster import PROGRAM
from .ledgers import state_of
from .record import Recorder
from .recording_client import outcome_of

JOBS = [f"job-{number}" for number in range(3)]
BUFFER_BYTES = 8 << 20


class JobClient:
    def __init__(
        self, seeds: str, folder: Path, record: Recorder, rng: random.Random, *limits: str
    ) -> None:
        self._issue = [str(PROGRAM), "token", str(folder / "tls"), "--tenant=jobs", "--prefix=job-"]
        self._issue += limits
        self.client = shardkeep.connect(seeds, token=self._new_token(), timeout=8)
        self.record, self.rng = record, rng

    def _new_token(self) -> str:
        return subprocess.check_output([*self._issue, "--expires-in=3600"], text=True)

    @contextlib.contextmanager
    def call(self, op: str, job: str, **fields: Any) -> Iterator[dict[str, Any]]:
        call = self.record.begin(op, job=job, **fields)
        result: dict[str, Any] = {}
        try:
            yield result
        except shardkeep.Error as error:
            if isinstance(error, shardkeep.Conflict):
                result = {"generation": error.generation, "owner": error.owner}
            self.record.end(call, outcome_of(error), message=str(error), **result)
            raise
        self.record.end(call, **result)

    def renew_the_token(self, _: str) -> None:
        time.sleep(self.rng.uniform(0, 2))
        self.client.set_token(self._new_token())

    def claim_and_work(self, job: str) -> None:
        with self.client.open(job) as seen:
            condition = seen.generation
        time.sleep(self.rng.choice([0, 0, 0.05, 0.5]))
        label = f"{self.rng.getrandbits(64):016x}"
        with self.call("claim", job, condition=condition, label=label) as result:
            mine = self.client.resume(job, owner=label, if_generation=condition)
            result |= {"generation": mine.generation, "owner": mine.owner}
        with mine:
            for _ in range(self.rng.randint(1, 30)):
                length, block = len(mine) + 1, f"{mine.generation} {self.rng.getrandbits(32)}"
                with self.call("step", job, by=mine.generation, length=length, block=block):
                    mine.commit(writes={0: b"%d" % length}, appends=[block.encode()])
                time.sleep(self.rng.uniform(0, 0.03))

    def follow(self, job: str) -> None:
        buffer, have = memoryview(bytearray(BUFFER_BYTES)), shardkeep.Contents()
        with self.client.open(job) as reader:
            length, generation = len(reader), reader.generation
            for _ in range(200):
                with self.call("follow", job, known=[length, generation]) as result:
                    changes = reader.await_changes(timeout=self.rng.choice([0, 0.02, 5]))
                    length, generation = changes.length if changes else length, reader.generation
                    result |= {"length": length, "generation": generation, "owner": reader.owner}
                    result["indexes"] = changes and changes.indexes
                if self.rng.random() < 0.1:
                    self._copy(reader, buffer, have)

    def _copy(
        self, reader: shardkeep.Session, buffer: memoryview, have: shardkeep.Contents
    ) -> None:
        blocks: list[str] = []
        with self.call("copy", reader.name) as result:
            reader.restore(
                buffer, have=have, on_block=lambda _, a, b: blocks.append(str(buffer[a:b], "ascii"))
            )
            result |= {"length": len(blocks), "first": blocks[0], "state": state_of(blocks[1:])}

    def read_back(self, job: str) -> None:
        with self.call("read_back", job, expect=["claim", ["ok"]]) as result:
            session = self.client.resume(job, timeout=60)
            result["steps"] = [block.decode() for _, block in session.blocks(timeout=60)][1:]


def _keep_busy(own: JobClient, work: Any, deadline: float) -> None:
    def repeat(step: Any, job: str) -> None:
        while time.monotonic() < deadline:
            try:
                step(job)
            except shardkeep.Error as error:  # Those of claims and steps are in the record.
                if isinstance(error, shardkeep.Denied):
                    own.record.note("denied", job=job, expect=["claim", []], message=str(error))
                time.sleep(0.05)

    with ThreadPoolExecutor() as pool:
        threads = [pool.submit(repeat, work, job) for job in JOBS]
        for thread in [*threads, pool.submit(repeat, own.renew_the_token, JOBS[0])]:
            thread.result()


def rival(seeds: str, folder: Path, name: str, rng: random.Random, deadline: float) -> None:
    own = JobClient(seeds, folder, Recorder(folder, name), rng)
    _keep_busy(own, own.claim_and_work, deadline)


def follower(seeds: str, folder: Path, name: str, rng: random.Random, deadline: float) -> None:
    own = JobClient(seeds, folder, Recorder(folder, name), rng, "--read-only")
    _keep_busy(own, own.follow, deadline)
