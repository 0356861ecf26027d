"""Runs a workload in virtual time, by playing its timetable on the fleet simulator.

It leaves the same records as a real run, so that the same code makes the report.
"""

import argparse
import collections
import json
import math
import resource
import sys
import time
import tomllib

from lab.errors import LabError
from lab.scenario.plan import mean_block_bytes
from lab.scenario.targets import Observed
from lab.scenario.units import NS_PER_S, GiB, MiB, rate, seconds

from .faults import SimulatedFaults
from .process import Simulator

_SAMPLE_GAP_S = 0.25
_PROGRESS_GAP_S = 5
_DRAIN_S = 120
_SESSIONS_PER_COMMAND = 10_000
_REPAIR_LIMIT_S = 900
_FRAGMENT_CHECK_PERIOD_S = 4
_MOST_TIMED_CALLS = 600_000  # The report holds them all in memory. Beyond this, it gets a sample.


def simulate_workload(scenario, program, run_dir, options, threads, costs):
    scenario.timetable().forecast(Observed())  # An impossible event fails now.
    with Simulator(program) as simulator:
        _Simulation(scenario, simulator, run_dir, options, costs).run(threads)
    peak_bytes = resource.getrusage(resource.RUSAGE_CHILDREN).ru_maxrss * 1024
    run_dir.note("run", simulated=run_dir.facts()["simulated"] | {"peak_GiB": peak_bytes / GiB})


def read_costs(path) -> dict:
    """The keys are the fields of `Costs` in lab/fleet/costs.h. Times become seconds."""
    try:
        costs = tomllib.loads(path.read_text())
    except (OSError, tomllib.TOMLDecodeError) as error:
        raise LabError(f"cannot read the costs in {path}: {error}") from error
    return {key: seconds(cost) if isinstance(cost, str) else cost for key, cost in costs.items()}


def _repair_settings(commands):
    """Simulated nodes have no command line, so `shardkeep repair` is read here."""
    parser = argparse.ArgumentParser(prog="--before=repair")
    parser.add_argument("--pause", action="store_true")
    parser.add_argument("--cap", type=lambda size: round(rate(size + "/s")), default=0)
    for switch in ("--pacing", "--grace"):
        parser.add_argument(switch, choices=("on", "off"), default="on")
    if any(words[:1] != ["repair"] for words in commands):
        raise LabError("the only command that simulated nodes take is `repair`")
    return vars(parser.parse_args([word for words in commands for word in words[1:]]))


def _calls_per_sample(scenario):
    duration_s = scenario.workload.duration_s
    calls_per_s = sum(
        (plan.paced_read_rate() + plan.paced_append_rate(duration_s))
        / mean_block_bytes(plan.group.block)
        for plan in scenario.sessions
    )
    return max(1, math.ceil(calls_per_s * duration_s / _MOST_TIMED_CALLS))


