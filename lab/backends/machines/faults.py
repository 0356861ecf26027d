"""Injects the planned faults that hit this machine, by its own clock.

Faults that are sent from outside arrive late, and by different amounts on different machines.
"""

import signal
import threading

from lab.backends.active_faults import ActiveFaults
from lab.backends.local.fabric import replace_rules
from lab.errors import LabError

from .addresses import PORTS

# A fault begins this long before its planned time, so that it is complete when the resumes begin.
LEAD_S = 0.25


def check_supported(plan):
    for fault in (fault for step in plan.steps for fault in step.begun):
        whole_racks = len(fault.hosts) == len(plan.hosts_on({host.rack for host in fault.hosts}))
        if fault.kind != "pause" and not (fault.kind == "power_off" and whole_racks):
            raise LabError(
                f"--inject can pause nodes and power whole racks off, but cannot do a "
                f"{fault.describe()}: leave it out, and inject that from outside"
            )


class OwnFaults:
    """`clients` is the list of this machine's load generators, which may grow."""

    def __init__(self, plan, rack, cluster, ip, clients, now_s):
        self._plan, self._rack, self._cluster, self._ip = plan, rack, cluster, ip
        self._clients, self._now_s = clients, now_s
        self._hosts = plan.hosts_on({rack})
        self._members = plan.scenario.layout.members_on(self._hosts)
        self._active = ActiveFaults()
        self._is_unplugged = False
        self._closing = threading.Event()
        self.late = []  # What was not complete at its planned time.

    def play(self):
        """Returns after the last fault, or on `stop`."""
        for step in self._plan.steps:
            for fault in filter(self._hits_us, step.undone):
                if self._reach(step.at_s - LEAD_S * bool(step.begun)):
                    self._undo(fault)
            for fault in filter(self._hits_us, step.begun):
                if self._reach(step.at_s - LEAD_S):
                    self._begin(fault)
                    if (late_s := self._now_s() - step.at_s) > 0:
                        self.late.append(f"{fault.kind} at {step.at_s:g}s was {late_s:.2f}s late")

    def stop(self):
        self._closing.set()

    def plug_in(self):
        if self._is_unplugged:
            self._drop_packets(False)

    def can_answer(self, host) -> bool:
        return not self._active.kinds_on(host)

    def _hits_us(self, fault):
        return any(host.rack == self._rack for host in fault.hosts)

    def _reach(self, time_s):
        return not self._closing.wait(max(0, time_s - self._now_s()))

    # Stopped processes behind a silent port are as good as gone. They are killed when the power
    # returns, as on one machine.
    def _begin(self, fault):
        self._active = self._active.adding([fault])
        if fault.kind == "power_off":
            self._drop_packets(True)
        for process in self._processes_of(fault):
            process.signal(signal.SIGSTOP)

    def _undo(self, fault):
        if fault.kind == "pause":
            for process in self._processes_of(fault):
                process.signal(signal.SIGCONT)
        else:
            self._reboot(fault)
        self._active = self._active.without([fault])

    def _reboot(self, fault):
        processes = self._processes_of(fault)
        for process in processes:
            process.kill()
        for process in processes:
            process.wait()
        for host in self._hosts:
            self._cluster.arena(host).unlink(missing_ok=True)
        self.plug_in()
        for member in self._members:
            self._cluster.start_member(member)
        for host in self._hosts:
            self._cluster.start_node(host)

    def _processes_of(self, fault):
        nodes = [self._cluster.nodes[host] for host in fault.node_hosts if host in self._hosts]
        members = [self._cluster.members[m] for m in fault.members if m in self._members]
        return nodes + members + (list(self._clients) if fault.kind == "power_off" else [])

    def _drop_packets(self, dropping):
        """Only those of the run: the machine stays reachable for its operator."""
        self._is_unplugged = dropping
        for hook, address in (("input", "daddr"), ("output", "saddr")):
            table = f"ip shardkeep_lab_{self._ip.replace('.', '_')}_{hook}"
            rules = [
                f"ip {address} {self._ip} tcp {port} {PORTS[0]}-{PORTS[-1]} drop"
                for port in ("sport", "dport")
            ]
            replace_rules(table, f"hook {hook}", rules if dropping else [])
