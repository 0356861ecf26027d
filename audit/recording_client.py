"""Wraps the public client, so that every call and its answer are written to the record."""

import asyncio
import contextlib
import hashlib
import random

import shardkeep
import shardkeep.aio

from .record import Recorder

OUTCOMES = {
    shardkeep.InDoubt: "in_doubt",
    shardkeep.NotFound: "not_found",
    shardkeep.LostForNow: "lost_for_now",
}
LARGEST_BLOCK_BYTES = 2 << 20
LATE_WRITES_AWAITED_S = 0.03


def digest(data) -> str:
    return hashlib.blake2b(data, digest_size=8).hexdigest()


def outcome_of(error: shardkeep.Error) -> str:
    return OUTCOMES.get(type(error), type(error).__name__.lower())


@contextlib.contextmanager
def overwritten_afterwards(data: bytearray):
    """A write that still used its buffer after it had returned would store the wrong bytes."""
    try:
        yield
    finally:
        data[:] = bytes(len(data))


class RecordingClient:
    """`expect`, on any call, is a promise and the outcomes that would keep it.

    If words follow those, an error must have one of them in its text.
    """

    def __init__(self, seeds: str, record: Recorder, timeout_s: float, token: str | None = None):
        self._client = shardkeep.aio.connect(seeds, timeout=timeout_s, token=token)
        self.seeds, self.record = seeds, record

    def close(self) -> None:
        self._client.close()

    def note_counters(self) -> None:
        self.record.note("counters", counters=self._client.counters())

    async def call(self, op: str, session: str, action, **fields) -> dict:
        """`action` is given the call's id and a dictionary for its results."""
        call = self.record.begin(op, session=session, **fields)
        result = {"outcome": "ok"}
        try:
            await action(call, result)
        except shardkeep.Error as error:
            result.update(outcome=outcome_of(error), message=str(error))
            if isinstance(error, shardkeep.Lost | shardkeep.LostForNow):
                result.update(lost=error.blocks)
        self.record.end(call, **result)
        return result

    async def acquire(self, op: str, name: str, expect=None, **options) -> "Handle | None":
        """Calls `create`, `resume` or `open`."""
        taken = []

        async def action(call, result):
            session = await getattr(self._client, op)(name, **options)
            result["table"] = [[block.size, block.critical] for block in await session.list()]
            taken.append(Handle(self, session, call, is_owner=op != "open"))

        await self.call(op, name, action, expect=expect, **options)
        return taken[0] if taken else None

    async def delete(self, name: str, expect=None, **options) -> dict:
        async def action(call, result):
            await self._client.delete(name, **options)

        return await self.call("delete", name, action, expect=expect)

    async def try_unauthorized(self, op: str, name: str, expect) -> None:
        """A call that must have no effect, and so has no place among the session's own."""
        call = self.record.begin(op, name=name, expect=expect)
        try:
            await getattr(self._client, op)(name)
            self.record.end(call)
        except shardkeep.Error as error:
            self.record.end(call, outcome_of(error), message=str(error))

    async def check_listed(self, name: str) -> dict:
        async def action(call, result):
            result["found"] = name in await self._client.sessions(name)

        return await self.call("list", name, action)


class Handle:
    def __init__(self, client: RecordingClient, session, call: str, is_owner: bool):
        self.client = client
        self.session = session
        self.id = call
        self.is_owner = is_owner

    def __len__(self) -> int:
        return len(self.session)

    def __bool__(self) -> bool:
        return True

    def _call(self, op: str, action, **fields):
        return self.client.call(op, self.session.name, action, handle=self.id, **fields)

    def put(self, rng: random.Random, size: int, index=None, expect=None, batch=None, **options):
        """An append, or with an index an overwrite. The appends of one `batch` are a pipeline."""
        data = bytearray(rng.randbytes(size))
        fields = dict(options, digest=digest(data), size=size, expect=expect, batch=batch)

        async def append(call, result):
            with overwritten_afterwards(data):
                result["index"] = await self.session.append(data, **options)

        async def write(call, result):
            with overwritten_afterwards(data):
                await self.session.write(index, data, **options)

        if index is None:
            return self._call("append", append, **fields)
        return self._call("write", write, index=index, **fields)

    def change(self, op: str, index: int, expect=None):
        """Calls `truncate` or `demote`."""

        async def action(call, result):
            await getattr(self.session, op)(index)

        return self._call(op, action, index=index, expect=expect)

    def read(self, index: int, expect=None, into=False):
        async def read(call, result):
            result["digest"] = digest(await self.session.read(index))

        async def read_into(call, result):
            buffer = bytearray(LARGEST_BLOCK_BYTES)
            try:
                size = await self.session.read_into(index, buffer)
            except shardkeep.Error:
                result["left_bytes"] = buffer.count(0) != len(buffer)
                raise
            result["digest"] = digest(buffer[:size])

        return self._call("read", read_into if into else read, index=index, expect=expect)

    async def read_and_watch(self, index: int, buffer: bytearray, timeout: float | None) -> dict:
        """Reads into `buffer`, and then notes whether anything still writes to it."""

        async def action(call, result):
            try:
                size = await self.session.read_into(index, buffer, timeout=timeout)
            except shardkeep.Error:
                result["left_bytes"] = buffer.count(0) != len(buffer)
                raise
            block = buffer[:size]
            buffer[:] = bytes(len(buffer))
            result["digest"] = digest(block)

        result = await self._call("read", action, index=index)
        await asyncio.sleep(LATE_WRITES_AWAITED_S)
        self.client.record.note("watch", touched_later=buffer.count(0) != len(buffer))
        return result

    def scan(self, which="blocks", expect=None):
        """Streams. A lost block has None for its digest."""

        async def action(call, result):
            blocks = result["blocks"] = []
            table = await self.session.list()
            async for index, data in getattr(self.session, which)(skip_lost=True):
                blocks.append([index, None if data is None else digest(data)])
            if self.is_owner and table == await self.session.list():
                result["listed"] = [b.index for b in table if b.critical or which == "blocks"]

        return self._call("scan", action, which=which, expect=expect)

    async def restore(self, buffer: bytearray, have: shardkeep.Contents | None = None) -> None:
        """Counts as a stream, skipped blocks too. Then, even if cancelled, it watches `buffer`."""

        async def action(call, result):
            blocks = result["blocks"] = []

            def on_block(index, start, stop):
                blocks.append([index, digest(buffer[start:stop])])

            had = have.versions() if have else {}
            await self.session.restore(buffer, on_block=on_block, have=have)
            if have:
                result["versions"] = list(have.versions().values())
                result["skipped"] = len(had.items() & have.versions().items())

        try:
            await self._call("scan", action, which="restore")
        finally:
            left = digest(buffer)
            await asyncio.sleep(LATE_WRITES_AWAITED_S)
            self.client.record.note("watch", touched_later=digest(buffer) != left)
