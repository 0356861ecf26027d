"""How chunks of a KV cache are laid out in a session, and how they are loaded and stored.

A chunk is the KV cache of a few tokens. Its key is a hash of those tokens and of all before them,
so a key always stands for the same contents. Each chunk takes the same number of consecutive
blocks, which are named after its key.
"""

from __future__ import annotations

import time
from collections.abc import Sequence
from collections.abc import Set as AbstractSet
from typing import NamedTuple

from .. import aio
from .._arguments import Buffer, writable
from .._errors import Error, Invalid, Lost
from .._handles import BlockInfo
from .._native import USUAL_BLOCK_BYTES
from ._outcomes import Outcomes


class Chunk(NamedTuple):
    """A chunk's key, and the row of the engine's buffer that holds it or is to receive it."""

    key: bytes
    row: int


def seconds_until(deadline: float) -> float:
    return max(0.0, deadline - time.monotonic())


class Rows:
    """The engine's buffer, and the division of each of its rows into blocks.

    A row can exceed the largest block, so it is divided into blocks of at most the usual size.
    """

    def __init__(self, buffer: Buffer, row_bytes: int):
        self._memory = writable(buffer).cast("B")
        if row_bytes <= 0 or len(self._memory) % row_bytes:
            raise Invalid(f"a buffer of {len(self._memory)} bytes has no rows of {row_bytes}")
        self._row_bytes = row_bytes
        self.parts = -(-row_bytes // USUAL_BLOCK_BYTES)
        bounds = [row_bytes * part // self.parts for part in range(self.parts + 1)]
        self._spans = [(bounds[part], bounds[part + 1]) for part in range(self.parts)]

    def buffers(self, chunks: Sequence[Chunk]) -> list[memoryview]:
        starts = (chunk.row * self._row_bytes for chunk in chunks)
        return [self._memory[at + begin : at + end] for at in starts for begin, end in self._spans]

    def names(self, key: bytes) -> list[str]:
        return [key.hex(), *(f"{key.hex()}.{part}" for part in range(1, self.parts))]

    def key_of(self, blocks: Sequence[BlockInfo]) -> bytes | None:
        """The key of the chunk that these blocks make up, if they make up a whole one."""
        try:
            key = bytes.fromhex(blocks[0].name)
        except ValueError:
            return None
        expected = [(name, end - begin) for name, (begin, end) in zip(self.names(key), self._spans)]
        return key if key and [(block.name, block.size) for block in blocks] == expected else None

    def release(self) -> None:
        self._memory.release()


class ChunkLog:
    """The chunks of one session, as one handle knows them.

    The engine's thread may ask `key in log`. Everything else is for the store's own thread.
    """

    def __init__(
        self, session: aio.Session, blocks: Sequence[BlockInfo], rows: Rows, outcomes: Outcomes
    ):
        self.session = session
        #: After a failed write the session's end is uncertain, until it is resumed again.
        self.has_failed_write = False
        self._rows = rows
        self._outcomes = outcomes
        parts = rows.parts
        # The key at each place, or None where the blocks there are unusable.
        self._keys = [rows.key_of(blocks[at : at + parts]) for at in range(0, len(blocks), parts)]
        self._places = {key: place for place, key in enumerate(self._keys) if key is not None}
        # The first `_kept` places are known to be in `_chain`. This saves a scan for each store.
        self._chain: AbstractSet[bytes] = frozenset()
        self._kept = 0
        outcomes.add("index", "unusable", self._keys.count(None))

    def __contains__(self, key: bytes) -> bool:
        return key in self._places

    async def load(self, chunks: Sequence[Chunk], deadline: float) -> list[bytes]:
        """Reads chunks into their rows, and returns the keys of those that came."""
        parts = self._rows.parts
        asked, chunks = len(chunks), [chunk for chunk in chunks if chunk.key in self]
        self._outcomes.add("load", "replaced", asked - len(chunks))
        places = [self._places[chunk.key] for chunk in chunks]
        results = await self.session.read_batch(
            [place * parts + part for place in places for part in range(parts)],
            self._rows.buffers(chunks),
            return_errors=True,
            timeout=seconds_until(deadline),
        )
        loaded = []
        for number, (chunk, place) in enumerate(zip(chunks, places)):
            read = results[number * parts : (number + 1) * parts]
            if errors := [result for result in read if isinstance(result, Error)]:
                self._outcomes.add_failure("load", errors[0])
                if any(isinstance(error, Lost) for error in errors):
                    self._forget(chunk.key, place)
            elif self._rows.key_of([b for b in read if not isinstance(b, Error)]) != chunk.key:
                # Blocks are read by index, and the owner has put another chunk there meanwhile.
                self._outcomes.add("load", "replaced")
            else:
                loaded.append(chunk.key)
        self._outcomes.add("load", "ok", len(loaded))
        return loaded

    async def store(
        self, chunks: Sequence[Chunk], chain: AbstractSet[bytes], deadline: float
    ) -> list[bytes]:
        """Appends the chunks that the log lacks, and returns the keys of all that it then has.

        `chain` has the keys of the request's tokens. The log is first cut at the earliest chunk
        that is not among them, which frees the tail of a prompt that has diverged. Only one store
        may be in progress.
        """
        kept = self._common_prefix(chain)
        new = [chunk for chunk in chunks if self._places.get(chunk.key, kept) >= kept]
        if new:
            appended = False
            try:
                await self._truncate(kept, deadline)
                appended = await self._append(new, deadline)
            finally:
                self.has_failed_write = not appended
        return [chunk.key for chunk in chunks if chunk.key in self]

    def _common_prefix(self, chain: AbstractSet[bytes]) -> int:
        if chain is not self._chain:
            self._chain, self._kept = chain, 0
        while self._kept < len(self._keys) and self._keys[self._kept] in chain:
            self._kept += 1
        return self._kept

    async def _truncate(self, places: int, deadline: float) -> None:
        stale, self._keys = self._keys[places:], self._keys[:places]
        for key in filter(None, stale):
            del self._places[key]
        if stale:
            await self.session.truncate(places * self._rows.parts, timeout=seconds_until(deadline))
            self._outcomes.add("free", "ok", len(stale))

    async def _append(self, chunks: Sequence[Chunk], deadline: float) -> bool:
        parts = self._rows.parts
        results = await self.session.append_batch(
            self._rows.buffers(chunks),
            return_errors=True,
            names=[name for chunk in chunks for name in self._rows.names(chunk.key)],
            critical=True,  # An engine cannot use the chunks that follow a missing one.
            timeout=seconds_until(deadline),
        )
        errors = [result for result in results if isinstance(result, Error)]
        stored = (len(results) - len(errors)) // parts
        for chunk in chunks[:stored]:
            self._places[chunk.key] = len(self._keys)
            self._keys.append(chunk.key)
        self._outcomes.add("store", "ok", stored)
        if errors:
            self._outcomes.add_failure("store", errors[0], len(chunks) - stored)
        return not errors

    def _forget(self, key: bytes, place: int) -> None:
        """Makes the next store cut the log here, so that the chunk is written again."""
        if self._places.get(key) == place:
            del self._places[key]
            self._keys[place] = None
            self._kept = min(self._kept, place)
