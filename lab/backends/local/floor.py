"""Plays a workload's first storm with bare TCP, as a floor to hold the system's times against.

Each resuming host connects to eight senders and pulls its session's critical bytes, and then the
rest, in equal shares. Nothing else is on the links, so the wire time here has no paced load either.
"""

import collections
import contextlib
import math
import time
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass

from lab.backends.machines import bare_tcp
from lab.report import fluid
from lab.report.percentiles import spread
from lab.scenario.targets import Observed

_LEAD_S = 0.2  # For the threads to start.


@dataclass(frozen=True)
class Storm:
    moves: list  # (when it is due, the move)
    faults: list  # Those in force when it begins.


def first_storm(scenario) -> Storm:
    """The first wave of a `resume` event, or else the first that a fault causes. May be empty."""
    steps = scenario.timetable().forecast(Observed())
    moves = [(step.at_s, move) for step in steps for move in step.moves]
    if not moves:
        return Storm([], [])
    _, wave_s = min((not move.by_event, move.wave_s) for _, move in moves)
    faults = []
    for step in (step for step in steps if step.at_s <= wave_s):
        for fault in step.undone:
            faults.remove(fault)
        faults += step.begun
    return Storm([(at_s, move) for at_s, move in moves if move.wave_s == wave_s], faults)


def measure_floor(scenario, fabric, storm) -> dict:
    """The p99 of bare TCP's times and of the wire's, for `resume` and for `resume_all`."""
    if not storm.moves:
        return {}
    unhealthy = {host for fault in storm.faults for host in fault.hosts}
    senders = [host for host in scenario.layout.hosts if host not in unhealthy]
    flows = [_flow(scenario, at_s, move) for at_s, move in storm.moves]
    ends_s = dict(zip(flows, _pull_all(fabric, senders, flows)))
    fluid.simulate(flows)
    floor = {"resume": _compare([ends_s[f][0] for f in flows], [f.critical_s for f in flows])}
    if whole := [flow for flow, (_, move) in zip(flows, storm.moves) if move.read_all]:
        floor["resume_all"] = _compare([ends_s[f][1] for f in whole], [f.all_s for f in whole])
    return floor


def _flow(scenario, at_s, move):
    cluster = scenario.workload.cluster
    sizes = bare_tcp.resume_sizes(scenario.by_name[move.session], move, at_s)
    rates = cluster.link, cluster.rack_uplink or math.inf
    return fluid.Flow(at_s - move.wave_s, move.host, move.host.rack, *rates, *sizes)


def _choose_sources(senders, flows):
    """The largest flow chooses first, and takes the least loaded host of the least loaded racks.

    The wire time assumes that senders are never the limit, and so should a floor.
    """
    by_host, by_rack, sources = collections.Counter(), collections.Counter(), {}
    for flow in sorted(flows, key=lambda flow: -flow.critical_bytes - flow.bulk_bytes):
        ranked = sorted(senders, key=lambda host: (by_rack[host.rack], by_host[host]))
        one_per_rack = {}
        for host in (host for host in ranked if host.rack != flow.rack):
            one_per_rack.setdefault(host.rack, host)
        sources[flow] = list(one_per_rack.values())[: bare_tcp.SOURCES]
        for host in sources[flow]:
            by_host[host] += flow.critical_bytes + flow.bulk_bytes
            by_rack[host.rack] += flow.critical_bytes + flow.bulk_bytes
    return sources


def _pull_all(fabric, senders, flows):
    sources = _choose_sources(senders, flows)

    def pull(flow):
        time.sleep(max(0, start_s + flow.start_s - time.monotonic()))
        with fabric.inside(flow.host):
            ips = [fabric.ip(source) for source in sources[flow]]
            return bare_tcp.pull(ips, [flow.critical_bytes, flow.bulk_bytes])

    with contextlib.ExitStack() as stack, ThreadPoolExecutor(len(flows)) as pool:
        for host in senders:
            with fabric.inside(host):
                stack.enter_context(bare_tcp.serving(fabric.ip(host)))
        start_s = time.monotonic() + _LEAD_S
        return list(pool.map(pull, flows))


def _compare(bare_s, wire_s):
    bare_ms, wire_ms = (spread(s * 1e3 for s in times)["p99"] for times in (bare_s, wire_s))
    over_wire = bare_ms / wire_ms if wire_ms else math.nan
    return {"bare_ms": bare_ms, "wire_ms": wire_ms, "over_wire": over_wire}
