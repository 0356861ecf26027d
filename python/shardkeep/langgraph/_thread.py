"""The checkpoints of one LangGraph thread, as records, and which of them are critical.

    c <namespace's digest> <checkpoint id>     a checkpoint, its metadata and its small values
    w <namespace's digest> <checkpoint id>     what one task wrote on top of that checkpoint
    v <namespace's digest> <digest>            one large value, shared by the checkpoints that have it

Everything is written critical. It is demoted once a newer checkpoint is safe and does not need it.
"""

from collections.abc import Callable, Iterator, Sequence
from contextlib import suppress
from typing import Any, NamedTuple

from langgraph.checkpoint.base import (
    WRITES_IDX_MAP,
    ChannelVersions,
    Checkpoint,
    CheckpointMetadata,
)
from langgraph.checkpoint.serde.base import SerializerProtocol

from .. import Error, InDoubt, Lost, LostForNow, NotFound
from ._records import Records, digest

# A value this small is cheaper to repeat in every checkpoint than to write, demote and read apart.
_INLINE_BYTES = 16 * 1024

_NULL_TASK = "00000000-0000-0000-0000-000000000000"

_Typed = tuple[str, bytes]


class Author(NamedTuple):
    saver: str
    is_in_a_run: bool
    run: str  # Empty for a direct call, and for a graph that runs inside one with another saver.
    run_id: str | None  # The application's own name for the run, which `delete_for_runs` is given.


class Origin(NamedTuple):
    """Where and by which run a checkpoint was stored. A copy has the origin of its original."""

    place: int
    run: str | None

    @classmethod
    def of(cls, record: range, header: Any) -> "Origin":
        return cls(*header.get("origin", (record.start, header.get("run"))))

    def builds_on(self, writes: range, header: Any) -> bool:
        """What another run stores on its parent afterwards belongs to another branch."""
        return writes.start < self.place or header.get("run") == self.run


class Loaded(NamedTuple):
    namespace: str
    parent: str | None
    checkpoint: Checkpoint
    metadata: CheckpointMetadata
    writes: list[tuple[str, str, Any]]
    origin: Origin


class Stored(NamedTuple):
    """Where a checkpoint is. It may be read while another call changes the thread."""

    records: Records
    checkpoint: range
    writes: list[range]

    def metadata(self, serde: SerializerProtocol) -> Any:
        header, blobs = self.records.read(self.checkpoint)
        return serde.loads_typed((header["types"][0], blobs[0]))

    def load(self, serde: SerializerProtocol, child: Origin | None = None) -> Loaded:
        """With `child`, it gives only the writes from which that checkpoint is rebuilt."""
        header, blobs = self.records.read(self.checkpoint)
        metadata, checkpoint, *small = map(serde.loads_typed, zip(header["types"], blobs))
        checkpoint["channel_values"] = dict(zip(header["inline"], small))
        for channel, place in header["apart"].items():
            checkpoint["channel_values"][channel] = serde.loads_typed(
                _value_at(self.records, range(*place))
            )
        writes, origin = self._load_writes(serde, child), Origin.of(self.checkpoint, header)
        return Loaded(header["namespace"], header["parent"], checkpoint, metadata, writes, origin)

    def _load_writes(
        self, serde: SerializerProtocol, child: Origin | None
    ) -> list[tuple[str, str, Any]]:
        """Of a task's repeated writes the first counts; of its errors and interrupts, the last.

        A run or an update shares its task ids with earlier ones, so it adds the channels that they
        lack. LangGraph stores the whole value of those that they have. It adds them only for its
        own child: a step that is resumed would follow the routes of both results.
        """
        found: dict[tuple[str, int], tuple[str, str, int, str, _Typed]] = {}
        first_run: dict[str, str | None] = {}
        for record in self.writes:
            header, blobs = self.records.read(record)
            if child and not child.builds_on(record, header):
                continue
            path, task = header["task"]
            writes, start = list(zip(header["writes"], blobs)), 0
            is_of_another_run = first_run.setdefault(task, header.get("run")) != header.get("run")
            # The null task repeats its earlier writes in place.
            is_own = child and child.run and child.run == header.get("run") and task != _NULL_TASK
            if is_of_another_run and is_own:
                taken = {n: it[3] for (of, n), it in found.items() if of == task and n >= 0}
                writes = [write for write in writes if write[0][0] not in taken.values()]
                start = max(taken, default=-1) + 1
            for position, ((channel, kind), blob) in enumerate(writes, start):
                number = WRITES_IDX_MAP.get(channel, position)
                if number < 0 or (task, number) not in found:
                    found[task, number] = (path, task, number, channel, (kind, blob))
        return [
            (task, channel, serde.loads_typed(typed))
            for _, task, _, channel, typed in sorted(found.values())
        ]


