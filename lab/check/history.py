"""Reads the files of docs/testing/history.md into calls, grouped by session name."""

import json
import math
from collections import defaultdict
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path

NEVER = math.inf
OPENERS = ("create", "resume", "open")
WRITES = ("append", "write", "truncate", "demote")
KINDS = (*OPENERS, *WRITES, "delete", "read", "refresh", "stream", "close")


class BadHistory(Exception):
    """The record itself is malformed, so nothing can be said about the system."""


@dataclass(frozen=True)
class Violation:
    promise: str
    session: str
    message: str


@dataclass(eq=False, slots=True)
class Source:
    """One file, and so one process."""

    name: str
    clock: str = ""
    offset_ns: int = 0
    skew_ns: int = 0
    host: str = ""


@dataclass(eq=False, slots=True)
class Call:
    source: Source
    id: int
    kind: str
    session: str
    start: int
    end: float = NEVER
    error: str = ""
    handle: "Call | None" = None
    index: int | None = None
    content: int | None = None
    blocks: int | None = None
    options: dict | None = None  # The call's own line, except for reads.
    items: "list[Call] | None" = None  # What a stream handed out, each as a read.

    @property
    def ok(self) -> bool:
        return self.end != NEVER and not self.error

    @property
    def is_loss(self) -> bool:
        return self.error in ("lost", "lost_for_now")

    @property
    def in_doubt(self) -> bool:
        """Only for a write does `unavailable` promise that nothing happened."""
        if self.end == NEVER or self.error == "in_doubt":
            return True
        return self.error == "unavailable" and self.kind not in WRITES

    def __str__(self) -> str:
        block = "" if self.index is None else f" of block {self.index}"
        return f"{self.kind}{block} ({self.source.name}, id {self.id})"


def skew_between(a: Source, b: Source) -> int:
    return 0 if a.clock == b.clock else a.skew_ns + b.skew_ns


def before(a: Call, b: Call) -> bool:
    """Whether `a` was answered before `b` was called, whatever the skew."""
    return a.end + skew_between(a.source, b.source) < b.start


def between(first: Call, call: Call, last: Call) -> bool:
    """Whether `call` can have taken effect after `first` did and before `last` did."""
    return not before(last, call) and (call.in_doubt or not before(call, first))


class Lines:
    """A file of JSON lines that may still be growing. Each iteration goes on after the last."""

    def __init__(self, path: Path):
        self._path = path
        self._offset = 0

    def __iter__(self) -> Iterator[dict]:
        if not self._path.exists():
            return
        with self._path.open("rb") as file:
            file.seek(self._offset)
            for line in file:
                if not line.endswith(b"\n") or b"\0" in line:
                    return
                try:
                    parsed = json.loads(line.decode())
                except ValueError as error:
                    raise BadHistory(f"{self._path}, byte {self._offset}: {error}") from None
                self._offset += len(line)
                yield parsed


class Recording:
    """Pairs the calls of one file with their answers."""

    def __init__(self, path: Path):
        self._lines = Lines(path)
        self._source = Source(path.name)
        self._waiting: dict[int, Call] = {}
        self._handles: dict[int, Call] = {}

    def new_calls(self) -> Iterator[Call]:
        """Yields each call when it is made. Its answer is filled in when that line is reached."""
        for line in self._lines:
            try:
                yield from self._take(line)
            except (KeyError, TypeError, AttributeError) as error:
                raise BadHistory(
                    f"{self._source.name}: {line} lacks, or refers to an unknown, {error}"
                ) from None

    def _take(self, line: dict) -> list[Call]:
        if "call" in line:
            return [self._call(line)]
        if "of" in line:
            return [self._item(self._waiting[line["of"]], line)]
        if "id" in line:
            return self._answer(self._waiting.pop(line["id"]), line)
        for key in ("clock", "offset_ns", "skew_ns", "host"):
            if key in line:
                setattr(self._source, key, line[key])
        return []

    def _call(self, line: dict) -> Call:
        kind = line["call"]
        if kind not in KINDS:
            raise KeyError(kind)
        handle = None if kind in OPENERS or kind == "delete" else self._handles[line["handle"]]
        session = handle.session if handle else line["session"]
        call = Call(self._source, line["id"], kind, session, line["t"] + self._source.offset_ns)
        call.handle = handle
        call.index = line["index"] if kind in ("read", "write", "demote") else None
        call.content = line["content"] if kind in ("append", "write") else None
        call.blocks = line["blocks"] if kind == "truncate" else None
        call.options = None if kind == "read" else line
        call.items = [] if kind == "stream" else None
        if kind != "close":
            self._waiting[call.id] = call
        return call

    def _item(self, stream: Call, line: dict) -> Call:
        read = Call(self._source, stream.id, "read", stream.session, stream.start)
        read.end = line["t"] + self._source.offset_ns
        read.handle, read.index, read.error = stream.handle, line["index"], line.get("error", "")
        read.content = None if read.error else line["content"]
        stream.items.append(read)
        return read

    def _answer(self, call: Call, line: dict) -> list[Call]:
        call.end = line["t"] + self._source.offset_ns
        call.error = line.get("error", "")
        if call.error:
            lost = line.get("lost_blocks", []) if call.kind == "stream" else []
            return [self._item(call, {**line, "index": index}) for index in lost]
        if call.kind in OPENERS:
            self._handles[call.id] = call
        if call.kind in ("resume", "open", "refresh"):
            call.blocks = line.get("blocks")
        elif call.kind == "append":
            call.index = line["index"]
        elif call.kind == "read":
            call.content = line["content"]
        return []


def load(run: Path) -> dict[str, list[Call]]:
    """The calls of each session name. Those of one handle are in the order of their calls."""
    paths = sorted((run / "history").glob("*.jsonl"))
    if not paths:
        raise BadHistory(f"no history/*.jsonl in {run}")
    sessions = defaultdict(list)
    for path in paths:
        for call in Recording(path).new_calls():
            sessions[call.session].append(call)
    return sessions
