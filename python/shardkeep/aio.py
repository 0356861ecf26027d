"""The API for asyncio. It mirrors the blocking one, with `await`, `async with` and `async for`.

    client = shardkeep.aio.connect(seeds)
    async with client.create("agent-42") as session:
        await asyncio.gather(*(session.append(block) for block in blocks))

Writes take effect in the order in which they start, so those of one `gather` are a pipeline: if
one of them fails, for any reason, so do those behind it.
`len` and `close` never wait for the cluster, and are not awaited.
"""

from __future__ import annotations

import asyncio
from collections.abc import Callable, Coroutine, Generator, Iterable, Sequence
from contextlib import suppress
from os import PathLike
from typing import Any, Self

from . import _native
from ._arguments import Buffer, Seconds
from ._errors import Error, Invalid
from ._handles import (
    Appended,
    BlockInfo,
    BlocksBase,
    ClientBase,
    Described,
    SessionBase,
    T,
    checked,
    connect_native,
    described,
)
from ._waiting import OnBlock, Waiter

__all__ = ["Blocks", "Client", "Opening", "Session", "connect"]


def connect(
    seeds: str | Sequence[str] | None = None,
    *,
    token: str | None = None,
    tls: str | PathLike[str] | None = None,
    timeout: Seconds = 30,
    dscp: str | None = None,
) -> Client:
    """Makes a client. Nodes are dialled when a call needs them.

    `seeds` are any nodes of the cluster, as "host:port,host:port" or as a list; some may be dead.
    Without them: the variable SHARDKEEP_SEEDS, or else the cluster of a plain `shardkeep up`.
    `timeout`, in seconds, is for each call that is not given its own.
    A secure cluster takes `token`, from `shardkeep token`, and `tls`, the path of its ca.pem.
    Without them: the variables SHARDKEEP_TOKEN and SHARDKEEP_TLS.
    `dscp` changes the marks on packets, as "off" or "critical=26,bulk=10". Without it: the
    variable SHARDKEEP_DSCP.
    """
    return Client(connect_native(seeds, token, tls, timeout, dscp))


class Client(ClientBase):
    """A client of one cluster, for any number of sessions and threads. `connect` makes one."""

    def __init__(self, native: _native.Client):
        super().__init__(native)
        self._waiter = Waiter()

    def __await__(self) -> Generator[Any, None, Self]:
        """`connect` does not wait, but awaiting it does no harm."""
        yield from ()
        return self

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, *exception: object) -> None:
        self.close()

    def create(
        self,
        name: str,
        *,
        critical_first: int = 0,
        critical_last: int = 0,
        ttl: Seconds | None = None,
        evictable: bool = False,
        timeout: Seconds | None = None,
    ) -> Opening:
        """Makes an empty session and owns it. Raises Exists if the name is taken.

        The first `critical_first` and the newest `critical_last` blocks are critical automatically.
        With `ttl`, it is deleted once nobody has written, resumed or touched it for that long.
        If it is `evictable`, it may be deleted whole when it is idle and memory runs short.
        """
        return Opening(
            self._session(
                self._create, name, critical_first, critical_last, ttl, evictable, timeout
            )
        )

    def resume(self, name: str, *, timeout: Seconds | None = None) -> Opening:
        """Becomes the session's owner. From then on the old owner can neither write nor read."""
        return Opening(self._session(self._resume, name, timeout))

    def open(
        self,
        name: str,
        *,
        salvage: bool = False,
        touch: bool = False,
        timeout: Seconds | None = None,
    ) -> Opening:
        """A read-only handle, which fences nobody.

        `salvage` opens even a session whose end is lost. Acknowledged writes may then be missing.
        `touch` counts the opening as a use, which keeps the session from expiry and eviction.
        """
        return Opening(self._session(self._observe, name, salvage, touch, timeout))

    async def sessions(self, prefix: str = "", *, timeout: Seconds | None = None) -> list[str]:
        """The names that start with `prefix`, sorted."""
        return await self._waiter.wait(lambda: self._list(prefix, timeout))

    async def delete(
        self, name: str, *, force: bool = False, timeout: Seconds | None = None
    ) -> None:
        """Fences the owner and deletes the session. `force` is for one whose nodes are gone."""
        return await self._waiter.wait(lambda: self._delete(name, force, timeout))

    async def _session(self, start: Callable[..., _native.Call[Any]], *arguments: Any) -> Session:
        native = await self._waiter.wait(lambda: start(*arguments))
        return self._adopt(Session(native, self._waiter))