def _value_at(records: Records, record: range) -> _Typed:
    kind, (blob,) = records.read(record)
    return kind, blob


class Pruned(NotFound):
    """Unlike a record that is erased during a read, this stays so however often one looks."""


def only_asks(writes: Sequence[tuple[str, Any]]) -> bool:
    """LangGraph streams an interrupt before it stores it, so the answer's run may miss this write.

    That does no harm, because the task raises its interrupt again.
    """
    return all(channel == "__interrupt__" for channel, _ in writes)


def _still_missing(channels: set[str], header: Any) -> set[str]:
    """Those DeltaChannels that must be rebuilt from further back than this checkpoint.

    Nothing older has written to a channel that a later release of the graph has added.
    """
    known = {*header["from_ancestors"], *header.get("valueless", channels)}
    return (channels & known) - {*header["inline"], *header["apart"]}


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

    def copy_from(self, source: "Thread") -> bool:
        """Returns False if the source was pruned during the copy, which is then of no use."""
        if not self.records.copy_from(source.records):
            return False
        self._load()
        try:
            for space in self._ids:  # The source's writer may have been halfway through this.
                self.set_classes(space)
        except Error as error:
            raise InDoubt(f"the copy is stored, but not its classes: {error}") from error
        return True

    def head(self, space: str) -> str | None:
        """The checkpoint stored last. Its id need not be the highest: ids come from clocks."""
        return next(reversed(self._ids.get(space, {})), None)

    def writer_of_head(self, space: str) -> str | None:
        head = self.head(space)
        writer: str | None = self._header(space, head).get("writer") if head else None
        return writer

    def last_run_since(self, blocks: int) -> str | None:
        """The run that last changed the state, if any has since the session was that long."""
        for record, key in reversed(self.records.key_of.items()):
            if record.stop <= blocks:  # A record exists only from its last block on.
                break
            if not key.startswith("v "):
                header = self.records.read(record)[0]
                if not header.get("inert"):
                    return str(header.get("run", ""))
        return None

    def is_answered(self, space: str, checkpoint_id: str | None, not_by: str) -> bool:
        """Whether another run has stored an answer to an interrupt of this checkpoint's step."""
        headers = (self.records.read(at)[0] for at in self._writes(space, checkpoint_id or ""))
        return any(
            header.get("run") != not_by and channel == "__resume__"
            for header in headers
            for channel, _ in header["writes"]
        )

    def has(self, space: str, checkpoint_id: str | None) -> bool:
        return checkpoint_id in self._ids.get(space, ())

    def has_had(self, space: str, checkpoint_id: str | None) -> bool:
        """Whether it was ever stored, even if it has been pruned since."""
        return self.has(space, checkpoint_id) or self.was_pruned(space, checkpoint_id)

    def was_pruned(self, space: str, checkpoint_id: str | None) -> bool:
        key = f"c {space} {checkpoint_id}"
        return not self.has(space, checkpoint_id) and self.records.was_erased(key)

    def checkpoints(self) -> list[tuple[str, str]]:
        """(id, space) of each, the newest first."""
        return sorted(
            ((id_, space) for space, ids in self._ids.items() for id_ in ids), reverse=True
        )

    def state_before(self, namespace: str, bound: str) -> str | None:
        """The checkpoint that a subgraph had when the top graph made its checkpoint `bound`."""
        space, found, next_one = digest(namespace), None, None
        for id_ in reversed(self._ids.get(space, {})):
            if self._precedes(space, id_, bound):
                found = id_
                break
            next_one = id_
        # A namespace with a task's id lasts for one call, so it has nothing from before the bound.
        parent = self._header(space, next_one)["parent"] if next_one else None
        if ":" not in namespace and self.was_pruned(space, parent):
            raise Pruned(
                f"the state that '{namespace}' had at checkpoint {bound} has been pruned: invoke "
                "the graph without a checkpoint_id to go on from its latest state"
            )
        return found

    def _precedes(self, space: str, checkpoint_id: str, bound: str) -> bool:
        """Runs take turns, but their clocks differ. One run has one clock, but stores in any order."""
        top = digest("")
        by_id = checkpoint_id < bound
        if not self.has(top, bound):
            # One that was never stored is the asking run's own, which follows all others.
            return by_id or not self.was_pruned(top, bound)
        by_place = self._checkpoint(space, checkpoint_id).start < self._checkpoint(top, bound).start
        if by_id == by_place:
            return by_id
        is_one_run = self._header(space, checkpoint_id).get("run") == self._header(top, bound).get(
            "run"
        )
        return by_id if is_one_run else by_place

    def put(
        self,
        serde: SerializerProtocol,
        namespace: str,
        parent: str | None,
        checkpoint: Checkpoint,
        metadata: CheckpointMetadata,
        new_versions: ChannelVersions,
        author: Author,
        original: Origin | None,
    ) -> None:
        """Stores it, and leaves `set_classes` to the caller. Only a copy has an `original`."""
        space = digest(namespace)
        values = checkpoint["channel_values"]
        # Only a run changes values while they are stored, so others can do without lost history.
        inherited = self._values_by_version(serde, space, parent) if author.is_in_a_run else {}
        deltas = self.from_ancestors(space, parent, checkpoint, metadata)
        untouched = checkpoint["channel_versions"].keys() - {*values, *new_versions, *deltas}
        unknown = self._carried_over(serde, space, parent, checkpoint, untouched)
        inline = {name: it for name, it in unknown.items() if not isinstance(it, range)}
        apart = {name: it for name, it in unknown.items() if isinstance(it, range)}
        for channel, value in values.items():
            version = checkpoint["channel_versions"].get(channel)
            key = f"v {space} {digest(channel, version)}"
            # LangGraph is at the next step by now, and may have changed the object in place. So a
            # value that is stored under this version is never serialised again.
            known = None
            if channel not in new_versions and version is not None:
                known = (
                    inherited.get((channel, version)) or self.records.by_key.get(key, [None])[-1]
                )
            if isinstance(known, range):
                if self.records.critical.issuperset(known):
                    apart[channel] = known
                    continue
                known = _value_at(self.records, known) if author.is_in_a_run else None
            kind, blob = known or serde.dumps_typed(value)
            if len(blob) <= _INLINE_BYTES or version is None:
                inline[channel] = (kind, blob)
            else:
                apart[channel] = self._add(key, kind, [blob])

        bare = {**checkpoint, "channel_values": {}}
        typed = [serde.dumps_typed(metadata), serde.dumps_typed(bare), *inline.values()]
        header: dict[str, Any] = {
            "namespace": namespace,
            "parent": parent,
            "writer": author.saver,
            "run": author.run,
            "types": [kind for kind, _ in typed],
            "inline": list(inline),
            "apart": {channel: [at.start, at.stop] for channel, at in apart.items()},
            "from_ancestors": deltas,
            "valueless": sorted(checkpoint["channel_versions"].keys() - {*inline, *apart}),
        }
        if original:
            header["origin"] = original
        if parent != self.head(space):  # It must be safe from the moment that it is the latest.
            self._promote(space, self._ancestors_needed(space, header))
        record = self._add(f"c {space} {checkpoint['id']}", header, [blob for _, blob in typed])
        self._headers[record] = header

    def from_ancestors(
        self, space: str, parent: str | None, checkpoint: Checkpoint, metadata: CheckpointMetadata
    ) -> list[str]:
        """The DeltaChannels that have no value in the checkpoint itself."""
        deltas = set(metadata.get("counters_since_delta_snapshot") or ())
        # The counters are only of this graph's channels, and another release of it may have more.
        if parent and self.has(space, parent):
            with suppress(Lost, LostForNow):  # Nothing can be rebuilt from it then.
                inherited = set(self._header(space, parent)["from_ancestors"])
                deltas |= inherited.intersection(checkpoint["channel_versions"])
        return sorted(deltas.difference(checkpoint["channel_values"]))

    def _carried_over(
        self,
        serde: SerializerProtocol,
        space: str,
        parent: str | None,
        checkpoint: Checkpoint,
        untouched: set[str],
    ) -> dict[str, _Typed | range]:
        """A graph passes on only the versions of another release's channels. These are the values."""
        carried: dict[str, _Typed | range] = {}
        if not (parent and self.has(space, parent)):
            return carried
        with suppress(
            Lost, LostForNow
        ):  # A read of such a channel then looks at the parent, and reports it.
            header = self._header(space, parent)
            if untouched.isdisjoint([*header["inline"], *header["apart"]]):
                return carried
            for (channel, version), value in self._values_by_version(serde, space, parent).items():
                if channel in untouched and version == checkpoint["channel_versions"][channel]:
                    if isinstance(value, range):
                        self._promote(space, {value})
                    carried[channel] = value
        return carried

    def _values_by_version(
        self, serde: SerializerProtocol, space: str, checkpoint_id: str | None
    ) -> dict[tuple[str, Any], _Typed | range]:
        """The bytes or the place of each of the checkpoint's values, by channel and version."""
        if not (checkpoint_id and self.has(space, checkpoint_id)):
            return {}
        header, blobs = self.records.read(self._checkpoint(space, checkpoint_id))
        _, bare, *small = zip(header["types"], blobs)
        versions = serde.loads_typed(bare)["channel_versions"]
        stored: dict[str, _Typed | range] = dict(zip(header["inline"], small))
        stored |= {channel: range(*place) for channel, place in header["apart"].items()}
        return {(channel, versions.get(channel)): value for channel, value in stored.items()}

    def put_writes(
        self,
        serde: SerializerProtocol,
        space: str,
        checkpoint_id: str,
        task: tuple[str, str],
        writes: Sequence[tuple[str, Any]],
        author: Author,
    ) -> range:
        """One record, so that a task is either complete or absent. `task` is its path and id."""
        typed = [(channel, *serde.dumps_typed(value)) for channel, value in writes]
        header = {
            "task": task,
            "writes": [(channel, kind) for channel, kind, _ in typed],
            "run": author.run,
            "run_id": author.run_id,
            "inert": only_asks(writes) or self._has_gone_past(author.run, space, checkpoint_id),
        }
        if self.was_pruned(space, checkpoint_id):
            header["late"] = True
        if author.run and not author.is_in_a_run and checkpoint_id == self.head(space):
            header["adds"] = True  # Without this, an older worker would miss the update.
        return self._add(f"w {space} {checkpoint_id}", header, [blob for _, _, blob in typed])

    def _has_gone_past(self, run: str, space: str, checkpoint_id: str) -> bool:
        """If so, the run's next checkpoint has these writes in it, and they change nothing."""
        head = self.head(space)
        if not (run and head and head != checkpoint_id and self.has_had(space, checkpoint_id)):
            return False
        return bool(self._header(space, head).get("run") == run)

    def lacks_ancestors(
        self, serde: SerializerProtocol, space: str, parent: str | None, channels: set[str]
    ) -> bool:
        """Whether a child of `parent` would rebuild these DeltaChannels from what was pruned."""
        child = None
        while channels and parent and self.has(space, parent):
            header, child = self._header(space, parent), parent
            channels = _still_missing(channels, header)
            parent = header["parent"]
        if not (channels and self.was_pruned(space, parent)):
            return False
        # A channel without a version had never been written, so nothing of it can be missing.
        return not child or not channels.isdisjoint(self._versions(serde, space, child))

    def _versions(self, serde: SerializerProtocol, space: str, checkpoint_id: str) -> Any:
        header, blobs = self.records.read(self._checkpoint(space, checkpoint_id))
        return serde.loads_typed((header["types"][1], blobs[1]))["channel_versions"]

    def stored(self, space: str, checkpoint_id: str) -> Stored:
        writes = list(self._writes(space, checkpoint_id))
        return Stored(self.records, self._checkpoint(space, checkpoint_id), writes)

    def keep_latest(self, on_erased: Callable[[], None]) -> None:
        """Erases all that the next step of no namespace needs."""
        needed = {record for space in self._ids for record in self._needed(space)}
        for space in self._critical.keys() - self._ids.keys():
            needed.update(self._written_ahead(space))
        self._erase(self.records.key_of.keys() - needed, on_erased)

    def writes_of(self, run_ids: set[str]) -> set[range]:
        """A run's first writes are on the checkpoint that it began at, which is another run's."""
        return {
            record
            for record, key in self.records.key_of.items()
            if key.startswith("w ") and str(self.records.read(record)[0].get("run_id")) in run_ids
        }

    def remove(
        self, doomed: Sequence[tuple[str, str]], writes: set[range], on_erased: Callable[[], None]
    ) -> None:
        """Erases checkpoints, given as (id, space), with their writes and their own values.

        It also erases `writes`, except those from which a checkpoint that stays is rebuilt.
        Those are marked, and go with the last such checkpoint, or they would be pending again.
        """
        kept = set(self.checkpoints()) - set(doomed)
        shared = {record for id_, space in kept for record in self._parts(space, id_)}
        writes = writes | self.records.doomed
        spared = writes & self._writes_built_on(kept)
        for space, ids in self._ids.items():
            if next_head := next((id_ for id_ in reversed(ids) if (id_, space) in kept), None):
                with suppress(Lost, LostForNow):  # A read will report it.
                    self._promote(space, self._needed_by(space, next_head))
        parts = {record for id_, space in doomed for record in self._parts(space, id_)}
        strays = self._stray_values() | self._stray_writes()
        self._erase((parts - shared) | (writes - spared) | strays, on_erased)
        self.records.doom(spared, on_erased)
        for space in self._ids:
            self.set_classes(space)

    def _writes_built_on(self, kept: set[tuple[str, str]]) -> set[range]:
        """Those from which one of these checkpoints rebuilds a DeltaChannel."""
        writes: set[range] = set()
        for id_, space in kept:
            header = self._header(space, id_)
            if header["from_ancestors"] and (header["parent"], space) in kept:
                child = Origin.of(self._checkpoint(space, id_), header)
                for record in self._writes(space, header["parent"]):
                    if child.builds_on(record, self.records.read(record)[0]):
                        writes.add(record)
        return writes

    def is_half_erased(self) -> bool:
        doomed = self.records.doomed
        if doomed and not doomed <= self._writes_built_on(set(self.checkpoints())):
            return True
        strays = self.records.stray_blocks()
        has_stray_blocks = strays and strays[0] < self.records.last_erased
        return bool(self._stray_values() or self._stray_writes() or has_stray_blocks)

    def _stray_writes(self) -> set[range]:
        """Those whose checkpoints were erased after they had been stored."""
        return {
            record
            for record, key in self.records.key_of.items()
            if key.startswith("w ")
            and self.was_pruned(*key.split(" ", 2)[1:])
            and not self.records.read(record)[0].get("late")
        }

    def _stray_values(self) -> set[range]:
        """Those whose checkpoints are erased. One that still awaits its checkpoint comes later."""
        values = {
            record
            for record, key in self.records.key_of.items()
            if key.startswith("v ") and record.start < self.records.last_erased
        }
        for id_, space in self.checkpoints() if values else ():
            values.difference_update(self._parts(space, id_))
        return values

    def _erase(self, records: set[range], on_erased: Callable[[], None]) -> None:
        """Checkpoints go first and newest first, so that all that are left at any point are whole."""
        if records:
            keys = self.records.key_of
            order = sorted(records, key=lambda at: (keys[at][0], -at.start))
            self.records.erase(order, on_erased)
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

    def _ancestors_needed(self, space: str, header: Any) -> set[range]:
        """A DeltaChannel is rebuilt from the ancestors, back to one that has its whole value."""
        needed: set[range] = set()
        missing = set(header["from_ancestors"])
        while missing and self.has(space, parent := header["parent"]):
            header = self._header(space, parent)
            needed.update(self._parts(space, parent))
            missing = _still_missing(missing, header)
        return needed

    def _needed_by(self, space: str, checkpoint_id: str) -> set[range]:
        ancestors = self._ancestors_needed(space, self._header(space, checkpoint_id))
        return ancestors.union(self._parts(space, checkpoint_id))

    def _needed(self, space: str) -> set[range]:
        """What the namespace's next step reads."""
        return self._needed_by(space, self.head(space) or "").union(self._written_ahead(space))

    def _written_ahead(self, space: str) -> Iterator[range]:
        """A task's writes can get here before the checkpoint that they build on."""
        for record in self._critical.get(space, ()):
            kind, _, base = self.records.key_of[record].split(" ", 2)
            if (
                kind == "w"
                and not self.has_had(space, base)
                and self._may_come(space, base, record)
            ):
                yield record

    def _may_come(self, space: str, checkpoint_id: str, writes: range) -> bool:
        """It cannot once another run has stored a checkpoint, since that fences the writes' run."""
        later = [
            (where, head)
            for where in {space, digest("")}
            if (head := self.head(where)) and self._checkpoint(where, head).start > writes.start
        ]
        if not later:
            return True
        if run := self.records.read(writes)[0].get("run"):
            return all(self._header(where, head).get("run") == run for where, head in later)
        return checkpoint_id > (self.head(space) or "")  # Direct calls have only their clocks.

    def _promote(self, space: str, records: set[range]) -> None:
        self._critical.setdefault(space, set()).update(records)
        for record in records:
            self.records.promote(record)

    def set_classes(self, space: str) -> None:
        with suppress(
            Lost, LostForNow
        ):  # The checkpoint is stored, and a read will report what is lost.
            needed = self._needed(space)
            self._promote(space, needed)
            critical = self._critical[space]
            for record in critical - needed:
                self.records.demote(record)
                critical.remove(record)
                self._headers.pop(record, None)
