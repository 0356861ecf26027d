"""A client process that competes with others for a few sessions, and goes on using old handles."""

import asyncio
import contextlib
import random
import sys
import time
from pathlib import Path

import shardkeep

from . import committer, rivals
from .record import Recorder
from .recording_client import LARGEST_BLOCK_BYTES, Handle, RecordingClient
from .replacer import Replacer

SESSIONS = [f"contested-{number:02}" for number in range(20)]
MOST_BLOCKS = 24
OLD_HANDLES_KEPT = 6
TAKEN_SESSIONS = 6
HAULED_BLOCKS = 6
HAULED_BLOCK_BYTES = 6 << 20
RESTORED_BYTES = 8 << 20
SPARE_COPY_BYTES = 1 << 18
RUN_TIME_LIMIT_S = 600


def window_of(name: str) -> dict:
    number = SESSIONS.index(name)
    return {"critical_first": number % 2, "critical_last": number % 4}


class Worker:
    def __init__(self, client: RecordingClient, rng: random.Random):
        self.client = client
        self.rng = rng
        self.old_handles: list[Handle] = []
        self.copies: dict[str, tuple[bytearray, shardkeep.Contents]] = {}

    async def run(self) -> None:
        deadline = time.monotonic() + RUN_TIME_LIMIT_S
        acts = {self.own: 10, self.watch: 5, self.race: 2, self.use_old_handle: 6, self.delete: 0.5}
        while time.monotonic() < deadline:
            act = self.rng.choices(list(acts), list(acts.values()))[0]
            await act(self.choose_session())
            await asyncio.sleep(self.rng.uniform(0, 0.1))

    def choose_session(self) -> str:
        return self.rng.choice(SESSIONS)

    async def own(self, name: str) -> None:
        handle = await self.client.acquire("resume", name)
        handle = handle or await self.client.acquire("create", name, **window_of(name))
        if not handle:
            return
        if self.rng.random() < 0.6:
            await handle.scan(self.rng.choice(["blocks", "blocks", "critical_blocks"]))
        await self.update_copy(handle)
        for _ in range(self.rng.randrange(40)):
            if any(result["outcome"] == "fenced" for result in await self.step(handle)):
                break
            await asyncio.sleep(self.rng.uniform(0, 0.04))
        self.keep(handle)

    async def step(self, handle: Handle) -> list[dict]:
        rng, length = self.rng, len(handle)
        index = rng.randrange(length + 1)  # Sometimes just past the end.
        kind = rng.choice(["append", "pipeline", "write", "read", "read", "both", "cut", "demote"])
        if length > MOST_BLOCKS:
            calls = [handle.change("truncate", index)]
        elif kind == "pipeline":
            batch = rng.getrandbits(48)
            calls = [self.put(handle, batch=batch) for _ in range(rng.randint(2, 6))]
        elif kind == "write":
            calls = [self.put(handle, index=index)]
        elif kind == "read":
            calls = [handle.read(index, into=rng.random() < 0.3)]
        elif kind == "both":
            calls = [
                self.put(handle, index=index),
                handle.read(index),
                self.put(handle, index=index),
            ]
        elif kind == "cut":
            calls = [handle.change("truncate", max(0, length - rng.randint(1, 3)))]
        elif kind == "demote":
            calls = [handle.change("demote", index)]
        else:
            calls = [self.put(handle)]
        return await asyncio.gather(*calls)

    def put(self, handle: Handle, **options):
        """Now and then with so little time that the write fails, or ends in doubt."""
        rng = self.rng
        size = rng.choices([0, 9, 5000, 200_000, LARGEST_BLOCK_BYTES], [1, 5, 20, 10, 1])[0]
        timeout = rng.choice([0.001, 0.002, 0.005, 0.02]) if rng.random() < 0.08 else None
        critical = rng.choice([None, None, True, False])
        return handle.put(
            rng, rng.randint(size // 2, size), critical=critical, timeout=timeout, **options
        )

    async def watch(self, name: str) -> None:
        await self.client.check_listed(name)
        if handle := await self.client.acquire("open", name):
            for _ in range(self.rng.randrange(12)):
                await handle.read(self.rng.randrange(len(handle) + 2))
                await asyncio.sleep(self.rng.uniform(0, 0.05))
            await handle.scan()
            await self.update_copy(handle)
            self.keep(handle)

    async def update_copy(self, handle: Handle) -> None:
        """The copy of a name outlives its handles, and the sessions that have had that name."""
        empty = bytearray(), shardkeep.Contents()
        buffer, have = self.copies.setdefault(handle.session.name, empty)
        with contextlib.suppress(shardkeep.Error):
            needed = sum(block.size for block in await handle.session.list())
            buffer.extend(bytes(max(0, needed + SPARE_COPY_BYTES - len(buffer))))
        await handle.restore(buffer, have)

    async def race(self, name: str) -> None:
        async def enter():
            if handle := await self.client.acquire("resume", name):
                await self.put(handle)
                self.keep(handle)

        await asyncio.gather(enter(), enter(), enter())

    async def use_old_handle(self, name: str) -> None:
        """Uses a handle that has most likely been deposed."""
        if self.old_handles:
            handle = self.rng.choice(self.old_handles)
            await (handle.scan() if self.rng.random() < 0.2 else self.step(handle))

    async def delete(self, name: str) -> None:
        await self.client.delete(name)
        await self.own(name)

    def keep(self, handle: Handle) -> None:
        self.old_handles.append(handle)
        if len(self.old_handles) > OLD_HANDLES_KEPT:
            self.old_handles.pop(0).session.close()


class Regular(Worker):
    """Comes back to a few sessions far more often than to the rest, by Zipf's law."""

    def choose_session(self) -> str:
        return self.rng.choices(SESSIONS, [1 / rank for rank, _ in enumerate(SESSIONS, 1)])[0]


class Taker(Worker):
    """Holds a session only for one turn. In between, others write to it, or replace it."""

    async def run(self) -> None:
        deadline = time.monotonic() + RUN_TIME_LIMIT_S
        while time.monotonic() < deadline:
            name = self.rng.choice(SESSIONS[:TAKEN_SESSIONS])
            if self.rng.random() < 0.02:
                await self.client.delete(name)
            await self.take_turn(name)
            self.client.note_counters()
            await asyncio.sleep(self.rng.uniform(0, 0.1))

    async def take_turn(self, name: str) -> None:
        handle = await self.client.acquire("resume", name)
        handle = handle or await self.client.acquire("create", name, **window_of(name))
        if not handle:
            return
        await handle.scan()
        await self.update_copy(handle)
        for _ in range(self.rng.randrange(4)):
            await self.step(handle)
        last_step = asyncio.create_task(self.step(handle))
        await asyncio.sleep(0)  # It reads the length, which needs an open handle.
        await asyncio.wait([last_step], timeout=self.rng.choice([0.001, 0.003, 0.01, 1]))
        handle.session.close()  # Often in the middle of a write.
        await last_step


class Hauler(Taker):
    """Keeps the client busy with large blocks, and ends many calls halfway."""

    async def take_turn(self, name: str) -> None:
        handle = await self.client.acquire("resume", name)
        handle = handle or await self.client.acquire("create", name, **window_of(name))
        if not handle:
            return
        buffers = [bytearray(HAULED_BLOCK_BYTES) for _ in range(HAULED_BLOCKS)]
        for is_last in [False] * self.rng.randrange(4) + [True]:
            calls = [self.haul(handle, index, buffer) for index, buffer in enumerate(buffers)]
            burst = asyncio.gather(*calls)
            if is_last:
                await asyncio.sleep(self.rng.uniform(0.002, 0.02))
                handle.session.close()
            await burst

    def haul(self, handle: Handle, index: int, buffer: bytearray):
        timeout = self.rng.choice([0.002, 0.005, 0.01, 0.02, None, None])
        if index < len(handle) and self.rng.random() < 0.8:
            return handle.read_and_watch(index, buffer, timeout)
        size = self.rng.randint(HAULED_BLOCK_BYTES // 2, HAULED_BLOCK_BYTES)
        index = index if index < len(handle) else None
        return handle.put(self.rng, size, index=index, timeout=timeout)


class Quitter(Taker):
    """Has a new client for each turn, and cancels its calls or closes it at a random moment."""

    def __init__(self, client: RecordingClient, rng: random.Random):
        super().__init__(client, rng)
        self.buffer = bytearray(RESTORED_BYTES)

    async def take_turn(self, name: str) -> None:
        client = RecordingClient(self.client.seeds, self.client.record, timeout_s=8)
        handle = await client.acquire("resume", name)
        handle = handle or await client.acquire("create", name, **window_of(name))
        for _ in range(self.rng.randrange(8) if handle else 0):
            is_restore = self.rng.random() < 0.3
            task = asyncio.create_task(
                handle.restore(self.buffer) if is_restore else self.step(handle)
            )
            await asyncio.sleep(0)
            await asyncio.wait([task], timeout=self.rng.choice([0, 0.001, 0.003, 0.01, 8]))
            closes = self.rng.random() < 0.2
            client.close() if closes else task.cancel()
            await asyncio.wait([task])
            if not task.cancelled():
                task.result()
            if closes:
                break
        client.close()


async def churn(client: RecordingClient, rng: random.Random, name: str) -> None:
    """Overwrites a few tiny blocks so often that extents fill up, and are compacted and dropped."""
    deadline = time.monotonic() + RUN_TIME_LIMIT_S
    copy = bytearray(SPARE_COPY_BYTES), shardkeep.Contents()
    while time.monotonic() < deadline:
        handle = await client.acquire("resume", name) or await client.acquire("create", name)
        if handle:
            await handle.scan()
            await handle.restore(*copy)
            for _ in range(200):
                if len(handle) < 8:
                    await handle.put(rng, 64, critical=len(handle) % 2 == 0)
                else:  # The first blocks are left behind in old extents.
                    await asyncio.gather(*(handle.put(rng, 64, index=i) for i in range(4, 8)))
                await asyncio.sleep(0.01)
            handle.session.close()
        await asyncio.sleep(0.1)


async def main(seeds: str, folder: str, name: str, seed: str) -> None:
    client = RecordingClient(seeds, Recorder(Path(folder), name), timeout_s=8)
    rng = random.Random(seed)
    if name.startswith("churner"):
        return await churn(client, rng, "churned")
    if name.startswith("replacer"):
        return await Replacer(seeds, client.record, rng).run(time.monotonic() + RUN_TIME_LIMIT_S)
    roles = {role.__name__.lower(): role for role in (Worker, Regular, Taker, Hauler, Quitter)}
    role = roles[name.split("-")[0]]
    await asyncio.gather(*(role(client, rng).run() for _ in range(1 if role is Hauler else 2)))


def run(seeds: str, folder: str, name: str, seed: str) -> None:
    blocking = {"committer": committer.kill_committers, "onlooker": committer.look_on}
    blocking |= {"rival": rivals.rival, "follower": rivals.follower}
    if role := blocking.get(name.split("-")[0]):
        role(seeds, Path(folder), name, random.Random(seed), time.monotonic() + RUN_TIME_LIMIT_S)
    else:
        asyncio.run(main(seeds, folder, name, seed))


if __name__ == "__main__":
    run(*sys.argv[1:])
