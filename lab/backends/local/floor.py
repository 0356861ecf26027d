"""Plays a workload's first storm with bare TCP, as a floor to hold the system's times against.

Each resuming host connects to eight senders and pulls its session's bytes from whichever is ready.
TCP cannot put one host's critical bytes before another's bulk, as the wire time does, so the storm
is played twice: with the critical bytes alone, and with all. Nothing else is on the links, so the
wire time here has no paced load either.
"""

import collections
import contextlib
import math
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass

from lab.backends.machines import bare_tcp
from lab.report import fluid
from lab.report.percentiles import spread
from lab.scenario.targets import Observed

_LEAD_S = 0.2  # For all threads to leave the barrier.
_READY_TIMEOUT_S = 120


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
    fluid.simulate(flows)
    taken_s = _pull_all(fabric, senders, {flow: flow.critical_bytes for flow in flows})
    floor = {"resume": _compare(taken_s.values(), [flow.critical_s for flow in flows])}
    if whole := [flow for flow, (_, move) in zip(flows, storm.moves) if move.read_all]:
        taken_s = _pull_all(fabric, senders, {f: f.critical_bytes + f.bulk_bytes for f in flows})
        floor["resume_all"] = _compare(map(taken_s.get, whole), [flow.all_s for flow in whole])
    return floor


def _flow(scenario, at_s, move):
    cluster = scenario.workload.cluster
    sizes = bare_tcp.resume_sizes(scenario.by_name[move.session], move, at_s)
    rates = cluster.link, cluster.rack_uplink or math.inf
    return fluid.Flow(at_s - move.wave_s, move.host, move.host.rack, *rates, *sizes)


def _choose_sources(senders, sizes):
    """The largest flow chooses first, and takes the least loaded host of the least loaded racks.

    The wire time assumes that senders are never the limit, and so should a floor.
    """
    by_host, by_rack, sources = collections.Counter(), collections.Counter(), {}
    for flow in sorted(sizes, key=sizes.get, reverse=True):
        ranked = sorted(senders, key=lambda host: (by_rack[host.rack], by_host[host]))
        one_per_rack = {}
        for host in (host for host in ranked if host.rack != flow.rack):
            one_per_rack.setdefault(host.rack, host)
        sources[flow] = list(one_per_rack.values())[: bare_tcp.SOURCES]
        for host in sources[flow]:
            by_host[host] += sizes[flow]
            by_rack[host.rack] += sizes[flow]
    return sources


def _pull_all(fabric, senders, sizes):
    """Gives the seconds that each flow took, from its own start."""
    sources = _choose_sources(senders, sizes)
    zero_s = []
    all_ready = threading.Barrier(
        sum(map(len, sources.values())),
        action=lambda: zero_s.append(time.monotonic() + _LEAD_S),
        timeout=_READY_TIMEOUT_S,
    )

    def pull(flow):
        def await_start():
            all_ready.wait()
            time.sleep(max(0, zero_s[0] + flow.start_s - time.monotonic()))
            return zero_s[0] + flow.start_s

        with fabric.inside(flow.host):
            ips = [fabric.ip(source) for source in sources[flow]]
            return bare_tcp.pull_from_any(ips, sizes[flow], await_start)

    with contextlib.ExitStack() as stack, ThreadPoolExecutor(len(sizes)) as pool:
        for host in senders:
            with fabric.inside(host):
                stack.enter_context(bare_tcp.serving(fabric.ip(host)))
        return dict(zip(sizes, pool.map(pull, sizes)))


def _compare(bare_s, wire_s):
    bare_ms, wire_ms = (spread(s * 1e3 for s in times)["p99"] for times in (bare_s, wire_s))
    over_wire = bare_ms / wire_ms if wire_ms else math.nan
    return {"bare_ms": bare_ms, "wire_ms": wire_ms, "over_wire": over_wire}
