"""A client that grows a random tree of snapshots and forks, and holds every answer against a model.

Nobody else touches its sessions, so after each call that is settled it knows what all of them hold.
Each comparison is a line of the record, whose outcome is "ok" or "wrong".
"""

import asyncio
import contextlib
import functools
import pickle
import random
import time
from collections.abc import Awaitable, Callable, Iterator
from dataclasses import dataclass, field
from typing import Any

import shardkeep

from .record import Recorder
from .recording_client import digest, outcome_of
from .restore import MORE_RECORDS_THAN_AN_EXTENT_HAS

Blocks = tuple[tuple[str, str], ...]  # The digest and the name of each.
PASSING = (shardkeep.Unavailable, shardkeep.InDoubt, shardkeep.LostForNow)
SIZES = [0, 16, 16, 300, 300, 5000, 5000, 70_000, 300_000]
NAMES = 14  # So few that namesakes are common.
MOST_BLOCKS, MOST_SNAPSHOTS = 24, 6
PATIENCE_S = 240


@dataclass(eq=False)
class Picture:
    """A snapshot, and what it must hold."""

    snapshot: Any
    blocks: Blocks
    versions: list[int]


@dataclass(eq=False)
class Branch:
    """A session, and what it must hold."""

    name: str
    owner: Any
    blocks: Blocks
    is_forkable: bool
    pictures: list[Picture] = field(default_factory=list)
    doubtful_labels: set[str] = field(default_factory=set)


class Stumped(Exception):
    """An answer has contradicted the model, which is of no use from then on."""


