"""Reads the clients' histories for the times of their calls. The checker tests their
correctness."""

import collections
from dataclasses import dataclass, field

from lab.rundir import read_lines

NEVER = float("inf")


@dataclass(slots=True)
class Call:
    kind: str
    session: str
    keys: dict
    begun_ns: int
    due_ns: int
    ended_ns: float = NEVER
    answer: dict = field(default_factory=dict)
    blocks: list = field(default_factory=list)  # The lines of a stream.

    @property
    def error(self) -> str | None:
        return "unfinished" if self.ended_ns == NEVER else self.answer.get("error")

    @property
    def is_loss(self) -> bool:
        return self.error in ("lost", "lost_for_now")

    @property
    def is_load(self) -> bool:
        return self.keys.get("for") == "load"

    def lost_blocks(self) -> int:
        return sum("error" in line for line in self.blocks)


@dataclass
class History:
    process: str
    host: str | None = None
    calls: list[Call] = field(default_factory=list)
    counters: collections.Counter = field(default_factory=collections.Counter)  # Since time 0.

    @property
    def is_read_back(self) -> bool:
        return self.process.startswith("final-")


def read_histories(run_dir) -> list[History]:
    return [_read(path) for path in sorted(run_dir.history.glob("*.jsonl"))]


def _read(path):
    history, by_id = History(path.stem), {}
    offset_ns, first_counters, last_counters = 0, None, {}
    for line in read_lines(path):
        offset_ns = line.get("offset_ns", offset_ns)
        line["t"] = time_ns = line.get("t", 0) + offset_ns
        if "call" in line:
            session = line.get("session") or by_id[line["handle"]].session
            due_ns = line["due"] + offset_ns if "due" in line else time_ns
            by_id[line["id"]] = Call(line["call"], session, line, time_ns, due_ns)
        elif "id" in line:
            by_id[line["id"]].ended_ns, by_id[line["id"]].answer = time_ns, line
        elif "of" in line:
            by_id[line["of"]].blocks.append(line)
        elif "counters" in line:
            last_counters = line["counters"]
            first_counters = last_counters if first_counters is None else first_counters
        elif "host" in line:
            history.host = line["host"]
    history.calls = [call for call in by_id.values() if call.kind != "close"]  # It has no answer.
    history.counters.update(last_counters)
    history.counters.subtract(first_counters or {})
    return history


def surviving_sessions(run_dir) -> list[str]:
    """Those that surely exist: a handle was had on them, and nobody tried to delete them."""
    calls = [call for history in read_histories(run_dir) for call in history.calls]
    had = {call.session for call in calls if call.kind in ("create", "resume") and not call.error}
    return sorted(had - {call.session for call in calls if call.kind == "delete"})


def live_bytes_at(histories, times_ns) -> list[int]:
    """The logical bytes acknowledged, and not yet replaced or dropped, at each sorted time."""
    changing = ("append", "write", "truncate", "delete")
    changes = [c for h in histories for c in h.calls if c.kind in changing and not c.error]
    changes.sort(key=lambda call: call.ended_ns)
    waiting, sessions = collections.deque(changes), collections.defaultdict(dict)
    live, results = 0, []
    for time_ns in times_ns:
        while waiting and waiting[0].ended_ns <= time_ns:
            call = waiting.popleft()
            sizes = sessions[call.session]
            if call.kind in ("append", "write"):
                index = call.keys.get("index", call.answer.get("index"))
                live += call.keys["bytes"] - sizes.get(index, 0)
                sizes[index] = call.keys["bytes"]
            else:
                kept = call.keys.get("blocks", 0)
                live -= sum(sizes.pop(index) for index in list(sizes) if index >= kept)
        results.append(live)
    return results
