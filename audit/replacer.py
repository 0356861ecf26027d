"""A client that replaces sessions by drafts and imports, and looks at what its rivals have put there.

Each attempt makes an *edition*, whose first block is its label. editions.py judges the record.
"""

import asyncio
import contextlib
import io
import random
import time
from collections.abc import Iterator
from typing import Any

import shardkeep
import shardkeep.aio

from .record import Recorder
from .recording_client import digest, outcome_of

TARGETS = ["replaced-0"] * 4 + ["replaced-1"] * 2 + ["replaced-2"]
SIZES = [0, 9, 5000, 100_000]
MOST_BLOCKS = 10


class Replacer:
    def __init__(self, seeds: str, record: Recorder, rng: random.Random) -> None:
        self.client = shardkeep.aio.connect(seeds, timeout=8)
        self.record, self.rng = record, rng

    async def run(self, deadline: float) -> None:
        while time.monotonic() < deadline:
            act = self.replace if self.rng.random() < 0.3 else self.look
            with contextlib.suppress(shardkeep.Error):  # It is in the record.
                await act(self.rng.choice(TARGETS))
            await asyncio.sleep(self.rng.uniform(0, 0.2))

    @contextlib.contextmanager
    def call(self, op: str, target: str, **fields: Any) -> Iterator[dict[str, Any]]:
        call = self.record.begin(op, target=target, **fields)
        result: dict[str, Any] = {}
        try:
            yield result
        except shardkeep.Error as error:
            self.record.end(call, outcome_of(error), message=str(error), **result)
            raise
        self.record.end(call, **result)

    async def replace(self, target: str) -> None:
        edition = f"{self.rng.getrandbits(64):016x}"
        sizes = self.rng.choices(SIZES, k=self.rng.randrange(MOST_BLOCKS))
        blocks = [edition.encode(), *map(self.rng.randbytes, sizes)]
        offer = {"edition": edition, "digests": [digest(block) for block in blocks]}
        with contextlib.ExitStack() as handles:
            with self.call("draft", target):
                owner = await self.client.create(target, draft=True)
                handles.callback(owner.close)
                await owner.append_batch(blocks)
            if self.rng.random() < 0.5:
                with self.call("publish", target, **offer):
                    await owner.publish(replace=True)
            else:
                owner = await self.import_copy(owner, target, offer)
                handles.callback(owner.close)
            for _ in range(self.rng.choice([0, 10])):  # Until a rival fences it.
                with self.call("rewrite", target, edition=edition):
                    await owner.write(0, blocks[0])
                await asyncio.sleep(self.rng.uniform(0, 0.1))

    async def import_copy(
        self, draft: shardkeep.aio.Session, target: str, offer: dict[str, Any]
    ) -> shardkeep.aio.Session:
        """Imports an export of the draft in its place. Some of the files are cut short."""
        file = io.BytesIO()
        with self.call("export", target):
            await draft.export(file)
            await draft.discard()
        if is_cut := self.rng.random() < 0.2:
            file.truncate(self.rng.randrange(file.tell()))
        file.seek(0)
        with self.call("publish", target, is_cut=is_cut, **offer):
            return await self.client.import_session(target, file, replace=True)

    async def look(self, target: str) -> None:
        with self.call("look", target) as result:
            async with self.client.open(target) as session:
                result["opened"] = time.monotonic()
                blocks = [bytes(block or b"") async for _, block in session.blocks()]
            result["edition"] = b"".join(blocks[:1])[:16].decode(errors="replace")
            result["digests"] = [digest(block) for block in blocks]
