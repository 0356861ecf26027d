"""What the blocking and the asyncio forms share: everything but the waiting."""

from __future__ import annotations

import copy
import os
import weakref
from collections.abc import Iterable, Sequence
from typing import Any, NamedTuple, TypeAlias, TypeVar

from . import _arguments as check
from . import _native
from ._arguments import Buffer, Seconds
from ._errors import Error, Invalid
from ._native import Call

T = TypeVar("T")
S = TypeVar("S", bound="SessionBase")


class BlockInfo(NamedTuple):
    """A block's description. `name` is empty if it has none."""

    index: int  # type: ignore[assignment]
    size: int
    critical: bool
    name: str


# The outcome of a batch has one entry for each block. Only `return_errors` lets one be an error.
Appended: TypeAlias = list[int | Error]
Described: TypeAlias = list[BlockInfo | Error]


def described(results: Iterable[Any]) -> Described:
    return [result if isinstance(result, Error) else BlockInfo(*result) for result in results]


def checked(results: list[T], return_errors: bool) -> list[T]:
    """Raises a batch's first error, unless the caller will look for errors itself."""
    for result in () if return_errors else results:
        if isinstance(result, Error):
            error = copy.copy(result)  # The original is in `results`, which would make a cycle.
            error.results = results
            try:
                raise error
            finally:
                del error
    return results


def connect_native(
    seeds: str | Sequence[str] | None,
    token: str | None,
    tls: Any,
    timeout: Seconds,
    dscp: str | None,
) -> _native.Client:
    if token is not None and not (isinstance(token, str) and token.isascii()):
        raise Invalid("token is a string from `shardkeep token`")
    if tls is not None and not isinstance(tls, str | os.PathLike):
        raise Invalid("tls is the path of the cluster's ca.pem")
    if dscp is not None and not (isinstance(dscp, str) and dscp.isascii()):
        raise Invalid('dscp is "off", or a string such as "critical=26,bulk=10"')
    timeout_ms = check.milliseconds(timeout, "timeout")
    return _native.connect(
        check.seeds(seeds), timeout_ms, token or "", os.fspath(tls or ""), dscp or ""
    )


class ClientBase:
    def __init__(self, native: _native.Client):
        self._open: _native.Client | None = native
        self._sessions: weakref.WeakSet[SessionBase] = weakref.WeakSet()

    def counters(self) -> dict[str, int]:
        """What this client has done so far: "net.bytes_sent", "read.hedges" and so on."""
        return self._native.counters()

    def close(self) -> None:
        """Cancels the client's calls and closes its handles. The sessions stay in the cluster."""
        native, self._open = self._open, None
        if native is not None:
            native.close()
        for session in list(self._sessions):
            session.close()

    @property
    def _native(self) -> _native.Client:
        if (native := self._open) is None:
            raise Invalid("the client is closed")
        return native

    def _adopt(self, session: S) -> S:
        self._sessions.add(session)
        return session

    def _create(
        self,
        name: str,
        first: int,
        last: int,
        ttl: Seconds | None,
        evictable: bool,
        timeout: Seconds | None,
    ) -> Call[Any]:
        return self._native.create(
            check.text(name, "name"),
            check.count(first, "critical_first"),
            check.count(last, "critical_last"),
            0 if ttl is None else check.milliseconds(ttl, "ttl"),
            check.flag(evictable, "evictable"),
            check.timeout(timeout),
        )

    def _resume(self, name: str, timeout: Seconds | None) -> Call[Any]:
        return self._native.resume(check.text(name, "name"), check.timeout(timeout))

    def _observe(self, name: str, salvage: bool, touch: bool, timeout: Seconds | None) -> Call[Any]:
        return self._native.open(
            check.text(name, "name"),
            check.flag(salvage, "salvage"),
            check.flag(touch, "touch"),
            check.timeout(timeout),
        )

    def _list(self, prefix: str, timeout: Seconds | None) -> Call[list[str]]:
        return self._native.sessions(check.text(prefix, "prefix"), check.timeout(timeout))

    def _delete(self, name: str, force: bool, timeout: Seconds | None) -> Call[None]:
        return self._native.remove(
            check.text(name, "name"), check.flag(force, "force"), check.timeout(timeout)
        )


