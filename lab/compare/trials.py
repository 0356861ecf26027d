"""Plays a workload against a peer, doing what the lab does to shardkeep.

A peer is a class with COPIES, MODES (its ways to read), and these methods: start(), seeds(),
start_worker(name), servers_on(host), and memory_bytes().
"""

import signal
import statistics
import time

from lab.backends.commands import seeds_for
from lab.errors import LabError
from lab.scenario.targets import Observed
from lab.scenario.units import NS_PER_S, GiB
from lab.scenario.workload import FLAT_OUT

from .worker import Worker, answers

_CALM_S = 1


def kind_of(scenario) -> str:
    """'resume', 'write' or 'read'. Refuses what the peers' clients would not play faithfully."""
    workload = scenario.workload
    group = workload.groups[0]
    rates = (group.append_rate, group.read_rate)
    events = [(event.do, event.at_s) for event in workload.events]
    plain = len(workload.groups) == 1 and group.size and group.block[0] == group.block[1]
    if plain and not workload.cluster.link and not workload.cluster.rack_uplink:
        if events and events == [(do, events[0][1]) for do in ("pause", "resume")]:
            if rates == (0, 0) and group.critical.share == 1:
                return "resume"
        elif not events and rates == (FLAT_OUT, 0) and group.overwrite == group.burst == 1:
            return "write"
        elif not events and rates == (0, FLAT_OUT):
            return "read"
    raise LabError(f"{workload.name} has a shape that the peers' clients cannot play")


class Trial:
    def __init__(self, scenario, testbed, peer):
        self._scenario, self._testbed, self._peer = scenario, testbed, peer
        self._group = scenario.workload.groups[0]
        self._writers = 0
        peer.start()
        self._owners = self._start_workers("owner")
        for owner in self._owners:
            owner.send(do="preload")
        self._contents = [answer["contents"] for answer in answers(self._owners)]

    def flat_out(self, kind, mode) -> dict:
        duration_s = self._scenario.workload.duration_s
        time.sleep(_CALM_S)
        cpu_before_s = self._testbed.cpu_s()
        end_ns = time.monotonic_ns() + int(duration_s * NS_PER_S)
        for owner, contents in zip(self._owners, self._contents):
            owner.send(do=kind, mode=mode, contents=contents, skew=self._group.skew, end_ns=end_ns)
        moved_GiB = sum(answer["bytes"] for answer in answers(self._owners, duration_s)) / GiB
        cpu_s = self._testbed.cpu_s() - cpu_before_s
        live_bytes = sum(map(len, self._contents)) * self._group.block[0]
        return {
            "GiB_per_s": moved_GiB / duration_s,
            "cpu_s_per_GiB": cpu_s / moved_GiB,
            "memory_ratio": self._peer.memory_bytes() / live_bytes,
        }

    def storm(self, mode) -> dict:
        """Freezes the very racks that the lab draws from this seed. The peer is of no use after."""
        step, thaw = self._scenario.timetable().forecast(Observed())
        hosts = step.begun[0].node_hosts
        frozen = [server for host in hosts for server in self._peer.servers_on(host)]
        new_owners = self._start_workers("heir")
        for new_owner, contents in zip(new_owners, self._contents):
            new_owner.send(do="resume", mode=mode, contents=contents)
        answers(new_owners)
        time.sleep(step.at_s)

        for server in frozen:
            server.signal(signal.SIGSTOP)
        due_ns = time.monotonic_ns()
        for new_owner in new_owners:
            new_owner.send()
        thaw_s = due_ns / NS_PER_S + thaw.at_s - step.at_s
        if not all(new_owner.has_answered(thaw_s) for new_owner in new_owners):
            for server in frozen:
                server.signal(signal.SIGCONT)
        return _storm_figures(answers(new_owners), due_ns)

    def _start_workers(self, role):
        scenario, block_bytes = self._scenario, self._group.block[0]
        workers = []
        for plan in scenario.sessions:
            name = f"{role}-{plan.name}"
            workers.append(Worker(self._peer.start_worker(name)))
            self._writers += 1
            workers[-1].send(
                name=plan.name,
                blocks=-(-plan.preload_bytes // block_bytes),
                block_bytes=block_bytes,
                copies=self._peer.COPIES,
                seed=plan.seed,
                writer=self._writers,
                seeds=seeds_for(self._peer.seeds(), scenario.seed, name),
            )
        answers(workers)
        return workers


def _storm_figures(resumes, due_ns):
    read_ms = [(resume["read_ns"] - due_ns) / 1e6 for resume in resumes]
    ready_ms = [(max(resume["read_ns"], resume["written_ns"]) - due_ns) / 1e6 for resume in resumes]
    return {
        "slowest_ms": max(ready_ms),
        "median_ms": statistics.median(ready_ms),
        "slowest_read_ms": max(read_ms),
        "fewest_copies": min(resume["copies"] for resume in resumes),
    }
