"""Runs on real machines, with no coordinator: each works out the whole plan and plays its own part.

Nothing can be observed ahead, so `busiest` and `metadata_leader` fall back on the seed.
"""

import json
import subprocess
import time
from dataclasses import dataclass, field

from . import orders
from .errors import LabError
from .layout import Host
from .processes import wait_until
from .targets import Observed
from .units import NS_PER_S

_DRAIN_S = 120


@dataclass
class Part:
    """One client process."""

    name: str
    writer: int
    host: Host
    begins_s: float | None  # None for the one that preloads.
    first_order: object  # A function of the seed addresses.
    buffer_bytes: int
    later_orders: list = field(default_factory=list)


class Plan:
    def __init__(self, scenario, start_unix_s):
        if not scenario.seed_was_given:
            raise LabError("every machine must draw the same plan: give them one --seed")
        self.scenario = scenario
        self.start_ns = round(start_unix_s * NS_PER_S)
        self.steps = scenario.timetable().forecast(Observed())
        self.parts, self._moves = [], []
        owners = {}
        for host in scenario.layout.hosts:
            if plans := [plan for plan in scenario.sessions if plan.first_host == host]:
                owners |= dict.fromkeys((plan.name for plan in plans), self._preloader(host, plans))
        for step in self.steps:
            for move in step.moves:
                owners[move.session].later_orders.append(orders.depose(move) | {"at_s": step.at_s})
                owners[move.session] = heir = self._heir(move, step.at_s)
                self._moves.append(move.record(heir.name) | {"t": self._ns(step.at_s)})

    def write(self, run_dir) -> list[dict]:
        """Notes the run as planned, and gives the faults for someone else to inflict."""
        run_dir.note("run", **self.scenario.facts(), start_ns=self.start_ns)
        for move in self._moves:
            run_dir.note("moves", **move)
        listed = []
        for step in self.steps:
            for key, faults in (("undone", step.undone), ("fault", step.begun)):
                for fault in faults:
                    line = {key: fault.kind, "members": fault.members}
                    names = [host.name for host in fault.node_hosts]
                    run_dir.note("faults", t=self._ns(step.at_s), nodes=names, **line)
                    listed.append(
                        {"at_s": step.at_s, "hosts": [h.index for h in fault.hosts]} | line
                    )
        return listed

    def _preloader(self, host, plans):
        buffer_bytes = sum(map(orders.load_buffer_bytes, plans))
        return self._add("host", host, None, lambda s: orders.preload(plans, host, s), buffer_bytes)

    def _heir(self, move, at_s):
        plan = self.scenario.by_name[move.session]

        def order(seeds):
            return orders.resume(plan, move, seeds) | {"at_s": at_s}

        return self._add(
            "resume", move.host, at_s, order, orders.resume_buffer_bytes(plan, move, at_s)
        )

    def _add(self, role, *details):
        writer = len(self.parts)
        self.parts.append(Part(f"{role}-{writer}", writer, *details))
        return self.parts[-1]

    def _ns(self, time_s):
        return self.start_ns + round(time_s * NS_PER_S)


def follow(plan, host_index, load_program, addresses, skew_s, run_dir):
    """Parts that should have begun already are left out, so a rebooted machine can run it again."""
    for folder in (run_dir.history, run_dir.logs):
        folder.mkdir(parents=True, exist_ok=True)
    offset_ns = time.time_ns() - time.monotonic_ns()
    clock = {"clock": f"host-{host_index}", "offset_ns": offset_ns, "skew_ns": round(skew_s * 1e9)}
    now_s = (time.time_ns() - plan.start_ns) / NS_PER_S
    duration_s = plan.scenario.workload.duration_s
    start = orders.start(plan.start_ns - offset_ns, duration_s)
    running = []
    try:
        for part in plan.parts:
            if part.host.index == host_index and now_s < (part.begins_s or 0):
                first = part.first_order(orders.seeds_for(addresses, plan.scenario.seed, part.name))
                opening = [first, start] if part.begins_s is None else [start, first]
                running.append(_launch(part, opening, clock, load_program, run_dir))
        limit_s = duration_s - now_s + _DRAIN_S
        wait_until(lambda: all(popen.poll() is not None for popen in running), limit_s)
    finally:
        failed = [popen for popen in running if popen.poll()]
        for popen in running:
            popen.kill()
            popen.wait()
    if failed:
        raise LabError(f"{len(failed)} load generators failed: see {run_dir.logs}")


def _launch(part, opening, clock, load_program, run_dir):
    history = run_dir.history / f"{part.name}.jsonl"
    history.write_text(json.dumps(clock) + "\n")
    script = run_dir.logs / f"{part.name}.orders"
    script.write_text("".join(json.dumps(order) + "\n" for order in opening + part.later_orders))
    flags = ["--history", history, "--writer", part.writer, "--buffer-bytes", part.buffer_bytes]
    with open(script) as stdin, open(run_dir.logs / f"{part.name}.log", "w") as log:
        command = list(map(str, [load_program, *flags]))
        return subprocess.Popen(command, stdin=stdin, stdout=log, stderr=log)
