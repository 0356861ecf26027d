"""Delays what passes between racks, for `zone_round_trip` and the `delay` event.

    down<r> --(to a host of the same zone)--> near<r> --+
            --(to any other host)-----------> far<r> ---+--> [core]

A filter turns each frame that comes up from a rack aside into a tap device. shardkeep-delay reads
it there and, half a round trip later, writes it back to the device, which is a port of the core.
So a frame is delayed once, after its sender's queues and before its receiver's. Frames take this
way even while the delay is 0, so that none can overtake another when a delay ends.
"""

import json
import os
import sys

from lab.backends.processes import run_batch, run_tool
from lab.errors import LabError
from lab.scenario.units import NS_PER_S

from .helper import Helper

_DEVICE_QUEUE_FRAMES = 32_000  # Near the most that Linux allows. They wait while a line writes.
_TUNNEL_QUEUE_FRAMES = 1000  # Linux's default.


class DelayLines:
    """Made in the switches' namespace, once they exist. `hosts_network` covers every host's IP."""

    def __init__(self, program, layout, zone_round_trip_s, ip_of, hosts_network):
        self._zone_round_trip_s = zone_round_trip_s
        racks = range(len(layout.racks))
        sides = ("near", "far") if zone_round_trip_s else ("far",)
        self._taps = [f"{side}{r}" for r in racks for side in sides]
        self._lossy = []
        self._helper = Helper(program, *self._taps)
        if self._helper.greeting != "ready":
            print("lab: without real-time priority, busy cores lengthen delays", file=sys.stderr)
        self.set_round_trip(0)
        self._join_core()
        filters = []
        for r in racks:
            filters += [f"qdisc add dev down{r} ingress", _divert(r, 2, hosts_network, "far")]
            if zone_round_trip_s:
                zone = [host for host in layout.hosts if host.zone == layout.racks[r][0].zone]
                filters += [_divert(r, 1, ip_of(host), "near") for host in zone if host.rack != r]
        run_batch("tc", filters)

    def set_round_trip(self, added_s):
        """Between all racks, on top of what lies between zones."""
        near_s, far_s = added_s, added_s + self._zone_round_trip_s
        delays_s = ((far_s if tap.startswith("far") else near_s) / 2 for tap in self._taps)
        self._helper.ask(" ".join(str(round(delay_s * NS_PER_S)) for delay_s in delays_s))

    def confine(self, rack, core, other_cores):
        """Runs that rack's lines on the core at normal priority, and lets their queues overflow."""
        self._lossy = [tap for tap in self._taps if tap in (f"near{rack}", f"far{rack}")]
        for thread in map(int, os.listdir(f"/proc/{self._helper.pid}/task")):
            with open(f"/proc/{thread}/comm") as name:
                is_its = name.read().strip() in self._lossy
            os.sched_setaffinity(thread, [core] if is_its else other_cores)
            if is_its:
                os.sched_setscheduler(thread, os.SCHED_OTHER, os.sched_param(0))
        run_batch("ip", [f"link set {t} txqueuelen {_TUNNEL_QUEUE_FRAMES}" for t in self._lossy])

    def lift(self):
        self._zone_round_trip_s = 0
        self.set_round_trip(0)

    def check(self):
        """Raises an error if the lines have stopped, or have lost a frame."""
        devices = json.loads(run_tool("ip", "-json", "-statistics", "link"))
        taps = {d["ifname"]: d["stats64"] for d in devices if d["ifname"] in self._taps}
        if len(taps) < len(self._taps):
            raise LabError("the delay lines ended before the run did")
        if lost := sum(taps[tap]["tx"]["dropped"] for tap in taps if tap not in self._lossy):
            raise LabError(f"the delay lines lost {lost} frames: this machine needs slower links")

    def close(self):
        self._helper.stop()

    def _join_core(self):
        port = f"txqueuelen {_DEVICE_QUEUE_FRAMES} master core up"
        run_batch("tc", [f"qdisc replace dev {tap} root noqueue" for tap in self._taps])
        run_batch("ip", [f"link set {tap} {port}" for tap in self._taps])
        quiet = "learning off flood off mcast_flood off bcast_flood off"
        run_batch("bridge", [f"link set dev {tap} {quiet}" for tap in self._taps])


def _divert(rack, precedence, destination, side):
    return (
        f"filter add dev down{rack} ingress protocol ip prio {precedence}"
        f" u32 match ip dst {destination} action mirred egress redirect dev {side}{rack}"
    )
