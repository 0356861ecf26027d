"""Turns a workload's events into steps: which faults begin and end, and which sessions move where.

It does no IO, and depends only on the seed and on what it is told to have been observed.
"""

import copy
from dataclasses import dataclass

from lab.errors import LabError

from .layout import Host, rng_for, shuffled
from .targets import Fault, Observed, draw_fault


@dataclass(frozen=True)
class Move:
    session: str
    source: Host
    host: Host
    wave_s: float  # When the resume event, or the fault, that it is part of began.
    by_event: bool = False
    read_all: bool = False
    zombie: bool = False
    follow_s: float = 0  # For so long before, the new owner keeps the critical blocks.

    def record(self, process) -> dict:
        """For moves.jsonl."""
        hosts = {"source": self.source.name, "host": self.host.name}
        return vars(self) | hosts | {"process": process}


@dataclass(frozen=True)
class Step:
    at_s: float
    undone: list[Fault]
    begun: list[Fault]
    moves: list[Move]

    def describe(self) -> list[str]:
        lines = [f"{fault.describe()} undone" for fault in self.undone]
        lines += [fault.describe() for fault in self.begun]
        if starting := [move for move in self.moves if move.wave_s == self.at_s]:
            lines.append(f"{len(starting)} resuming")
        return [f"at {self.at_s:g} s: {line}" for line in lines]


def _instant(time_s):
    return round(time_s, 6)  # So that times that are equal on paper are equal here.


class Timetable:
    def __init__(self, workload, layout, sessions, seed):
        self._workload, self._layout, self._sessions, self._seed = workload, layout, sessions, seed
        occurrences = (
            (_instant(event.at_s + turn * (event.every_s or 0)), number)
            for number, event in enumerate(workload.events)
            for turn in range(event.times)
        )
        self._due = sorted(entry for entry in occurrences if entry[0] < workload.duration_s)
        self._active = []  # (when it is undone, or None; the fault)
        self._drawn = {}  # By the event's number, for its repetitions.
        self._previous = None
        self._waiting = {}  # Session -> (when, its event's time, its event), in a spread resume.
        self._homes = {session.name: session.first_host for session in sessions}
        self._deck = shuffled(layout.hosts, rng_for(seed, "deck"))

    def next_time_s(self) -> float | None:
        times = [time for time, _ in self._due[:1] + self._active if time is not None]
        times += [time for time, _, _ in self._waiting.values()]
        return min(times, default=None)

    def advance(self, observed: Observed) -> Step:
        now = self.next_time_s()
        undone = [fault for until, fault in self._active if until == now]
        self._active = [entry for entry in self._active if entry[0] != now]
        events = {number: self._workload.events[number] for at, number in self._due if at == now}
        del self._due[: len(events)]
        begun = []
        for number, event in events.items():
            if event.do == "resume":
                self._queue_moves(event, now)
                continue
            later = (other for n, other in events.items() if n > number and n not in self._drawn)
            spare_leader = event.pick != "metadata_leader" and any(
                other.pick == "metadata_leader" for other in later
            )
            begun.append(self._begin(number, event, now, observed, spare_leader))
        return Step(now, undone, begun, self._moves(now, begun))

    def forecast(self, observed: Observed, until_s=float("inf")) -> list[Step]:
        """The coming steps, if what is observed stays so."""
        twin = copy.copy(self)
        for name, value in vars(self).items():
            setattr(twin, name, copy.copy(value) if isinstance(value, list | dict) else value)
        steps = []
        while (time_s := twin.next_time_s()) is not None and time_s <= until_s:
            steps.append(twin.advance(observed))
        return steps

    def healthy_hosts(self) -> list[Host]:
        unhealthy = {host for _, fault in self._active for host in fault.hosts}
        return [host for host in self._layout.hosts if host not in unhealthy]

    def _begin(self, number, event, now, observed, spare_leader):
        if number not in self._drawn:
            active = [fault for _, fault in self._active]
            draw = rng_for(self._seed, "event", number)
            self._drawn[number] = draw_fault(
                event, self._layout, draw, observed, active, self._previous, spare_leader
            )
        fault = self._drawn[number]
        if fault.hosts:
            self._previous = fault
        if event.do != "corrupt":
            until = event.for_s and min(_instant(now + event.for_s), self._workload.duration_s)
            self._active.append((until, fault))
        return fault

    def _queue_moves(self, event, now):
        names = [session.name for session in self._sessions if session.group.name == event.group]
        over_s = min(event.over_s, self._workload.duration_s - now)
        for i, name in enumerate(shuffled(names, rng_for(self._seed, "resume", event.group, now))):
            self._waiting[name] = (_instant(now + over_s * i / len(names)), now, event)

    def _moves(self, now, begun):
        stranded = {h for fault in begun if fault.kind in ("power_off", "cut") for h in fault.hosts}
        leaving = [name for name, (time, _, _) in self._waiting.items() if time == now]
        leaving += [name for name, host in self._homes.items() if host in stranded]
        healthy = set(self.healthy_hosts())
        returns_at = min((until for until, _ in self._active if until), default=None)
        if not healthy and returns_at and returns_at < self._workload.duration_s:
            for name in leaving:
                _, _, event = self._waiting.get(name, (now, now, None))
                self._waiting[name] = (returns_at, returns_at, event)
            return []
        moves = []
        for name in dict.fromkeys(leaving):
            source = self._homes[name]
            self._homes[name] = host = self._assign_host(healthy - {source}, now)
            _, wave_s, event = self._waiting.pop(name, (now, now, None))
            # Nobody can reach the processes on a host that is cut off, to stop them.
            zombie = bool(event and event.zombie) or any(
                fault.kind == "cut" and source in fault.hosts for fault in begun
            )
            read_all = bool(event and event.read == "all")
            follow_s = event.follow_s if event else 0
            moves.append(Move(name, source, host, wave_s, bool(event), read_all, zombie, follow_s))
        return moves

    def _assign_host(self, allowed, now):
        host = next((host for host in self._deck if host in allowed), None)
        if not host:
            raise LabError(f"at {now:g}s a session must resume, but no other host is healthy")
        self._deck.remove(host)
        self._deck.append(host)
        return host
