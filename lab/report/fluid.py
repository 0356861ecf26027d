"""Computes `resume_wire_ms`: how long resumes would take in an ideal, max-min fair network."""

import collections
import math
from dataclasses import dataclass

_DUST_BYTES = 1e-3


@dataclass(eq=False)
class Flow:
    start_s: float
    host: object
    rack: object
    # Bytes a second that the paced load leaves of each, from this flow's start on. May be infinite.
    link_rate: float
    uplink_rate: float
    critical_bytes: float
    bulk_bytes: float
    # Filled in by `simulate`, counted from the start:
    critical_s: float | None = None
    all_s: float | None = None


def simulate(flows):
    """Senders are never the limit, so each rack is a problem of its own."""
    racks = collections.defaultdict(list)
    for flow in sorted(flows, key=lambda flow: flow.start_s):
        if math.isinf(flow.link_rate) and math.isinf(flow.uplink_rate):
            flow.critical_s = flow.all_s = 0
        else:
            racks[flow.rack].append(flow)
    for waiting in racks.values():
        _simulate_rack(collections.deque(waiting))


def _simulate_rack(waiting):
    now_s, uplink_rate, link_rates = 0, 0, {}
    left = {}  # Flow -> the bytes left of the class that it is receiving.
    while waiting or left:
        rates = _rates(left, dict(link_rates), uplink_rate)
        step_s = min((left[flow] / rate for flow, rate in rates.items() if rate), default=math.inf)
        arriving = waiting.popleft() if waiting and waiting[0].start_s - now_s <= step_s else None
        step_s = arriving.start_s - now_s if arriving else step_s
        now_s += step_s
        for flow, rate in rates.items():
            left[flow] -= rate * step_s
        if arriving:
            left[arriving] = arriving.critical_bytes
            link_rates[arriving.host], uplink_rate = arriving.link_rate, arriving.uplink_rate
        _retire(left, now_s)


def _retire(left, now_s):
    for flow in list(left):
        if left[flow] <= _DUST_BYTES and flow.critical_s is None:
            flow.critical_s, left[flow] = now_s - flow.start_s, flow.bulk_bytes
        if left[flow] <= _DUST_BYTES:
            flow.all_s = now_s - flow.start_s
            del left[flow]


def _rates(flows, link_rates, uplink_rate):
    """Max-min fair shares: first among critical flows, then of what is left among bulk ones."""
    rates = {}
    for is_critical in (True, False):
        by_host = collections.defaultdict(list)
        for flow in flows:
            if (flow.critical_s is None) == is_critical:
                by_host[flow.host].append(flow)
        unserved = sum(map(len, by_host.values()))
        # Hosts whose own link allows the least go first, and leave the rest to the others.
        for host in sorted(by_host, key=lambda host: link_rates[host] / len(by_host[host])):
            count = len(by_host[host])
            rate = max(0, min(link_rates[host] / count, uplink_rate / unserved))
            rates |= dict.fromkeys(by_host[host], rate)
            link_rates[host] -= rate * count
            uplink_rate -= rate * count
            unserved -= count
    return rates
