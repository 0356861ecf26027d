"""How a `Space` lays its chunks out in a session, and how they are read and appended.

A pack is a session with chunks that were saved one after another. Each chunk takes the same number
of consecutive blocks, and the last of them has its key for a name.

A small chunk arrives in some microseconds, so the usual paths run hardly any Python for each one.
"""

from __future__ import annotations

import threading
import time
from collections.abc import Sequence
from itertools import cycle
from operator import attrgetter

from .._blocking import Session
from .._errors import Error, Fenced, Invalid, Lost, NotFound
from .._handles import BlockInfo
from .._native import USUAL_BLOCK_BYTES
from ._branch import seconds_until

# Opening a pack lists all its blocks, and a chunk that is in use keeps its pack from eviction.
_MOST_BLOCKS = 4096
_MOST_BYTES = 4 << 30

NEVER = float("-inf")

_name_of, _version_of, _bytes_of = map(attrgetter, ("name", "version", "nbytes"))
_is_contiguous = attrgetter("c_contiguous")


class Layout:
    """The pieces in which an engine holds a chunk, and their division into blocks."""

    def __init__(self, piece_bytes: Sequence[int], pack_chunks: int):
        if not piece_bytes or min(piece_bytes) <= 0:
            raise Invalid(f"piece_bytes must be one or more positive sizes, not {piece_bytes}")
        self.piece_bytes, step = list(map(int, piece_bytes)), USUAL_BLOCK_BYTES
        self._cuts = [[slice(at, at + step) for at in range(0, size, step)] for size in piece_bytes]
        self.parts = sum(map(len, self._cuts))
        limits = pack_chunks, _MOST_BLOCKS // self.parts, _MOST_BYTES // sum(piece_bytes)
        self.pack_chunks = max(1, min(limits))

    def blocks(self, pieces: Sequence[memoryview], chunks: int) -> Sequence[memoryview]:
        if not (set(map(type, pieces)) <= {memoryview} and all(map(_is_contiguous, pieces))):
            raise TypeError("each piece must be a contiguous memoryview")
        if list(map(_bytes_of, pieces)) != self.piece_bytes * chunks:
            raise Invalid(f"each of the {chunks} keys needs pieces of {self.piece_bytes} bytes")
        if self.parts == len(self.piece_bytes):
            return pieces
        flat = (piece.cast("B") for piece in pieces)
        return [piece[cut] for piece, cuts in zip(flat, cycle(self._cuts)) for cut in cuts]

    def span(self, first: int, chunks: int) -> slice:
        return slice(first * self.parts, (first + chunks) * self.parts)


class Pack:
    """The chunks of one session, as one handle knows them. The handle closes with the last user."""

    def __init__(
        self, head: str, session: Session, layout: Layout, is_owned: bool, deadline: float
    ):
        self.head, self.is_owned, self.options = head, is_owned, session.options
        self._session, self._layout = session, layout
        self.used_at = 0.0  # The start of its last call that counted as a use of the session.
        self.checked_at = 0.0  # And of the last that showed the session as it is known here.
        #: The keys that are known to have a signpost to this pack, and when each was last used.
        self.signposts: dict[str, float] = {}
        self.writing = threading.Lock()
        self.has_failed = False  # Nothing more is written, and the next user opens another handle.
        #: The place of each key, in order. Blocks behind these are unusable.
        self.places: dict[str, int] = {}
        self.length = 0
        blocks = _describe_blocks(session, deadline) if len(session) else []
        self.add(list(map(_name_of, blocks[layout.parts - 1 :: layout.parts])))
        self._versions = [] if is_owned else list(map(_version_of, blocks))

    def add(self, keys: Sequence[str]) -> None:
        # The places are taken first, or Ctrl-C could leave one with these keys to the next chunks.
        first, self.length = self.length, self.length + len(keys)
        self.places.update(zip(keys, range(first, self.length)))
        self.grown_at = time.monotonic()

    def ends_with(self, key: str | None) -> bool:
        return self.places.get(key or "") == self.length - 1

    def has_changed(self, deadline: float) -> bool:
        """Whether another handle may have extended, cut or deleted the session."""
        began, session, timeout = time.monotonic(), self._session, seconds_until(deadline)
        try:
            session.refresh(timeout=timeout)
            if not self.is_owned:  # Any change gives the session another last block.
                last = [session.info(at, timeout=timeout) for at in range(len(session))[-1:]]
                if list(map(_version_of, last)) != self._versions[-1:]:
                    return True
        except (Fenced, Lost, NotFound):
            return True
        self.checked_at = began
        return False

    def read(
        self, keys: Sequence[str], blocks: Sequence[memoryview], deadline: float
    ) -> dict[str, Error | None]:
        """Returns the keys that did not come. None means that an owner has replaced the chunk."""
        layout, parts = self._layout, self._layout.parts
        places, each = map(self.places.__getitem__, keys), range(parts)
        indexes = [place * parts + part for place in places for part in each]
        timeout = seconds_until(deadline)
        results = self._session.read_batch(indexes, blocks, return_errors=True, timeout=timeout)
        if self._are_as_listed(indexes, results):
            return {}
        spans = ((key, layout.span(at, 1)) for at, key in enumerate(keys))
        return {
            key: next((result for result in results[span] if isinstance(result, Error)), None)
            for key, span in spans
            if not self._are_as_listed(indexes[span], results[span])
        }

    def append(self, keys: Sequence[str], blocks: Sequence[memoryview], deadline: float) -> None:
        """The caller holds `writing`, and then adds the keys."""
        began, names, parts = time.monotonic(), [""] * len(blocks), self._layout.parts
        names[parts - 1 :: parts] = keys
        self.cut(self.length, deadline)
        self._session.append_batch(
            blocks,
            names=names,
            critical=True,  # An engine cannot use the chunks that follow a missing one.
            timeout=seconds_until(deadline),
        )
        self.used_at = self.checked_at = began

    def cut(self, place: int, deadline: float) -> None:
        if len(self._session) > (blocks := place * self._layout.parts):
            self._session.truncate(blocks, timeout=seconds_until(deadline))

    def _are_as_listed(self, indexes: Sequence[int], results: Sequence[BlockInfo | Error]) -> bool:
        """An owner is fenced before anybody else can change a block. A reader has to compare."""
        return set(map(type, results)) == {BlockInfo} and (
            self.is_owned
            or list(map(_version_of, results)) == list(map(self._versions.__getitem__, indexes))
        )


def _describe_blocks(session: Session, deadline: float) -> Sequence[BlockInfo]:
    """Those before the first whose name is lost."""
    try:
        return session.list(timeout=seconds_until(deadline))
    except Lost as lost:
        if not lost.blocks:
            raise
        return [session.info(index) for index in range(min(lost.blocks))]