class Opening(Coroutine[Any, Any, "Session"]):
    """A session that is being opened: `await` it, or give it straight to `async with`."""

    def __init__(self, coroutine: Coroutine[Any, Any, Session]):
        self._coroutine = coroutine

    def __await__(self) -> Generator[Any, None, Session]:
        return self._coroutine.__await__()

    def send(self, value: Any) -> Any:
        return self._coroutine.send(value)

    def throw(self, *exception: Any) -> Any:
        return self._coroutine.throw(*exception)

    def close(self) -> None:
        self._coroutine.close()

    async def __aenter__(self) -> Session:
        self._session = await self._coroutine
        return self._session

    async def __aexit__(self, *exception: object) -> None:
        self._session.close()


class Session(SessionBase):
    """A handle on an ordered list of blocks. Leaving `with` releases it and keeps the data.

    Buffers are used in place, and must not change until the call has returned.
    """

    def __init__(self, native: _native.Session, waiter: Waiter):
        super().__init__(native)
        self._waiter = waiter
        self._bad_argument: Exception | None = None  # Of a write that has not raised it yet.

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, *exception: object) -> None:
        self.close()

    async def append(
        self,
        data: Buffer,
        *,
        critical: bool | None = None,
        name: str | None = None,
        timeout: Seconds | None = None,
    ) -> int:
        """Adds a block of at most 16 MiB, and returns its index once it is safe.

        `critical=True` keeps it critical until it is demoted. `name` is unique in the session.
        """
        return await self._in_pipeline(lambda: self._append(data, critical, name, timeout))

    async def append_batch(
        self,
        buffers: Iterable[Buffer],
        *,
        names: Iterable[str | None] | None = None,
        critical: bool | None = None,
        return_errors: bool = False,
        timeout: Seconds | None = None,
    ) -> Appended:
        """Appends a block from each buffer, and returns their indexes.

        If one fails, so do all behind it, and its Error is raised. With `return_errors`, errors
        take the place of indexes instead. `timeout` is for the whole batch.
        """
        results = await self._in_pipeline(
            lambda: self._append_batch(buffers, names, critical, timeout)
        )
        return checked(results, return_errors)

    async def extend(
        self,
        data: Buffer,
        *,
        critical: bool | None = None,
        name: str | None = None,
        block_bytes: int = _native.USUAL_BLOCK_BYTES,
        timeout: Seconds | None = None,
    ) -> int:
        """Appends data of any size as pipelined blocks, and returns the index of the first.

        `name` goes to the first block, and `timeout` is for each. After a failure, some of the
        first blocks may be there.
        """
        return await self._in_pipeline(
            lambda: self._extend(data, critical, name, block_bytes, timeout)
        )

    async def write(
        self,
        index: int,
        data: Buffer,
        *,
        critical: bool | None = None,
        name: str | None = None,
        timeout: Seconds | None = None,
    ) -> None:
        """Replaces a block, which keeps its class and its name unless others are given."""
        return await self._in_pipeline(lambda: self._write(index, data, critical, name, timeout))

    async def truncate(self, blocks: int, *, timeout: Seconds | None = None) -> None:
        """Keeps only the first `blocks` blocks."""
        return await self._in_pipeline(lambda: self._truncate(blocks, timeout))

    async def demote(self, index: int, *, timeout: Seconds | None = None) -> None:
        """Makes a block bulk. To make it critical again, write it again."""
        return await self._in_pipeline(lambda: self._demote(index, timeout))

    async def read(self, index: int, *, timeout: Seconds | None = None) -> bytes:
        """The latest acknowledged write of a block."""
        await self._listed(timeout)
        with suppress(Invalid):  # The block may have grown since this handle heard of its size.
            return await self._waiter.wait(lambda: self._read(index, timeout))
        return (await self.view(index, timeout=timeout)).tobytes()

    async def view(self, index: int, *, timeout: Seconds | None = None) -> memoryview:
        """Like `read`, but a writable view of the library's memory, which it keeps alive."""
        return await self._waiter.wait(lambda: self._view(index, timeout))

    async def read_into(self, index: int, buffer: Buffer, *, timeout: Seconds | None = None) -> int:
        """Reads a block into the start of `buffer` and returns its size. A failure zeroes it."""
        return await self._waiter.wait(lambda: self._read_into(index, buffer, timeout))

    async def read_batch(
        self,
        indexes: Iterable[int],
        buffers: Iterable[Buffer],
        *,
        return_errors: bool = False,
        timeout: Seconds | None = None,
    ) -> Described:
        """Reads each block into the start of its buffer, and returns a BlockInfo for each.

        A block that fails does not affect the others, but its Error is raised at the end. With
        `return_errors`, it takes the place of the BlockInfo. `timeout` is for the whole batch.
        """
        results = await self._waiter.wait(lambda: self._read_batch(indexes, buffers, timeout))
        return checked(described(results), return_errors)

    async def restore(
        self,
        buffer: Buffer,
        *,
        first: int = 0,
        end: int | None = None,
        on_block: OnBlock | None = None,
        timeout: Seconds | None = None,
    ) -> int:
        """Reads the blocks from `first` up to `end` into one buffer, and returns their total size.

        It is the reverse of `extend`. `on_block(index, start, stop)` is called in this thread, in
        order, once `buffer`'s bytes from `start` to `stop` hold a block, while later ones are read.
        After a failure the buffer holds only the blocks before it. `timeout` is for each block.
        """
        return await self._waiter.wait(
            lambda: self._restore(buffer, first, end, on_block, timeout), on_block=on_block
        )

    async def find(self, name: str, *, timeout: Seconds | None = None) -> int:
        """The index of the block with this name. Raises NotFound if there is none."""
        await self._listed(timeout)
        return self._find(name)

    async def info(self, index: int, *, timeout: Seconds | None = None) -> BlockInfo:
        """Describes a block without reading it."""
        await self._listed(timeout)
        return self._info(index)

    async def list(self, *, timeout: Seconds | None = None) -> Sequence[BlockInfo]:
        """Describes all the blocks without reading them."""
        await self._listed(timeout)
        return self._list()

    async def refresh(self, *, timeout: Seconds | None = None) -> None:
        """Updates a read-only handle's view. For an owner, checks that it has not been fenced."""
        return await self._waiter.wait(lambda: self._refresh(timeout))

    def blocks(
        self, *, skip_lost: bool = False, copy: bool = True, timeout: Seconds | None = None
    ) -> Blocks:
        """Yields `(index, bytes)` for every block, in order, and reads ahead.

        It raises Lost at the first lost block; with `skip_lost` it yields None for it and goes on.
        With `copy=False` the blocks are as from `view`, which saves a copy. `timeout` is per block.
        """
        return Blocks(self, _native.Blocks.ALL, skip_lost, copy, timeout)

    def critical_blocks(
        self, *, skip_lost: bool = False, copy: bool = True, timeout: Seconds | None = None
    ) -> Blocks:
        """Like `blocks`, for the critical ones."""
        return Blocks(self, _native.Blocks.CRITICAL, skip_lost, copy, timeout)

    def bulk_blocks(
        self, *, skip_lost: bool = False, copy: bool = True, timeout: Seconds | None = None
    ) -> Blocks:
        """Like `blocks`, for those that are not critical."""
        return Blocks(self, _native.Blocks.BULK, skip_lost, copy, timeout)

    async def _listed(self, timeout: Seconds | None) -> None:
        """A resume ends before it knows every block. The native calls would wait with the GIL."""
        if not self._is_listed:
            await self._waiter.wait(lambda: self._await_listing(timeout))
            self._is_listed = True

    async def _in_pipeline(self, start: Callable[[], _native.Call[T]]) -> T:
        """Makes a write. Until its failure has been raised, those that start after it fail too."""
        if cause := self._bad_argument:
            raise Invalid(f"an earlier write of the pipeline failed: {cause}") from cause
        write, has_started = object(), False

        def join() -> _native.Call[T]:
            nonlocal has_started
            call, has_started = start(), True
            self._pipeline.add(write)
            return call

        failed = False  # A cancelled write may have succeeded, so its pipeline goes on.
        try:
            outcome = await self._waiter.wait(join)
            failed = isinstance(outcome, list) and any(isinstance(one, Error) for one in outcome)
            return outcome
        except Exception as error:
            failed = True
            if not has_started:
                await self._refuse_the_rest(error)
            raise
        finally:
            if failed and write in self._pipeline:
                self._pipeline.clear()
            self._pipeline.discard(write)

    async def _refuse_the_rest(self, error: Exception) -> None:
        """Holds back the error of a write that never reached the library.

        Raised at once, it would be over before the next write of its `gather` had started. A timer,
        like the library's answer, comes only after the tasks that are ready have run.
        """
        self._bad_argument = error
        try:
            await asyncio.sleep(1e-9)
        finally:
            self._bad_argument = None


class Blocks(BlocksBase):
    """An iterator of `(index, block)`. See `Session.blocks`."""

    _session: Session

    def __aiter__(self) -> Self:
        return self

    async def __anext__(self) -> tuple[int, Any]:
        if self._is_awaited:
            raise Invalid("wait for one block before asking for the next")
        self._is_awaited = True
        try:
            item = self._deliver(await self._session._waiter.wait(self._ask, kept=True))
        except Error:
            self._taken += 1
            raise
        finally:
            self._is_awaited = False
        if item is None:
            raise StopAsyncIteration
        self._taken += 1
        return item