class _Simulation:
    def __init__(self, scenario, simulator, run_dir, options, costs):
        self._costs = costs
        self._scenario, self._run_dir, self._options = scenario, run_dir, options
        self._execute = simulator.execute
        self._faults = SimulatedFaults(scenario, simulator, run_dir)
        self._timetable = scenario.timetable()
        self._began_s = time.monotonic()
        self._now_s = self._repair_seen_s = self._repair_bytes = self._moves = 0
        self._first = self._sample = None
        self._etcd_rates = []

    def run(self, threads):
        calls_per_sample = _calls_per_sample(self._scenario)
        self._prepare(threads, calls_per_sample)
        self._play()
        self._finish(self._finish_timed_part())
        facts = {
            "calls_per_sample": calls_per_sample,
            "etcd_transactions_per_s_peak": max(self._etcd_rates, default=0),
            "threads": threads,
            "took_s": time.monotonic() - self._began_s,
        }
        self._run_dir.note("run", simulated=self._run_dir.facts()["simulated"] | facts)

    def _prepare(self, threads, calls_per_sample):
        scenario, cluster = self._scenario, self._scenario.workload.cluster
        if cluster.node_disk:
            raise LabError("simulated nodes have no disks: leave out --sim or cluster.node_disk")
        self._execute(
            "set_up",
            seed=scenario.seed,
            threads=threads,
            costs=self._costs,
            repair=_repair_settings(self._options.commands_before),
            calls_per_sample=calls_per_sample,
            racks=cluster.racks,
            node_memory=cluster.node_memory,
            link=cluster.link or 0,
            rack_uplink=cluster.rack_uplink or 0,
            queue_s=cluster.queue_s,
            priorities=cluster.priorities,
            zone_round_trip_s=cluster.zone_round_trip_s,
            hosts=[
                {"name": h.name, "rack": h.rack, "zone": "" if h.zone is None else f"zone{h.zone}"}
                for h in scenario.layout.hosts
            ],
            member_hosts=[host.index for host in scenario.layout.member_hosts],
        )
        self._progress(f"starting {len(scenario.layout.hosts)} simulated nodes")
        self._execute("start_nodes")
        mebibytes = sum(plan.preload_bytes for plan in scenario.sessions) >> 20
        self._progress(f"preloading {len(scenario.sessions)} sessions, {mebibytes} MiB")
        for first in range(0, len(scenario.sessions), _SESSIONS_PER_COMMAND):
            some = scenario.sessions[first : first + _SESSIONS_PER_COMMAND]
            plans = [plan.as_json() | {"host": plan.first_host.index} for plan in some]
            self._execute("add_sessions", sessions=plans)
        self._execute("preload")

    def _play(self):
        workload, hosts = self._scenario.workload, self._scenario.layout.hosts
        rolls_back = any(event.do == "rollback" for event in workload.events)
        copies = [host.index for host in hosts if rolls_back]
        started = self._execute("start", duration_s=workload.duration_s, copies=copies)
        self._run_dir.note("run", **started)
        self._progress(f"the timed part begins: {workload.duration_s:g} s")
        self._first = self._advance(0)
        before = self._execute("footprints")["hosts"]
        while (at_s := self._timetable.next_time_s()) is not None:
            self._pass_time(at_s)
            fragment_bytes = {h.name: n for h, n in zip(hosts, self._sample["fragment_bytes"])}
            observed = Observed(self._sample["leader"], fragment_bytes)
            self._take_step(self._timetable.advance(observed))
        self._pass_time(workload.duration_s)
        self._note_footprints(before, self._execute("footprints")["hosts"])

    def _take_step(self, step):
        now_ns = self._sample["t"]
        self._faults.apply(step, now_ns)
        moves = []
        for move in step.moves:
            self._moves += 1
            record = move.record(f"resume-{self._moves}")
            self._run_dir.note("moves", t=now_ns, **record)
            moves.append(record | {"host": move.host.index})
        self._execute("move", moves=moves)
        for line in step.describe():
            self._progress(line if len(line) < 100 else f"{line[:96]} ...")

    def _note_footprints(self, before, after):
        duration_s, hosts = self._scenario.workload.duration_s, self._scenario.layout.hosts
        used = [
            {key: (new[key] - old.get(key, 0)) / duration_s for key in new if "." in key}
            for old, new in zip(before, after)
        ]
        up = [host.index for host in hosts if not self._faults.has_failed(host)]
        for i in up:
            self._run_dir.note(
                "footprints",
                connections=after[i]["connections"],
                overhead_MiB=after[i]["index_bytes"] / MiB,
                fragment_MiB=self._sample["fragment_bytes"][i] / MiB,
                messages_per_s=used[i]["node.net.messages_sent"],
                cores=used[i]["node.cpu.microseconds"] / 1e6,
            )
        preloaded = self._first["fragment_bytes"]
        simulated = {
            "fullest_over_mean_at_start": max(preloaded) * len(hosts) / max(1, sum(preloaded)),
            "client_connections_max": max(host["client_connections"] for host in after),
        }
        for kind in ("reads", "writes"):
            simulated[f"etcd_{kind}_per_s"] = self._counted(f"etcd.{kind}") / duration_s
        alarms = [f"{h.name}: {alarm}" for h in hosts for alarm in after[h.index]["alarms"]]
        cores = sum(rate for host in used for key, rate in host.items() if ".cpu." in key) / 1e6
        self._run_dir.note("run", simulated=simulated, alarms=alarms, cpu_s=cores * duration_s)

    def _finish_timed_part(self):
        """Gives what the last audit found."""
        limit_s = self._now_s + _DRAIN_S
        while not self._sample["idle"] and self._now_s < limit_s:
            self._pass_time(self._now_s + _SAMPLE_GAP_S)
        began_s = self._now_s
        while True:
            findings = self._execute("check_fragments")
            degraded = sum(found.get("degraded", 0) for found in findings.values())
            quiet_s = self._now_s - self._repair_seen_s
            stalled = min(quiet_s, self._now_s - began_s) > self._options.repair_timeout_s
            is_over = stalled if degraded else quiet_s > 1
            if is_over or self._options.quick or self._now_s - began_s > _REPAIR_LIMIT_S:
                return findings
            self._progress(f"awaiting repair: {degraded} blocks are degraded")
            self._pass_time(self._now_s + _FRAGMENT_CHECK_PERIOD_S)

    def _finish(self, findings):
        answer = self._execute("finish", histories=str(self._run_dir.history))
        within = collections.defaultdict(set)
        for session, index in answer["told_lost_within_tolerance"]:
            within[session].add(index)
        for session, found in findings.items():
            within[session].update(found.get("within_tolerance", ()))
        degraded = {session: found.get("degraded", 0) for session, found in findings.items()}
        verdict = {
            "violations": None,
            "porcupine": "skipped: simulated blocks have no contents",
            "blocks_degraded_at_end": sum(degraded.values()),
            "degraded_by_session": degraded,
            "lost_within_tolerance_by_session": {s: len(blocks) for s, blocks in within.items()},
        }
        with open(self._run_dir.history / "final-0.jsonl", "w") as file:
            file.writelines(json.dumps(line) + "\n" for line in _as_read_back(findings))
        self._run_dir.note(
            "run",
            verdict=verdict,
            read_back=not self._options.quick,
            logical_bytes=answer["bytes_moved"],
            node_counters={name: self._counted(name) for name in self._sample["counters"]},
        )

    def _pass_time(self, until_s):
        while self._now_s < until_s:
            next_s = (self._now_s // _SAMPLE_GAP_S + 1) * _SAMPLE_GAP_S
            self._advance(min(next_s, until_s))
            if self._now_s % _PROGRESS_GAP_S == 0:
                self._progress(f"at {self._now_s:g} s: {self._repair_bytes >> 20} MiB of repair")

    def _advance(self, to_s):
        last, self._now_s = self._sample, to_s
        self._sample = sample = self._execute("advance", to_s=to_s)
        if last and sample["t"] - last["t"] >= _SAMPLE_GAP_S * NS_PER_S:
            more = _etcd_transactions(sample) - _etcd_transactions(last)
            self._etcd_rates.append(more / _SAMPLE_GAP_S)
        rebuilt, moved = (sample["counters"].get(f"repair.bytes_{k}") for k in ("rebuilt", "moved"))
        if (rebuilt or 0) + (moved or 0) > self._repair_bytes:
            self._repair_bytes, self._repair_seen_s = (rebuilt or 0) + (moved or 0), to_s
        keys = {key: sample[key] for key in ("t", "memory_bytes", "live_bytes", "counters")}
        keys["rolled"] = sample["counters"].get("repair.rolls_for_votes", 0)
        if last and keys["rolled"] > last["counters"].get("repair.rolls_for_votes", 0):
            self._repair_seen_s = to_s
        self._run_dir.note("samples", **keys, overhead_bytes=None, rebuilt=rebuilt, moved=moved)
        return sample

    def _counted(self, name):
        return self._sample["counters"].get(name, 0) - self._first["counters"].get(name, 0)

    def _progress(self, text):
        print(f"[{time.monotonic() - self._began_s:6.1f}] {text}", file=sys.stderr, flush=True)


def _etcd_transactions(sample):
    return sum(sample["counters"].get(f"etcd.{kind}", 0) for kind in ("reads", "writes"))


def _as_read_back(findings):
    """The audit's losses, as the history of a reader that met them."""
    streams = ((s, which) for s in findings for which in ("critical", "bulk"))
    for number, (session, which) in enumerate(streams):
        yield {"id": number, "call": "stream", "session": session, "which": which}
        yield from [{"of": number, "error": "lost"}] * findings[session].get(which, 0)
        unopened = which == "critical" and findings[session].get("unopened")
        yield {"id": number} | ({"error": "unavailable"} if unopened else {})