class SessionBase:
    def __init__(self, native: _native.Session):
        self._open: _native.Session | None = native
        self._name = native.name()
        self._is_listed = False
        self._pipeline: set[object] = set()  # The writes that asyncio is waiting for.
        self._iterators: weakref.WeakSet[BlocksBase] = weakref.WeakSet()

    @property
    def name(self) -> str:
        """The session's name."""
        return self._name

    @property
    def created_at(self) -> int | None:
        """In seconds since 1970, by its creator's clock. None if that client was too old to say."""
        return self._native.created_at()

    def __len__(self) -> int:
        """The number of blocks, as of this handle's last write, read or refresh."""
        return self._native.size()

    def __bool__(self) -> bool:
        return True

    def __repr__(self) -> str:
        return f"<shardkeep session {self._name!r}{'' if self._open else ', closed'}>"

    def close(self) -> None:
        """Releases the handle and ends its calls in progress. The data stays in the cluster."""
        native, self._open = self._open, None
        if native is not None:
            native.close()
        # A stream keeps the client's thread and connections alive, and the caller may keep it.
        for iterator in list(self._iterators):
            iterator._stream = None

    @property
    def _native(self) -> _native.Session:
        if (native := self._open) is None:
            raise Invalid("the handle is closed")
        return native

    def _append(
        self, data: Buffer, critical: bool | None, name: str | None, timeout: Seconds | None
    ) -> Call[int]:
        return self._native.append(
            check.readable(data),
            check.critical(critical),
            check.block_name(name),
            check.timeout(timeout),
            bool(self._pipeline),
        )

    def _append_batch(
        self,
        buffers: Iterable[Buffer],
        names: Iterable[str | None] | None,
        critical: bool | None,
        timeout: Seconds | None,
    ) -> Call[Appended]:
        views = [check.readable(buffer) for buffer in buffers]
        return self._native.append_batch(
            views,
            [""] * len(views) if names is None else check.block_names(names),
            check.critical(critical),
            check.timeout(timeout),
            bool(self._pipeline),
        )

    def _extend(
        self,
        data: Buffer,
        critical: bool | None,
        name: str | None,
        block_bytes: int,
        timeout: Seconds | None,
    ) -> Call[int]:
        return self._native.extend(
            check.readable(data),
            check.critical(critical),
            check.block_name(name),
            check.count(block_bytes, "block_bytes"),
            check.timeout(timeout),
            bool(self._pipeline),
        )

    def _write(
        self,
        index: int,
        data: Buffer,
        critical: bool | None,
        name: str | None,
        timeout: Seconds | None,
    ) -> Call[None]:
        return self._native.write(
            check.count(index, "index"),
            check.readable(data),
            check.critical(critical),
            check.block_name(name),
            check.timeout(timeout),
            bool(self._pipeline),
        )

    def _truncate(self, blocks: int, timeout: Seconds | None) -> Call[None]:
        return self._native.truncate(
            check.count(blocks, "blocks"), check.timeout(timeout), bool(self._pipeline)
        )

    def _demote(self, index: int, timeout: Seconds | None) -> Call[None]:
        return self._native.demote(
            check.count(index, "index"), check.timeout(timeout), bool(self._pipeline)
        )

    def _read(self, index: int, timeout: Seconds | None) -> Call[bytes]:
        return self._native.read(check.count(index, "index"), check.timeout(timeout))

    def _view(self, index: int, timeout: Seconds | None) -> Call[memoryview]:
        return self._native.view(check.count(index, "index"), check.timeout(timeout))

    def _read_into(self, index: int, buffer: Buffer, timeout: Seconds | None) -> Call[int]:
        return self._native.read_into(
            check.count(index, "index"), check.writable(buffer), check.timeout(timeout)
        )

    def _read_batch(
        self, indexes: Iterable[int], buffers: Iterable[Buffer], timeout: Seconds | None
    ) -> Call[Any]:
        return self._native.read_batch(
            [check.count(index, "an index") for index in indexes],
            [check.writable(buffer) for buffer in buffers],
            check.timeout(timeout),
        )

    def _restore(
        self, buffer: Buffer, first: int, end: int | None, on_block: object, timeout: Seconds | None
    ) -> Call[int]:
        if not (on_block is None or callable(on_block)):
            raise TypeError("on_block must be a function")
        return self._native.restore(
            check.writable(buffer),
            check.count(first, "first"),
            None if end is None else check.count(end, "end"),
            on_block is not None,
            check.timeout(timeout),
        )

    def _find(self, name: str) -> int:
        return self._native.find(check.text(name, "name"))

    def _info(self, index: int) -> BlockInfo:
        return BlockInfo(*self._native.info(check.count(index, "index")))

    def _list(self) -> list[BlockInfo]:
        return [BlockInfo(*info) for info in self._native.list()]

    def _await_listing(self, timeout: Seconds | None) -> Call[None]:
        return self._native.await_listing(check.timeout(timeout))

    def _refresh(self, timeout: Seconds | None) -> Call[None]:
        return self._native.refresh(check.timeout(timeout))


class BlocksBase:
    def __init__(
        self,
        session: SessionBase,
        which: _native.Blocks,
        skip_lost: bool,
        copy: bool,
        timeout: Seconds | None,
    ):
        self._copy = check.flag(copy, "copy")
        self._session = session  # A handle that is collected may close itself.
        self._stream: _native.Stream | None = session._native.stream(
            which, check.flag(skip_lost, "skip_lost"), check.timeout(timeout)
        )
        self._taken = 0
        self._is_awaited = False
        session._iterators.add(self)

    def _ask(self) -> Call[Any]:
        """The call for the next item. It stays the same until `_taken` rises.

        So an interruption skips no block, provided that nothing is called between raising `_taken`
        and returning the item: Python runs signal handlers only at calls and at the ends of loops.
        """
        if (stream := self._stream) is None:
            raise Invalid("the handle is closed")
        return stream.next(self._taken)

    def _deliver(self, item: tuple[int, memoryview | None] | None) -> tuple[int, Any] | None:
        if item is None or item[1] is None or not self._copy:
            return item
        return item[0], item[1].tobytes()
