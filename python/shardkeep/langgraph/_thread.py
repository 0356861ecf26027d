"""The checkpoints of one LangGraph thread, as records, and which of them are critical.

    c <namespace's digest> <checkpoint id>     a checkpoint, its metadata and its small values
    w <namespace's digest> <checkpoint id>     what one task wrote on top of that checkpoint
    v <namespace's digest> <digest>            one large value, shared by the checkpoints that have it

Everything is written critical. It is demoted once a newer checkpoint is safe and does not need it.
"""

from collections.abc import Iterator, Sequence
from contextlib import suppress
from typing import Any, NamedTuple

from langgraph.checkpoint.base import (
    WRITES_IDX_MAP,
    ChannelVersions,
    Checkpoint,
    CheckpointMetadata,
)
from langgraph.checkpoint.serde.base import SerializerProtocol

from .. import Lost
from ._records import Records, digest

# A value this small is cheaper to repeat in every checkpoint than to write, demote and read apart.
_INLINE_BYTES = 16 * 1024


class Loaded(NamedTuple):
    namespace: str
    parent: str | None
    checkpoint: Checkpoint
    metadata: CheckpointMetadata
    writes: list[tuple[str, str, Any]]


class Thread:
    """`space` is the digest of a namespace: a name has room for that, whatever its length."""

    def __init__(self, records: Records):
        self.records = records
        self._load()

    def _load(self) -> None:
        self._headers: dict[range, Any] = {}  # Of critical checkpoints.
        self._ids: dict[str, dict[str, None]] = {}  # In the order in which they were first stored.
        self._critical: dict[str, set[range]] = {}
        for record, key in self.records.key_of.items():
            self._note(key, record)

    def _note(self, key: str, record: range) -> None:
        kind, space, rest = key.split(" ", 2)
        if kind == "c":
            self._ids.setdefault(space, {})[rest] = None
        if not self.records.critical.isdisjoint(record):
            self._critical.setdefault(space, set()).add(record)

    def _add(self, key: str, header: Any, blobs: Sequence[bytes]) -> range:
        record = self.records.add(key, header, blobs)
        self._note(key, record)
        return record

    def refresh(self) -> None:
        if self.records.refresh():
            self._load()

    def copy_from(self, source: "Thread") -> None:
        self.records.copy_from(source.records)
        self._load()

    def head(self, space: str) -> str | None:
        """The checkpoint stored last. Its id need not be the highest: ids come from clocks."""
        return next(reversed(self._ids.get(space, {})), None)

    def writer_of_head(self, space: str) -> str | None:
        head = self.head(space)
        writer: str | None = self._header(space, head).get("writer") if head else None
        return writer

    def has(self, space: str, checkpoint_id: str | None) -> bool:
        return checkpoint_id in self._ids.get(space, ())

    def has_had(self, space: str, checkpoint_id: str | None) -> bool:
        """Whether it was ever stored, even if it has been pruned since."""
        key = f"c {space} {checkpoint_id}"
        return self.has(space, checkpoint_id) or self.records.was_erased(key)

    def checkpoints(self) -> list[tuple[str, str]]:
        """(id, space) of each, the newest first."""
        return sorted(
            ((id_, space) for space, ids in self._ids.items() for id_ in ids), reverse=True
        )

    def put(
        self,
        serde: SerializerProtocol,
        namespace: str,
        parent: str | None,
        checkpoint: Checkpoint,
        metadata: CheckpointMetadata,
        new_versions: ChannelVersions,
        writer: str,
    ) -> None:
        space = digest(namespace)
        values = checkpoint["channel_values"]
        inline, apart = {}, {}
        for channel, value in values.items():
            version = checkpoint["channel_versions"].get(channel)
            key = f"v {space} {digest(channel, version)}"
            known = self.records.by_key.get(key) if channel not in new_versions else None
            if known and self.records.critical.issuperset(known[-1]):
                apart[channel] = known[-1]
                continue
            kind, blob = serde.dumps_typed(value)
            if len(blob) <= _INLINE_BYTES or version is None:
                inline[channel] = (kind, blob)
            else:
                apart[channel] = self._add(key, kind, [blob])

        bare = {**checkpoint, "channel_values": {}}
        typed = [serde.dumps_typed(metadata), serde.dumps_typed(bare), *inline.values()]
        deltas = metadata.get("counters_since_delta_snapshot") or ()
        header = {
            "namespace": namespace,
            "parent": parent,
            "writer": writer,
            "types": [kind for kind, _ in typed],
            "inline": list(inline),
            "apart": {channel: [at.start, at.stop] for channel, at in apart.items()},
            "from_ancestors": [channel for channel in deltas if channel not in values],
        }
        record = self._add(f"c {space} {checkpoint['id']}", header, [blob for _, blob in typed])
        self._headers[record] = header
        self._set_classes(space)

    def put_writes(
        self,
        serde: SerializerProtocol,
        space: str,
        checkpoint_id: str,
        task: tuple[str, str],
        writes: Sequence[tuple[str, Any]],
    ) -> None:
        """One record, so that a task is either complete or absent. `task` is its path and id."""
        typed = [(channel, *serde.dumps_typed(value)) for channel, value in writes]
        header = {"task": task, "writes": [(channel, kind) for channel, kind, _ in typed]}
        self._add(f"w {space} {checkpoint_id}", header, [blob for _, _, blob in typed])

    def metadata(self, serde: SerializerProtocol, space: str, checkpoint_id: str) -> Any:
        header, blobs = self.records.read(self._checkpoint(space, checkpoint_id))
        return serde.loads_typed((header["types"][0], blobs[0]))

    def load(self, serde: SerializerProtocol, space: str, checkpoint_id: str) -> Loaded:
        header, blobs = self.records.read(self._checkpoint(space, checkpoint_id))
        metadata, checkpoint, *small = map(serde.loads_typed, zip(header["types"], blobs))
        checkpoint["channel_values"] = dict(zip(header["inline"], small))
        for channel, place in header["apart"].items():
            kind, (blob,) = self.records.read(range(*place))
            checkpoint["channel_values"][channel] = serde.loads_typed((kind, blob))
        writes = self._load_writes(serde, space, checkpoint_id)
        return Loaded(header["namespace"], header["parent"], checkpoint, metadata, writes)

    def _load_writes(
        self, serde: SerializerProtocol, space: str, checkpoint_id: str
    ) -> list[tuple[str, str, Any]]:
        """Of a task's repeated writes the first counts; of its errors and interrupts, the last."""
        found = {}
        for record in self._writes(space, checkpoint_id):
            header, blobs = self.records.read(record)
            path, task = header["task"]
            for position, ((channel, kind), blob) in enumerate(zip(header["writes"], blobs)):
                number = WRITES_IDX_MAP.get(channel, position)
                if number < 0 or (task, number) not in found:
                    found[task, number] = (path, task, number, channel, (kind, blob))
        return [
            (task, channel, serde.loads_typed(typed))
            for _, task, _, channel, typed in sorted(found.values())
        ]

    def keep_latest(self) -> None:
        """Erases all that the next step of no namespace needs."""
        needed = {record for space in self._ids for record in self._needed(space)}
        self._erase(self.records.key_of.keys() - needed)

    def remove(self, doomed: Sequence[tuple[str, str]]) -> None:
        """Erases checkpoints, given as (id, space), with their writes and their own values."""
        kept = set(self.checkpoints()) - set(doomed)
        shared = {record for id_, space in kept for record in self._parts(space, id_)}
        self._erase(
            {record for id_, space in doomed for record in self._parts(space, id_)} - shared
        )
        for space in self._ids:
            self._set_classes(space)

    def _erase(self, records: set[range]) -> None:
        if records:
            # Checkpoints go first, so that none is left without its parts if we are killed.
            self.records.erase(sorted(records, key=self.records.key_of.__getitem__))
            self._load()

    def _checkpoint(self, space: str, checkpoint_id: str) -> range:
        return self.records.by_key[f"c {space} {checkpoint_id}"][-1]

    def _writes(self, space: str, checkpoint_id: str) -> list[range]:
        return self.records.by_key.get(f"w {space} {checkpoint_id}", [])

    def _header(self, space: str, checkpoint_id: str) -> Any:
        record = self._checkpoint(space, checkpoint_id)
        if record not in self._headers:
            self._headers[record] = self.records.read(record)[0]
        return self._headers[record]

    def _parts(self, space: str, checkpoint_id: str) -> Iterator[range]:
        yield from self.records.by_key[f"c {space} {checkpoint_id}"]
        yield from self._writes(space, checkpoint_id)
        for place in self._header(space, checkpoint_id)["apart"].values():
            yield range(*place)

    def _needed(self, space: str) -> set[range]:
        """What the namespace's next step reads."""
        head = self.head(space) or ""
        header = self._header(space, head)
        needed = set(self._parts(space, head))
        # A DeltaChannel is rebuilt from the ancestors, back to one that has its whole value.
        missing = set(header["from_ancestors"])
        while missing and self.has(space, parent := header["parent"]):
            header = self._header(space, parent)
            needed.update(self._parts(space, parent))
            missing -= {*header["inline"], *header["apart"]}
        # A task's writes can get here before the checkpoint that they build on.
        for record in self._critical.get(space, ()):
            kind, _, checkpoint_id = self.records.key_of[record].split(" ", 2)
            if kind == "w" and checkpoint_id > head and not self.has(space, checkpoint_id):
                needed.add(record)
        return needed

    def _set_classes(self, space: str) -> None:
        with suppress(Lost):  # The checkpoint is stored, and a read will report what is lost.
            needed = self._needed(space)
            critical = self._critical.setdefault(space, set())
            for record in needed:
                self.records.promote(record)
            critical |= needed
            for record in critical - needed:
                self.records.demote(record)
                critical.remove(record)
                self._headers.pop(record, None)
