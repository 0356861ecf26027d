"""Plays one real machine's part in a run: the nodes of a rack, its etcd members, and its clients.

It acts by the clock alone, sends no command to any other machine, and ends by itself. Only the steps
before the start can be given cues instead, where nobody can tell how long they will take.
"""

import contextlib
import functools
import json
import shutil
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path

from lab.backends import commands
from lab.backends.clients import Generator
from lab.backends.cluster import Cluster, check_room
from lab.backends.local.faults import note_damage
from lab.backends.monitor import Monitor
from lab.backends.processes import Processes, wait_until
from lab.backends.recorders import Recorders
from lab.check.inspector import Inspector, Unreachable
from lab.errors import LabError
from lab.report.histories import surviving_sessions
from lab.rundir import RunDir
from lab.scenario.units import NS_PER_S, MiB

from . import bare_tcp, faults
from .addresses import Addresses

_FLAT_OUT_BYTES = 128 * MiB
_BARE_TRIAL_S = 4
# The preload must be over when this share of the lead is left, for the first look.
_LOOK_SHARE_OF_LEAD = 1 / 8
_WEIGH_LEAD_S = 3
_LAST_CALLS_S = 8


@dataclass(frozen=True)
class Machine:
    index: int
    addresses: list[str]  # Of all machines: names or IPs.
    disk: Path
    skew_s: float
    lead_s: float  # From the first trial of bare TCP to the timed part.
    settle_s: float  # From the end of the timed part to the last look.
    closing_s: float  # For the last calls, the last inspection and the read-back.
    node_flags: tuple[str, ...]
    injects: bool  # Whether it injects the faults that hit it.
    is_cued: bool  # Whether each step before the start waits for a line on the standard input.


def follow(plan, machine, programs, out):
    """What should have begun already is left out, so a machine can run it again after a reboot."""
    if machine.injects:
        faults.check_supported(plan)
    with contextlib.ExitStack() as stack:
        _Agent(plan, machine, programs, out, stack).run()