class Gardener:
    def __init__(self, client: Any, record: Recorder, rng: random.Random, prefix: str) -> None:
        self.client, self.record, self.rng, self.prefix = client, record, rng, prefix
        self.branches: dict[str, Branch] = {}
        self.gone: list[Picture] = []
        self.is_stumped = False

    async def tend(self, until: Callable[[], bool]) -> None:
        steps = {self.write: 16, self.photograph: 10, self.fork: 8, self.rewind: 4, self.look: 8}
        steps |= {self.drop: 2, self.fell: 4, self.take_over: 2, self.churn: 1, self.fork_late: 2}
        with self._until_stumped():
            while not until() and not self.is_stumped:
                if not any(branch.is_forkable for branch in self.branches.values()):
                    await self.plant()
                (step,) = self.rng.choices(list(steps), list(steps.values()))
                await step(self.rng.choice(list(self.branches.values())))
                await asyncio.sleep(self.rng.uniform(0, 0.2))

    async def inspect(self) -> None:
        """Reads every session and every snapshot."""
        with self._until_stumped():
            for branch in [] if self.is_stumped else self.branches.values():
                await self.take_over(branch)
                await self.look(branch, branch.pictures)
            names = await self._surely("sessions", lambda: self.client.sessions(self.prefix))
            self._compare("names", self.prefix, names, sorted(self.branches))

    async def clear(self) -> None:
        with self._until_stumped():
            for branch in self.rng.sample(list(self.branches.values()), len(self.branches)):
                await self._delete(branch)

    async def plant(self) -> None:
        await self._make("create", (), True, lambda name, **more: self.client.create(name, **more))

    async def fork(self, parent: Branch) -> None:
        if not parent.pictures:
            return
        picture = self.rng.choice(parent.pictures)
        snapshot = pickle.loads(pickle.dumps(picture.snapshot))
        child = await self._make(
            "fork",
            picture.blocks,
            self.rng.random() < 0.75,
            lambda name, **more: self.client.fork(snapshot, name, **more),
            spared=parent,
        )
        infos = await self._surely("list", child.owner.list)
        self._compare("versions", child.name, [info.version for info in infos], picture.versions)

    async def fork_late(self, _: Branch) -> None:
        if self.gone:
            snapshot = self.rng.choice(self.gone[-20:]).snapshot
            name = f"{self.prefix}late"
            found = await self._surely("fork", lambda: self.client.fork(snapshot, name), True)
            self._compare("a fork of what has gone", snapshot.session, found, None)

    async def write(self, branch: Branch) -> None:
        rng, blocks = self.rng, list(branch.blocks)
        truncates = len(blocks) > MOST_BLOCKS or rng.random() < 0.2
        kept = rng.randint(0, min(len(blocks), MOST_BLOCKS)) if truncates else len(blocks)
        writes = {i: self._data() for i in rng.sample(range(kept), min(kept, rng.randint(0, 4)))}
        appends = [self._data() for _ in range(rng.randint(not writes, 4))]
        names = [rng.choice(["", f"{rng.getrandbits(48):x}"]) for _ in appends]
        del blocks[kept:]
        for index, data in writes.items():
            blocks[index] = digest(data), blocks[index][1]
        blocks += zip(map(digest, appends), names, strict=True)
        commit = branch.owner.commit(
            truncate=kept if truncates else None,
            writes=writes,
            appends=appends,
            names=[name or None for name in names],
            timeout=self._timeout(),
        )
        await self._change("commit", branch, tuple(blocks), commit)

    async def churn(self, branch: Branch) -> None:
        """Makes the session roll, so that old extents are compacted and dropped."""
        length = len(branch.blocks)
        filling = [b""] * MORE_RECORDS_THAN_AN_EXTENT_HAS
        grown = (*branch.blocks, *[(digest(b""), "")] * len(filling))
        await self._change("commit", branch, grown, branch.owner.commit(appends=filling))
        while len(branch.blocks) > length:
            await self._change("truncate", branch, grown[:length], branch.owner.truncate(length))

    async def rewind(self, branch: Branch) -> None:
        if branch.pictures:
            picture = self.rng.choice(branch.pictures)
            rewinding = branch.owner.rewind(picture.snapshot, timeout=self._timeout())
            await self._change("rewind", branch, picture.blocks, rewinding)

    async def photograph(self, branch: Branch) -> None:
        if not branch.is_forkable:
            return
        label, taker, options = f"{self.rng.getrandbits(48):x}", branch.owner, {}
        if len(branch.pictures) >= MOST_SNAPSHOTS:
            options["keep_last"] = self.rng.randint(1, MOST_SNAPSHOTS)
        elif self.rng.random() < 0.3:
            taker = await self._surely("open", lambda: self.client.open(branch.name))
        if options and branch.doubtful_labels:  # One of those could count among the last.
            return await self.drop(branch)
        versions = [info.version for info in await self._surely("list", branch.owner.list)]
        try:
            with self._recorded("snapshot", branch.name):
                timeout = None if options else self._timeout()
                snapshot = await taker.snapshot(label=label, timeout=timeout, **options)
        except (shardkeep.Unavailable, shardkeep.LostForNow):
            return
        except shardkeep.InDoubt:
            branch.doubtful_labels.add(label)
            while options and len(branch.pictures) >= options["keep_last"]:
                await self._drop(branch, branch.pictures[0])
            return
        told = snapshot.label, snapshot.session, snapshot.blocks
        self._compare("a snapshot", branch.name, told, (label, branch.name, len(branch.blocks)))
        branch.pictures.append(Picture(snapshot, branch.blocks, versions))
        while len(branch.pictures) > options.get("keep_last", len(branch.pictures)):
            self.gone.append(branch.pictures.pop(0))

    async def drop(self, branch: Branch) -> None:
        if branch.pictures:
            await self._drop(branch, self.rng.choice(branch.pictures))

    async def fell(self, branch: Branch) -> None:
        if self.rng.random() < 0.85:
            return await self._delete(branch)
        with contextlib.suppress(*PASSING), self._recorded("set_ttl", branch.name):
            await branch.owner.set_ttl(1)
        await asyncio.sleep(self.rng.uniform(1, 8))  # The deletion may meet the expiry.
        await self._delete(branch)

    async def take_over(self, branch: Branch) -> None:
        await self._resume(branch)
        blocks = await self._surely("read", lambda: self._read(branch.owner))
        self._compare("a resumed session", branch.name, blocks, branch.blocks)

    async def look(self, branch: Branch, pictures: list[Picture] | None = None) -> None:
        async def read(what: Any) -> Blocks:
            async with self.client.open(what) as reader:
                return await self._read(reader)

        blocks = await self._surely("read", lambda: read(branch.name))
        self._compare("a session", branch.name, blocks, branch.blocks)
        if not branch.is_forkable:
            return
        listed = await self._surely("snapshots", lambda: self.client.snapshots(branch.name))
        ids = [each.id for each in listed if each.label not in branch.doubtful_labels]
        self._compare("the list", branch.name, ids, [p.snapshot.id for p in branch.pictures])
        for picture in pictures or self.rng.sample(branch.pictures, min(1, len(branch.pictures))):
            blocks = await self._surely("read", functools.partial(read, picture.snapshot))
            self._compare("a snapshot's blocks", branch.name, blocks, picture.blocks)

    async def _make(
        self, op: str, blocks: Blocks, is_forkable: bool, make: Any, spared: Branch | None = None
    ) -> Branch:
        names = [f"{self.prefix}{number}" for number in range(NAMES)]
        name = self.rng.choice([name for name in names if not spared or name != spared.name])
        if name in self.branches:
            await self._delete(self.branches[name])
        # All blocks are critical, so that three racks excuse no loss.
        options = {"forkable": True} if is_forkable else {"critical_first": 1 << 20}
        is_in_doubt = False

        async def attempt() -> Any:
            nonlocal is_in_doubt
            try:
                return await make(name, timeout=self._timeout(), **options)
            except shardkeep.InDoubt:
                is_in_doubt = True
                raise
            except shardkeep.Exists:
                if not is_in_doubt:
                    raise
                return await self.client.resume(name)

        branch = Branch(name, await self._surely(op, attempt), blocks, is_forkable)
        self._compare("a new session's length", name, len(branch.owner), len(blocks))
        self.branches[name] = branch
        return branch

    async def _change(self, op: str, branch: Branch, after: Blocks, call: Awaitable[Any]) -> None:
        try:
            with self._recorded(op, branch.name):
                await call
            branch.blocks = after
        except PASSING as error:
            possible = [branch.blocks, after][: 1 + isinstance(error, shardkeep.InDoubt)]
            await self._resume(branch)
            branch.blocks = await self._surely("read", lambda: self._read(branch.owner))
            self._compare(f"a failed {op}", branch.name, branch.blocks, *possible)

    async def _resume(self, branch: Branch) -> None:
        branch.owner.close()
        branch.owner = await self._surely("resume", lambda: self.client.resume(branch.name))

    async def _drop(self, branch: Branch, picture: Picture) -> None:
        await self._surely("drop", lambda: self.client.drop(picture.snapshot), True)
        branch.pictures.remove(picture)
        self.gone.append(picture)

    async def _delete(self, branch: Branch) -> None:
        await self._surely("delete", lambda: self.client.delete(branch.name), True)
        branch.owner.close()
        del self.branches[branch.name]
        self.gone += branch.pictures

    async def _read(self, handle: Any) -> Blocks:
        infos = await handle.list()
        if self.rng.random() < 0.5:
            digests = [digest(block) async for _, block in handle.blocks()]
        else:
            memory, digests = memoryview(bytearray(sum(info.size for info in infos))), []
            await handle.restore(
                memory, on_block=lambda _, a, b: digests.append(digest(memory[a:b]))
            )
        return tuple(zip(digests, [info.name for info in infos], strict=True))

    async def _surely(
        self, op: str, call: Callable[[], Awaitable[Any]], may_be_gone: bool = False
    ) -> Any:
        """Repeats the call while faults explain its errors."""
        deadline = time.monotonic() + PATIENCE_S
        gone = (shardkeep.NotFound,) if may_be_gone else ()
        while True:
            try:
                with self._recorded(op, self.prefix):
                    return await call()
            except gone:
                return None
            except PASSING:
                if time.monotonic() > deadline:
                    raise
                await asyncio.sleep(0.2)

    @contextlib.contextmanager
    def _recorded(self, op: str, name: str) -> Iterator[None]:
        call = self.record.begin(op, tree=name)
        try:
            yield
        except shardkeep.Error as error:
            self.record.end(call, outcome_of(error), message=str(error))
            raise
        self.record.end(call)

    @contextlib.contextmanager
    def _until_stumped(self) -> Iterator[None]:
        try:
            yield
        except (Stumped, shardkeep.Error) as error:
            self.is_stumped = True
            if not isinstance(error, Stumped):
                self._judge(self.prefix, "wrong", f"no fault explains {error!r}")

    def _compare(self, what: str, name: str, seen: Any, *possible: Any) -> None:
        if seen in possible:
            return self._judge(name, "ok", what)
        self._judge(name, "wrong", f"{what} of {name}: {seen!s:.600}, not {possible!s:.600}")
        raise Stumped

    def _judge(self, name: str, outcome: str, message: str) -> None:
        call = self.record.begin("compare", tree=name, expect=["fork", ["ok"]])
        self.record.end(call, outcome, message=message)

    def _data(self) -> bytes:
        return self.rng.randbytes(self.rng.choice(SIZES))

    def _timeout(self) -> float | None:
        """Now and then a call is cut off at some step."""
        return 10 ** self.rng.uniform(-3, -1.3) if self.rng.random() < 0.15 else None
