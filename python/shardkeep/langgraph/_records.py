"""Records of any size in a session, found by key without reading any of them.

A record is a run of blocks. Only its last block has a name, "<index of the first> <key>", so one
that was cut short does not exist. Names come with the handle, so the index costs no read. The bytes
are a line of JSON, `[header, sizes of the blobs]`, and then the blobs.

An erased record leaves the name "<index>:<digest of its key> erased", so that it can be told from
one that has yet to be stored. The first block of a copy has the name "copying" until all are there.
Its last block is empty, and has a name that tells it from any other copy of the same source.

An empty block named "doomed-<index of the first>" marks a record that is to be erased later.
"""

import hashlib
import json
import secrets
from collections.abc import Callable, Iterable, Sequence
from contextlib import suppress
from typing import Any

from .. import USUAL_BLOCK_BYTES, BlockInfo, Error, InDoubt, NotFound, Session, Unavailable

_ERASED = "erased"
_COPYING = "copying"
_COPY = "copy-"
_DOOMED = "doomed-"


class UnfinishedCopy(Unavailable):
    """A call that goes through all threads leaves such a one out."""


def digest(*parts: object) -> str:
    return hashlib.blake2b(repr(parts).encode(), digest_size=16).hexdigest()


class Records:
    def __init__(self, session: Session):
        self.session = session
        self._load()

    def _load(self) -> None:
        # Where even names are lost, this raises Lost: the newest record might be among them.
        with suppress(NotFound):
            self.session.find("no such name")
        blocks = self.session.list()
        if blocks and blocks[0].name == _COPYING:
            raise UnfinishedCopy(
                f"'{self.session.name}' is a copy that is not complete: wait for copy_thread, or "
                "delete the thread if the worker that was copying it has died"
            )
        self._sizes = [block.size for block in blocks]
        self.critical = {block.index for block in blocks if block.critical and block.size}
        self.by_key: dict[str, list[range]] = {}
        self.key_of: dict[range, str] = {}
        self._erased: set[str] = set()
        self.last_erased = -1
        self.copy_name: str | None = None
        marked = set()
        for block in blocks:
            first, _, key = block.name.partition(" ")
            if key == _ERASED:
                self._erased.add(first.partition(":")[2])
                self.last_erased = block.index
            elif key:
                self._note(key, range(int(first), block.index + 1))
            elif first.startswith(_COPY):
                self.copy_name = first
            elif first.startswith(_DOOMED):
                marked.add(int(first.removeprefix(_DOOMED)))
        self.doomed = {record for record in self.key_of if record.start in marked}

    def _note(self, key: str, record: range) -> None:
        self.by_key.setdefault(key, []).append(record)
        self.key_of[record] = key

    def blocks(self) -> int:
        return len(self._sizes)

    def was_erased(self, key: str) -> bool:
        return digest(key) in self._erased

    def refresh(self) -> bool:
        """Catches up with the cluster, and says whether another handle has changed anything."""
        self.session.refresh()
        changed = len(self.session) != len(self._sizes)
        if changed:
            self._load()
        return changed

    def add(self, key: str, header: Any, blobs: Sequence[bytes]) -> range:
        """Appends a critical record."""
        line = json.dumps([header, [len(blob) for blob in blobs]]).encode()
        data = memoryview(b"".join([line, b"\n", *blobs]))
        first = len(self._sizes)
        full_blocks = (len(data) - 1) // USUAL_BLOCK_BYTES
        body, tail = (
            data[: full_blocks * USUAL_BLOCK_BYTES],
            data[full_blocks * USUAL_BLOCK_BYTES :],
        )
        if body:
            self.session.extend(body, critical=True)
        self.session.append(tail, critical=True, name=f"{first} {key}")
        self._sizes += [USUAL_BLOCK_BYTES] * full_blocks + [len(tail)]
        record = range(first, len(self._sizes))
        self.critical.update(record)
        self._note(key, record)
        return record

    def read(self, record: range) -> tuple[Any, list[bytes]]:
        """The header and the blobs."""
        data = bytearray(sum(self._sizes[index] for index in record))
        rest = memoryview(data)
        for index in record:
            size = self.session.read_into(index, rest)
            if size == 0:
                raise NotFound("another worker is deleting this checkpoint")
            rest = rest[size:]
        end_of_line = data.index(b"\n")
        header, sizes = json.loads(data[:end_of_line])
        rest = memoryview(data)[end_of_line + 1 :]
        blobs = []
        for size in sizes:
            blobs.append(rest[:size].tobytes())
            rest = rest[size:]
        return header, blobs

    def promote(self, record: range) -> None:
        for index in set(record) - self.critical:
            self.session.write(index, self.session.view(index), critical=True)
            self.critical.add(index)

    def demote(self, record: range) -> None:
        for index in self.critical.intersection(record):
            self.session.demote(index)
            self.critical.remove(index)

    def erase(self, records: Iterable[range], on_erased: Callable[[], None]) -> None:
        """Empties their blocks, each record's name first. Other records keep their places."""
        for record in records:
            for index in reversed(record):
                name = f"{index}:{digest(self.key_of[record])} {_ERASED}"
                self.session.write(index, b"", critical=False, name=name)
                on_erased()
        self.session.append(b"", critical=True)  # Readers notice changes by the length.
        self._load()

    def doom(self, records: set[range], on_marked: Callable[[], None]) -> None:
        """Marks them, so that any worker can erase them later."""
        if unmarked := records - self.doomed:
            for record in unmarked:
                self.session.append(b"", critical=True, name=f"{_DOOMED}{record.start}")
                on_marked()
            self._load()

    def stray_blocks(self) -> list[int]:
        """What is left of a record whose writing or erasure was cut short, or is under way."""
        used = {index for record in self.key_of for index in record}
        return [index for index, size in enumerate(self._sizes) if size and index not in used]

    def drop_unfinished(self) -> None:
        for index in self.stray_blocks():
            self.session.write(index, b"", critical=False)
            self._sizes[index] = 0
            self.critical.discard(index)

    def copy_from(self, source: "Records") -> bool:
        """Fills an empty session with the source as it is at the call.

        Records refer to each other by place, so places are kept. Returns False if the source has
        been pruned meanwhile, which is all that changes the bytes of a block. A part of a thread
        would look like an older state of it, so a copy that fails is emptied again.
        """
        infos = source.session.list()
        is_finishing = False
        try:
            is_whole = self._append_copies(source, infos)
            if is_whole and infos:
                self.session.append(b"", critical=True, name=_COPY + secrets.token_hex(8))
                # A write without a name would keep the old one, and "-" is part of no record.
                name, data, is_finishing = infos[0].name or "-", self.session.view(0), True
                self.session.write(0, data, critical=infos[0].critical, name=name)
        except InDoubt:
            if not is_finishing:  # Otherwise somebody may have read the copy already.
                self._discard_copy()
            raise
        except Error:
            if len(self.session):
                self._discard_copy()
            raise
        if not is_whole:
            self._discard_copy()
        self._load()
        return is_whole

    def _append_copies(self, source: "Records", infos: Sequence[BlockInfo]) -> bool:
        for info, (_, data) in zip(infos, source.session.blocks(copy=False)):
            if len(data) != info.size:
                return False
            name = info.name if info.index else _COPYING
            self.session.append(data, critical=info.critical, name=name)
        return True

    def _discard_copy(self) -> None:
        """Unlike a deletion by name, this is fenced if the thread is another worker's by now."""
        try:
            self.session.truncate(0)
        except Error as error:
            raise InDoubt(
                f"the copy failed, and '{self.session.name}' may have a part of it, or belong to "
                f"another worker by now: {error}"
            ) from error
