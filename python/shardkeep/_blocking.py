"""The blocking form of the API."""

from __future__ import annotations

from collections.abc import Iterable, Sequence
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
    checked,
    connect_native,
    described,
)
from ._waiting import OnBlock, wait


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

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception: object) -> None:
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
    ) -> Session:
        """Makes an empty session and owns it. Raises Exists if the name is taken.

        The first `critical_first` and the newest `critical_last` blocks are critical automatically.
        With `ttl`, it is deleted once nobody has written, resumed or touched it for that long.
        If it is `evictable`, it may be deleted whole when it is idle and memory runs short.
        """
        options = critical_first, critical_last, ttl, evictable, timeout
        return self._adopt(Session(wait(lambda: self._create(name, *options))))

    def resume(self, name: str, *, timeout: Seconds | None = None) -> Session:
        """Becomes the session's owner. From then on the old owner can neither write nor read."""
        return self._adopt(Session(wait(lambda: self._resume(name, timeout))))

    def open(
        self,
        name: str,
        *,
        salvage: bool = False,
        touch: bool = False,
        timeout: Seconds | None = None,
    ) -> Session:
        """A read-only handle, which fences nobody.

        `salvage` opens even a session whose end is lost. Acknowledged writes may then be missing.
        `touch` counts the opening as a use, which keeps the session from expiry and eviction.
        """
        return self._adopt(Session(wait(lambda: self._observe(name, salvage, touch, timeout))))

    def sessions(self, prefix: str = "", *, timeout: Seconds | None = None) -> list[str]:
        """The names that start with `prefix`, sorted."""
        return wait(lambda: self._list(prefix, timeout))

    def delete(self, name: str, *, force: bool = False, timeout: Seconds | None = None) -> None:
        """Fences the owner and deletes the session. `force` is for one whose nodes are gone."""
        return wait(lambda: self._delete(name, force, timeout))


class Session(SessionBase):
    """A handle on an ordered list of blocks. Leaving `with` releases it and keeps the data.

    Buffers are used in place, and must not change until the call has returned.
    """

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception: object) -> None:
        self.close()

    def append(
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
        return wait(lambda: self._append(data, critical, name, timeout))

    def append_batch(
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
        results = wait(lambda: self._append_batch(buffers, names, critical, timeout))
        return checked(results, return_errors)

    def extend(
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
        return wait(lambda: self._extend(data, critical, name, block_bytes, timeout))

    def write(
        self,
        index: int,
        data: Buffer,
        *,
        critical: bool | None = None,
        name: str | None = None,
        timeout: Seconds | None = None,
    ) -> None:
        """Replaces a block, which keeps its class and its name unless others are given."""
        return wait(lambda: self._write(index, data, critical, name, timeout))

    def truncate(self, blocks: int, *, timeout: Seconds | None = None) -> None:
        """Keeps only the first `blocks` blocks."""
        return wait(lambda: self._truncate(blocks, timeout))

    def demote(self, index: int, *, timeout: Seconds | None = None) -> None:
        """Makes a block bulk. To make it critical again, write it again."""
        return wait(lambda: self._demote(index, timeout))

    def read(self, index: int, *, timeout: Seconds | None = None) -> bytes:
        """The latest acknowledged write of a block."""
        self._listed(timeout)
        with suppress(Invalid):  # The block may have grown since this handle heard of its size.
            return wait(lambda: self._read(index, timeout))
        return self.view(index, timeout=timeout).tobytes()

    def view(self, index: int, *, timeout: Seconds | None = None) -> memoryview:
        """Like `read`, but a writable view of the library's memory, which it keeps alive."""
        return wait(lambda: self._view(index, timeout))

    def read_into(self, index: int, buffer: Buffer, *, timeout: Seconds | None = None) -> int:
        """Reads a block into the start of `buffer` and returns its size. A failure zeroes it."""
        return wait(lambda: self._read_into(index, buffer, timeout))

    def read_batch(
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
        results = wait(lambda: self._read_batch(indexes, buffers, timeout))
        return checked(described(results), return_errors)

    def restore(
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
        return wait(lambda: self._restore(buffer, first, end, on_block, timeout), on_block=on_block)

    def find(self, name: str, *, timeout: Seconds | None = None) -> int:
        """The index of the block with this name. Raises NotFound if there is none."""
        self._listed(timeout)
        return self._find(name)

    def info(self, index: int, *, timeout: Seconds | None = None) -> BlockInfo:
        """Describes a block without reading it."""
        self._listed(timeout)
        return self._info(index)

    def list(self, *, timeout: Seconds | None = None) -> Sequence[BlockInfo]:
        """Describes all the blocks without reading them."""
        self._listed(timeout)
        return self._list()

    def refresh(self, *, timeout: Seconds | None = None) -> None:
        """Updates a read-only handle's view. For an owner, checks that it has not been fenced."""
        return wait(lambda: self._refresh(timeout))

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

    def _listed(self, timeout: Seconds | None) -> None:
        """A resume ends before it knows every block. The native calls would wait with the GIL."""
        if not self._is_listed:
            wait(lambda: self._await_listing(timeout))
            self._is_listed = True


class Blocks(BlocksBase):
    """An iterator of `(index, block)`. See `Session.blocks`."""

    def __iter__(self) -> Self:
        return self

    def __next__(self) -> tuple[int, Any]:
        if self._is_awaited:
            raise Invalid("wait for one block before asking for the next")
        self._is_awaited = True
        try:
            item = self._deliver(wait(self._ask, kept=True))
        except Error:
            self._taken += 1
            raise
        finally:
            self._is_awaited = False
        if item is None:
            raise StopIteration
        self._taken += 1
        return item
