"""How chunks of a KV cache are laid out in a session, and how they are loaded and stored.

A chunk is the KV cache of a few tokens, and a branch is a session with neighbouring chunks of one
sequence of tokens. Each chunk takes the same number of consecutive blocks, which are named after
its key.
"""

from __future__ import annotations

import time
from collections.abc import Sequence
from typing import NamedTuple

from .. import aio
from .._arguments import Buffer, writable
from .._errors import Error, Fenced, Invalid, Lost, NotFound
from .._handles import BlockInfo
from .._native import USUAL_BLOCK_BYTES
from ._outcomes import Outcomes

_ANSWER = " answer"  # Up to release 0.3.0, it ended the names of a chunk that was generated.
# A session that is in use is opened again this often, which keeps it from eviction and expiry.
# By default the cluster spares a session for three times as long.
_RENEWAL_S = 20


class Key(NamedTuple):
    """A key always stands for the same contents."""

    prefix: bytes  # A hash of the chunk's tokens, and of all before them.
    group: int = 0  # Some models have several kinds of layers, and a chunk for each.


class Chunk(NamedTuple):
    key: Key
    end: int  # The number of tokens that the key's prefix has.
    row: int  # The row of the engine's buffer that holds it, or is to receive it.


def seconds_until(deadline: float) -> float:
    return max(0.0, deadline - time.monotonic())


def needs_renewal(used_at: float, ttl: float | None) -> bool:
    return time.monotonic() - used_at > (min(_RENEWAL_S, ttl / 10) if ttl else _RENEWAL_S)


class Rows:
    """The engine's buffer, and the division of each of its rows into blocks.

    A row can exceed the largest block, so it is divided into blocks of at most the usual size.
    """

    def __init__(self, buffer: Buffer, row_bytes: int):
        self._memory = writable(buffer).cast("B")
        if row_bytes <= 0 or len(self._memory) % row_bytes:
            raise Invalid(f"a buffer of {len(self._memory)} bytes has no rows of {row_bytes}")
        self._row_bytes = row_bytes
        starts = range(0, row_bytes, USUAL_BLOCK_BYTES)
        self._spans = [(at, min(at + USUAL_BLOCK_BYTES, row_bytes)) for at in starts]
        self.parts = len(starts)

    def buffers(self, chunks: Sequence[Chunk]) -> list[memoryview]:
        starts = (chunk.row * self._row_bytes for chunk in chunks)
        return [self._memory[at + begin : at + end] for at in starts for begin, end in self._spans]

    def names(self, key: Key) -> list[str]:
        return [f"{key.prefix.hex()}.{key.group}.{part}" for part in range(self.parts)]

    def key_of(self, blocks: Sequence[BlockInfo]) -> Key | None:
        """The key of the chunk that these blocks make up, if they make up a whole one."""
        try:
            prefix, group, _ = blocks[0].name.split(".")
            key = Key(bytes.fromhex(prefix), int(group))
        except ValueError:
            return None
        expected = [(name, end - begin) for name, (begin, end) in zip(self.names(key), self._spans)]
        listed = [(block.name.removesuffix(_ANSWER), block.size) for block in blocks]
        return key if listed == expected else None

    def release(self) -> None:
        self._memory.release()


class Branch:
    """The chunks of one session, as one handle knows them."""

    def __init__(
        self,
        session: aio.Session,
        blocks: Sequence[BlockInfo],
        rows: Rows,
        outcomes: Outcomes,
        is_owned: bool,
    ):
        self._session, self.is_owned, self.options = session, is_owned, session.options
        self._rows, self._outcomes, parts = rows, outcomes, rows.parts
        #: The key at each place, or None where the blocks there are unusable.
        self.keys = [rows.key_of(blocks[at : at + parts]) for at in range(0, len(blocks), parts)]
        self._last_version = blocks[-1].version if blocks else None

    async def has_changed(self, deadline: float) -> bool:
        """Whether another handle has extended, cut or deleted the session."""
        session = self._session
        try:
            await session.refresh(timeout=seconds_until(deadline))
            if len(session) and not self.is_owned:  # It may have been refilled to the same length.
                last = await session.info(len(session) - 1, timeout=seconds_until(deadline))
                if last.version != self._last_version:
                    return True
        except (Fenced, Lost, NotFound):
            return True
        return len(session) != len(self.keys) * self._rows.parts

    async def load(self, chunks: Sequence[Chunk], lost: set[Key], deadline: float) -> list[Key]:
        """Reads chunks into their rows, and returns the keys of those that came."""
        parts, places = self._rows.parts, {key: place for place, key in enumerate(self.keys)}
        results = await self._session.read_batch(
            [places[chunk.key] * parts + part for chunk in chunks for part in range(parts)],
            self._rows.buffers(chunks),
            return_errors=True,
            timeout=seconds_until(deadline),
        )
        loaded = []
        for number, chunk in enumerate(chunks):
            read = results[number * parts : (number + 1) * parts]
            if errors := [result for result in read if isinstance(result, Error)]:
                self._outcomes.add_failure("load", errors[0])
                if any(isinstance(error, Lost) for error in errors):
                    lost.add(chunk.key)
            elif self._rows.key_of([b for b in read if not isinstance(b, Error)]) != chunk.key:
                # Blocks are read by index, and an owner has put another chunk there meanwhile.
                self._outcomes.add("load", "replaced")
            else:
                loaded.append(chunk.key)
        self._outcomes.add("load", "ok", len(loaded))
        return loaded

    async def set_ttl(self, ttl: float | None, deadline: float) -> None:
        await self._session.set_ttl(ttl, timeout=seconds_until(deadline))
        self._outcomes.add("set_ttl", "ok")

    async def cut(self, place: int, deadline: float) -> None:
        await self._session.truncate(place * self._rows.parts, timeout=seconds_until(deadline))
        self._outcomes.add("free", "ok", len(self.keys) - place)
        del self.keys[place:]

    async def append(self, chunks: Sequence[Chunk], deadline: float) -> None:
        """If this raises, some of the first chunks may be stored, and the handle is of no use."""
        results = await self._session.append_batch(
            self._rows.buffers(chunks),
            return_errors=True,
            names=[name for chunk in chunks for name in self._rows.names(chunk.key)],
            critical=True,  # An engine cannot use the chunks that follow a missing one.
            timeout=seconds_until(deadline),
        )
        errors = [result for result in results if isinstance(result, Error)]
        stored = (len(results) - len(errors)) // self._rows.parts
        self.keys.extend(chunk.key for chunk in chunks[:stored])
        self._outcomes.add("store", "ok", stored)
        if errors:
            raise errors[0]
