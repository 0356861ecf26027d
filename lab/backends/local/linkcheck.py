"""`tools/lab links`: shows that a workload's network is what it says, and what bare TCP gets of it.

The trials run under the delays and the busy cores that the workload's first storm meets.
"""

import contextlib
import json
import statistics

from lab.errors import LabError
from lab.scenario.targets import Observed
from lab.scenario.units import MiB

from . import probes
from .conditions import Conditions
from .fabric import Fabric
from .floor import first_storm, measure_floor

_TRIAL_S = 2
_MAX_TRIAL_BYTES = 4096 * MiB
_SENDERS = 8
_MARKS = {"CS4": 32, "CS2": 16, "unmarked": 0, "CS1": 8}


def check_links(scenario, condition_programs, only_floor=False, json_path=None):
    cluster = scenario.workload.cluster
    if not cluster.link or cluster.racks < 2:
        raise LabError("this workload has no links between racks to check")
    storm = first_storm(scenario)
    with contextlib.ExitStack() as stack:
        fabric = Fabric(scenario.layout, cluster, condition_programs.delay)
        stack.callback(fabric.close)
        conditions = Conditions(fabric, condition_programs.spin)
        stack.callback(conditions.close)
        fabric.shape()
        if not only_floor:
            _show_round_trips(scenario, fabric, conditions)
            _show_queues(scenario, fabric)
        conditions.set(storm.faults)
        if not only_floor:
            _show_transfers(scenario, fabric)
        floor = measure_floor(scenario, fabric, storm)
        fabric.check()
    for name, times in floor.items():
        remark = f"{times['over_wire']:.3f}x of wire time"
        _show(f"the storm: {name}, p99", times["bare_ms"], remark)
    if json_path:
        json_path.write_text(json.dumps(floor, indent=1) + "\n")


def _show(name, milliseconds, remark):
    print(f"{name:40} {milliseconds:9.2f} ms  {remark}", flush=True)


def _show_round_trips(scenario, fabric, conditions):
    """With no fault, and then under each `delay` and `busy` event alone."""
    layout, zone_s = scenario.layout, scenario.workload.cluster.zone_round_trip_s
    host = layout.hosts[0]
    others = {_distance(host, other): other for other in layout.hosts[1:]}
    steps = scenario.timetable().forecast(Observed())
    faults = dict.fromkeys(fault for step in steps for fault in step.begun if not fault.hosts)
    for fault in (None, *faults):
        conditions.set([fault] if fault else [])
        added_s = fault.event.round_trip_s if fault else 0
        for distance, other in others.items():
            wanted_s = (other.rack != host.rack) * added_s + (other.zone != host.zone) * zone_s
            trips_s = probes.round_trips_s(fabric, host, other)
            _show(
                f"round trip, {distance}" + (f", {fault.kind}" if fault else ""),
                statistics.median(trips_s) * 1e3,
                f"at most {max(trips_s) * 1e3:.2f}; the workload adds {wanted_s * 1e3:g}",
            )
    conditions.set([])


def _distance(host, other):
    if other.rack == host.rack:
        return "same rack"
    return "other rack" if other.zone == host.zone else "other zone"


def _show_queues(scenario, fabric):
    """Unmarked connections fill a host's link, and others of each mark wait their turn in it."""
    cluster, racks = scenario.workload.cluster, scenario.layout.racks
    host, others = racks[0][0], [rack[0] for rack in racks[1 : _SENDERS + 2]]
    with probes.flood(fabric, [(other, host) for other in others[1:] or others]):
        for name, dscp in _MARKS.items():
            trips_s = probes.round_trips_s(fabric, host, others[0], dscp, for_s=1)
            _show(
                f"round trip into a full link, {name}",
                statistics.median(trips_s) * 1e3,
                f"of {len(trips_s)}; a queue holds {cluster.queue_s * 1e3:g}",
            )


def _show_transfers(scenario, fabric):
    cluster, racks = scenario.workload.cluster, scenario.layout.racks
    host_rate = min(cluster.link, cluster.rack_uplink or cluster.link)
    rack_rate = min(cluster.link * len(racks[0]), cluster.rack_uplink or float("inf"))
    host, others = racks[0][0], [rack[0] for rack in racks[1 : _SENDERS + 1]]
    into_host = [(other, host) for other in others]
    everyone = [
        (racks[(r + step) % len(racks)][i], receiver)
        for r, rack in enumerate(racks)
        for i, receiver in enumerate(rack)
        for step in range(1, len(others) + 1)
    ]
    trials = (
        ("one host to another", into_host[-1:], host_rate, None),
        (f"{len(others)} hosts into one", into_host, host_rate, None),
        (f"one host out to {len(others)}", [(host, o) for o in others], host_rate, None),
        ("into a rack", [(o, h) for o in others for h in racks[0]], rack_rate, None),
        (f"one 2 MiB block from {len(others)}", into_host, host_rate, 2 * MiB),
        (f"every host from {len(others)}", everyone, rack_rate * len(racks), None),
    )
    for name, pairs, rate, size in trials:
        size = size or min(rate * _TRIAL_S, _MAX_TRIAL_BYTES * len({to for _, to in pairs}))
        taken_s = probes.transfer_s(fabric, pairs, int(size / len(pairs)))
        gbit = size * 8e-9 / taken_s
        _show(name, taken_s * 1e3, f"{taken_s * rate / size:.3f}x of wire time, {gbit:.1f} Gbit/s")
