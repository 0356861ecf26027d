"""Brings simulated hosts to the state that their faults call for together, and writes the log."""

from lab.backends.active_faults import ENDING, FAILING, FREEZING, ActiveFaults


def _process_state(kinds):
    if kinds & ENDING:
        return "stopped"
    return "frozen" if kinds & FREEZING else "running"


class SimulatedFaults:
    def __init__(self, scenario, simulator, run_dir):
        self._layout, self._link = scenario.layout, scenario.workload.cluster.link
        self._execute, self._run_dir = simulator.execute, run_dir
        self._active = ActiveFaults()
        self._failed_ever = set()
        self._to_roll_back = set()

    def has_failed(self, host) -> bool:
        return host in self._failed_ever

    def apply(self, step, now_ns):
        self._active = self._active.without(step.undone)
        for fault in step.undone:
            self._log("undone", fault, now_ns)
        self._set_states(step.undone)
        for fault in step.begun:
            self._log("fault", fault, now_ns)
            for host in fault.node_hosts:
                self._note_damage(fault, host, now_ns)
            if fault.kind == "rollback":
                self._to_roll_back.update(fault.node_hosts)
        self._active = self._active.adding(step.begun)
        self._set_states(step.begun)

    def _log(self, key, fault, now_ns):
        keys = {key: fault.kind, "members": fault.members}
        self._run_dir.note("faults", t=now_ns, nodes=[h.name for h in fault.node_hosts], **keys)

    def _note_damage(self, fault, host, now_ns):
        if corrupt := fault.kind == "corrupt":
            damage = self._execute("corrupt", host=host.index, count=fault.event.count)
        elif fault.kind in FAILING and host not in self._failed_ever:
            self._failed_ever.add(host)
            damage = self._execute("measure_damage", host=host.index)
        else:
            return
        self._run_dir.note(
            "damage",
            t=now_ns,
            node=host.name,
            corrupt=corrupt,
            fragment_bytes=damage["fragment_bytes"],
            block_bytes={f"{host.name} at {now_ns}": damage["new_block_bytes"]},
        )

    def _set_states(self, changed):
        if not changed:
            return
        cuts = [(fault.hosts, fault.cut_from) for fault in self._active.cuts()]
        self._execute(
            "set_faults",
            hosts=[self._state(host) for host in sorted({h for f in changed for h in f.hosts})],
            cuts=[[[host.index for host in side] for side in cut] for cut in cuts],
            delay_s=sum(fault.event.round_trip_s for fault in self._active),
            spinning_threads_per_core=sum(fault.event.threads_per_core for fault in self._active),
            members=[
                _process_state(self._active.kinds_on_member(member))
                for member in range(len(self._layout.member_hosts))
            ],
        )

    def _state(self, host):
        kinds = self._active.kinds_on(host)
        rate, loss = self._active.slowing(host)
        node = _process_state(kinds)
        roll_back = host in self._to_roll_back and node != "stopped"
        if roll_back:
            self._to_roll_back.remove(host)
        return {
            "host": host.index,
            "powered": "power_off" not in kinds,
            "node": node,
            "failed": bool(kinds & FAILING),
            "roll_back": roll_back,
            "link": rate or self._link or 0,
            "loss": loss,
        }