class _Agent:
    def __init__(self, plan, machine, programs, out, stack):
        self._plan, self._scenario, self._machine = plan, plan.scenario, machine
        self._programs = programs
        self._hosts = plan.hosts_on({machine.index})
        self._host = self._hosts[0]  # It stands for the machine where only the address matters.
        self._run_dir = RunDir(out, offset_ns=time.time_ns() - time.monotonic_ns())
        for folder in (self._run_dir.history, self._run_dir.logs, machine.disk):
            folder.mkdir(parents=True, exist_ok=True)
        arenas = Path(tempfile.mkdtemp(prefix="shardkeep-lab-", dir="/dev/shm"))
        stack.callback(shutil.rmtree, arenas, ignore_errors=True)
        check_room(self._scenario.workload, arenas, racks=1)
        self._network = network = Addresses(machine.addresses, len(self._hosts))
        self._processes = processes = Processes(self._run_dir.logs, [arenas])
        stack.callback(processes.close)
        self._cluster = cluster = Cluster(
            self._scenario,
            network,
            processes,
            programs,
            machine.disk,
            arenas,
            machine.node_flags,
            network.node_port,
        )
        stack.callback(cluster.close)
        # As the etcd of a real cluster has cores of its own. Without root, nice only warns.
        cluster.member_prefix = ("nice", "-n", "-15")
        self._clients = []
        self._faults = faults.OwnFaults(
            plan, machine.index, cluster, network.ip(self._host), self._clients, self._now_s
        )
        stack.callback(self._faults.plug_in)
        self._injector = stack.enter_context(ThreadPoolExecutor(1))
        stack.callback(self._faults.stop)
        self._monitor = Monitor(cluster, self._faults.can_answer, programs, self._run_dir)
        stack.callback(self._monitor.close)
        self._recorders = Recorders(processes, programs, self._run_dir)

    def run(self):
        plan, duration_s = self._plan, self._scenario.workload.duration_s
        machine = self._machine
        facts = {"start_ns": plan.start_ns, "machine": machine.index, "injects": machine.injects}
        self._run_dir.note("run", **self._scenario.facts(), **facts)
        if machine.is_cued or self._now_s() < -machine.lead_s:
            self._try_bare_tcp()
        self._start_etcd()
        self._start_nodes()
        self._start_ledger()
        launched = [(part, self._launch(part)) for part in plan.parts if self._is_to_play(part)]
        self._clients += [generator.process for _, generator in launched]
        if machine.is_cued:
            self._look_and_learn_the_start(launched)
        for part, generator in launched:
            self._send_timetable(part, generator)
        injecting = self._injector.submit(self._faults.play) if machine.injects else None
        if not machine.is_cued and self._reach(-machine.lead_s * _LOOK_SHARE_OF_LEAD):
            self._inspect("before", surviving_sessions(self._run_dir), skip=())
        self._reach(-1)
        self._monitor.start()
        self._play(duration_s)
        if injecting:
            injecting.result()
        self._reach(duration_s + machine.settle_s)
        wait_until(lambda: _have_ended(self._clients), _LAST_CALLS_S)
        for client in self._clients:
            client.kill()
        failures = {}
        try:
            self._inspect_and_read_back()
        except LabError as error:
            failures[f"machine {machine.index}"] = str(error)  # A crash, noted below, may be why.
        self._monitor.stop()
        crashes = {process.name: process.log_tail() for process in self._processes.crashed()}
        crashes |= failures
        if self._faults.late:
            crashes[f"the faults of machine {machine.index}"] = "; ".join(self._faults.late)
        self._run_dir.note("run", **self._monitor.facts(), crashes=crashes)
        self._reach(self._end_s())  # Others read from us.
        if crashes:
            raise LabError(f"{', '.join(crashes)} failed: see {self._run_dir.logs}")

    def _look_and_learn_the_start(self, launched):
        for part, generator in launched:
            generator.await_line("preloaded" if part.begins_s is None else "ready")
        _await_cue("look")
        self._inspect("before", surviving_sessions(self._run_dir), skip=())
        self._plan.start_ns = round(float(_await_cue("start")) * NS_PER_S)
        self._run_dir.note("run", start_ns=self._plan.start_ns)

    def _begin_step(self, step, time_s):
        if self._machine.is_cued:
            _await_cue(step)
        else:
            self._reach(time_s)

    def _try_bare_tcp(self):
        """First all machines pull at once; then the first wave of resumes is rehearsed."""
        seed, began_s = self._scenario.seed, -self._machine.lead_s
        waves = [step for step in self._plan.steps if step.moves][:1]
        with bare_tcp.serving(self._network.ip(self._host)), ThreadPoolExecutor(256) as pool:
            self._begin_step("pull", began_s)
            sources = bare_tcp.ring_sources(self._first_hosts(), self._host, seed)
            if ends_s := self._pull(sources, [_FLAT_OUT_BYTES]):
                self._run_dir.note("bare", rate=_FLAT_OUT_BYTES / ends_s[0])
            self._begin_step("rehearse", began_s + _BARE_TRIAL_S)
            for step in waves:
                moves = [move for move in step.moves if move.host in self._hosts]
                list(pool.map(lambda move: self._time_bare_resume(move, step.at_s), moves))
            self._begin_step("launch", began_s + 2 * _BARE_TRIAL_S)

    def _time_bare_resume(self, move, at_s):
        sources = bare_tcp.drawn_sources(
            self._first_hosts(), self._host, self._scenario.seed, move.session
        )
        sizes = bare_tcp.resume_sizes(self._scenario.by_name[move.session], move, at_s)
        if ends_s := self._pull(sources, sizes):
            keys = {"session": move.session, "wave_s": move.wave_s}
            self._run_dir.note("bare", **keys, critical_s=ends_s[0], all_s=ends_s[1])

    def _first_hosts(self):
        return [rack[0] for rack in self._scenario.layout.racks]

    def _pull(self, sources, sizes):
        try:
            return bare_tcp.pull([self._network.ip(source) for source in sources], sizes)
        except OSError as error:
            # One dead link must not cost the whole run: the store has to live with it too.
            print(f"lab: bare TCP from {[s.name for s in sources]}: {error}", file=sys.stderr)
            return None

    def _start_etcd(self):
        """Its recorder starts with it, because nodes soon compact the history that it needs."""
        members = self._scenario.layout.members_on(self._hosts)
        for member in members:
            self._cluster.start_member(member)
        self._note_clock("catalog")
        if members:
            addresses = self._cluster.member_addresses()
            self._recorders.watch_catalog([addresses[member] for member in members])

    def _start_nodes(self):
        self._cluster.found(self._host)
        began_s = self._now_s()
        for host in self._hosts:
            self._cluster.start_node(host)
            pid = self._cluster.nodes[host].popen.pid
            (self._run_dir.path / f"{host.name}.pid").write_text(f"{pid}\n")
        if began_s >= 0:
            return
        for host in self._hosts:
            is_ready = functools.partial(self._cluster.is_ready, host)
            if not wait_until(is_ready, -self._now_s(), gap_s=0.25):
                log = self._cluster.nodes[host].log_tail()
                raise LabError(f"the cluster was not whole at the start time:\n{log}")
        self._run_dir.note("run", settled_s=self._now_s() - began_s)

    def _start_ledger(self):
        self._note_clock("arenas")
        self._recorders.watch_arenas(list(map(self._cluster.store, self._hosts)))

    def _note_clock(self, record):
        """The recorders use this machine's clock, which a reboot sets anew."""
        self._run_dir.note(record, offset_ns=self._run_dir.offset_ns)

    def _play(self, duration_s):
        self._reach(0)
        self._monitor.begin_footprints()
        failures = ((self._plan.first_failure_s(host), host) for host in self._hosts)
        for failure_s, host in sorted(f for f in failures if f[0] and self._now_s() < f[0]):
            self._reach(failure_s - _WEIGH_LEAD_S)
            note_damage(self._cluster, self._programs, self._run_dir, host)
        self._reach(duration_s)
        self._monitor.note_footprints()

    def _inspect_and_read_back(self):
        failed = self._plan.failed_for_good()
        by_host = {host: [] for host in self._hosts if host not in failed}
        if not by_host:
            return
        for name in surviving_sessions(self._run_dir):
            host = self._plan.last_owners[self._scenario.plan_of(name).name].host
            if host in by_host:
                by_host[host].append(name)
        self._inspect("end", [name for names in by_host.values() for name in names], skip=failed)
        # The other machines stop on time, and after that every block would seem lost.
        if self._now_s() >= self._end_s():
            raise LabError("no time is left for the read-back: raise --closing")
        readers = [self._start_reader(host, names) for host, names in by_host.items()]
        wait_until(lambda: _have_ended(readers), self._end_s() - self._now_s())
        for reader in readers:
            reader.kill()
        self._run_dir.note("run", read_back=all(reader.exit_code() == 0 for reader in readers))

    def _start_reader(self, host, names):
        writer = len(self._plan.parts) + host.index
        command = commands.read_back(names, host, self._seeds(f"final-{writer}"))
        reader = self._start_client(f"final-{writer}", writer, 0)
        reader.send(command)
        reader.close_input()
        return reader.process

    def _inspect(self, when, names, skip):
        with self._programs.start_probe() as probe:
            own_addresses = list(map(self._cluster.address, self._hosts))
            inspector = Inspector(probe, own_addresses, {host.name for host in skip})
            try:
                inspector.find_nodes()
                for observation in inspector.observe(names, linearizable=True):
                    until_ns = observation["until"] + self._run_dir.offset_ns
                    self._run_dir.note(
                        "holders", **observation | {"until": until_ns, "inspection": when}
                    )
            except Unreachable as error:
                raise LabError(f"the look {when} failed: {error}") from None
        self._run_dir.note("run", **{f"looked_{when}": True})

    def _is_to_play(self, part):
        return part.host in self._hosts and self._now_s() < (part.begins_s or 0)

    def _launch(self, part):
        generator = self._start_client(part.name, part.writer, part.buffer_bytes)
        if part.begins_s is None:
            generator.send(part.first_command(self._seeds(part.name)))
        return generator

    def _send_timetable(self, part, generator):
        start_ns = self._plan.start_ns - self._run_dir.offset_ns
        generator.send(commands.start(start_ns, self._scenario.workload.duration_s))
        if part.begins_s is not None:
            generator.send(part.first_command(self._seeds(part.name)))
        for command in part.later_commands:
            generator.send(command)
        generator.close_input()

    def _start_client(self, name, writer, buffer_bytes):
        history = self._run_dir.history / f"{name}.jsonl"
        clock = {"clock": self._host.name, "offset_ns": self._run_dir.offset_ns}
        clock["skew_ns"] = round(self._machine.skew_s * NS_PER_S)
        history.write_text(json.dumps(clock) + "\n")
        flags = ["--history", history, "--writer", writer, "--buffer-bytes", buffer_bytes]
        process = self._processes.start(name, [self._programs.load, *flags], piped=True)
        return Generator(process, buffer_bytes)

    def _seeds(self, process_name):
        return commands.seeds_for(self._cluster.addresses(), self._scenario.seed, process_name)

    def _end_s(self):
        return self._scenario.workload.duration_s + self._machine.settle_s + self._machine.closing_s

    def _now_s(self):
        return (time.monotonic_ns() + self._run_dir.offset_ns - self._plan.start_ns) / NS_PER_S

    def _reach(self, time_s) -> bool:
        """Sleeps until then, and says whether it was still to come."""
        left_s = time_s - self._now_s()
        time.sleep(max(0, left_s))
        return left_s > 0


def _await_cue(step) -> str:
    """Says that this machine is ready for the step, and gives the line that answers."""
    print(step, flush=True)
    if not (line := sys.stdin.readline()):
        raise LabError(f"the input ended before the cue to {step}")
    return line


def _have_ended(processes):
    return all(process.exit_code() is not None for process in processes)
