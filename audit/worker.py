"""A client process that fights the others over a few sessions, and never gives up a handle."""

import asyncio
import random
import sys
import time
from pathlib import Path

from .record import Recorder
from .recording_client import LARGEST_BLOCK_BYTES, Handle, Witness

SESSIONS = [f"contested-{number:02}" for number in range(20)]
MOST_BLOCKS = 24
OLD_HANDLES_KEPT = 6
LONGEST_LIFE_S = 600


def window_of(name: str) -> dict:
    number = SESSIONS.index(name)
    return {"critical_first": number % 2, "critical_last": number % 4}


class Worker:
    def __init__(self, witness: Witness, dice: random.Random):
        self.witness = witness
        self.dice = dice
        self.old_handles: list[Handle] = []

    async def run(self) -> None:
        deadline = time.monotonic() + LONGEST_LIFE_S
        acts = {self.own: 10, self.watch: 5, self.race: 2, self.haunt: 6, self.delete: 0.5}
        while time.monotonic() < deadline:
            act = self.dice.choices(list(acts), list(acts.values()))[0]
            await act(self.dice.choice(SESSIONS))
            await asyncio.sleep(self.dice.uniform(0, 0.1))

    async def own(self, name: str) -> None:
        handle = await self.witness.take("resume", name)
        handle = handle or await self.witness.take("create", name, **window_of(name))
        if not handle:
            return
        if self.dice.random() < 0.6:
            await handle.scan(self.dice.choice(["blocks", "blocks", "critical_blocks"]))
        for _ in range(self.dice.randrange(40)):
            if any(result["outcome"] == "fenced" for result in await self.step(handle)):
                break
            await asyncio.sleep(self.dice.uniform(0, 0.04))
        self.keep(handle)

    async def step(self, handle: Handle) -> list[dict]:
        dice, length = self.dice, len(handle)
        index = dice.randrange(length + 1)  # Sometimes just past the end.
        kind = dice.choice(["append", "pipeline", "write", "read", "read", "both", "cut", "demote"])
        if length > MOST_BLOCKS:
            calls = [handle.change("truncate", index)]
        elif kind == "pipeline":
            batch = dice.getrandbits(48)
            calls = [self.put(handle, batch=batch) for _ in range(dice.randint(2, 6))]
        elif kind == "write":
            calls = [self.put(handle, index=index)]
        elif kind == "read":
            calls = [handle.read(index, into=dice.random() < 0.3)]
        elif kind == "both":
            calls = [
                self.put(handle, index=index),
                handle.read(index),
                self.put(handle, index=index),
            ]
        elif kind == "cut":
            calls = [handle.change("truncate", max(0, length - dice.randint(1, 3)))]
        elif kind == "demote":
            calls = [handle.change("demote", index)]
        else:
            calls = [self.put(handle)]
        return await asyncio.gather(*calls)

    def put(self, handle: Handle, **options):
        """Now and then with so little time that the write fails, or ends in doubt."""
        dice = self.dice
        size = dice.choices([0, 9, 5000, 200_000, LARGEST_BLOCK_BYTES], [1, 5, 20, 10, 1])[0]
        timeout = dice.choice([0.001, 0.002, 0.005, 0.02]) if dice.random() < 0.08 else None
        critical = dice.choice([None, None, True, False])
        return handle.put(
            dice, dice.randint(size // 2, size), critical=critical, timeout=timeout, **options
        )

    async def watch(self, name: str) -> None:
        await self.witness.look_for(name)
        if handle := await self.witness.take("open", name):
            for _ in range(self.dice.randrange(12)):
                await handle.read(self.dice.randrange(len(handle) + 2))
                await asyncio.sleep(self.dice.uniform(0, 0.05))
            await handle.scan()
            self.keep(handle)

    async def race(self, name: str) -> None:
        async def enter():
            if handle := await self.witness.take("resume", name):
                await self.put(handle)
                self.keep(handle)

        await asyncio.gather(enter(), enter(), enter())

    async def haunt(self, name: str) -> None:
        """Uses a handle that has most likely been deposed."""
        if self.old_handles:
            handle = self.dice.choice(self.old_handles)
            await (handle.scan() if self.dice.random() < 0.2 else self.step(handle))

    async def delete(self, name: str) -> None:
        await self.witness.delete(name)
        await self.own(name)

    def keep(self, handle: Handle) -> None:
        self.old_handles.append(handle)
        if len(self.old_handles) > OLD_HANDLES_KEPT:
            self.old_handles.pop(0).session.close()


async def churn(witness: Witness, dice: random.Random, name: str) -> None:
    """Overwrites a few tiny blocks so often that extents fill up, and are compacted and dropped."""
    deadline = time.monotonic() + LONGEST_LIFE_S
    while time.monotonic() < deadline:
        handle = await witness.take("resume", name) or await witness.take("create", name)
        if handle:
            await handle.scan()
            for _ in range(200):
                if len(handle) < 8:
                    await handle.put(dice, 64, critical=len(handle) % 2 == 0)
                else:  # The first blocks are left behind in old extents.
                    await asyncio.gather(*(handle.put(dice, 64, index=i) for i in range(4, 8)))
                await asyncio.sleep(0.01)
            handle.session.close()
        await asyncio.sleep(0.1)


async def main(seeds: str, folder: str, name: str, seed: str) -> None:
    witness = Witness(seeds, Recorder(Path(folder), name), timeout_s=8)
    dice = random.Random(seed)
    if name.startswith("churner"):
        return await churn(witness, dice, "churned")
    await asyncio.gather(*(Worker(witness, dice).run() for _ in range(2)))


if __name__ == "__main__":
    asyncio.run(main(*sys.argv[1:]))
