"""The client processes of a run: one for each host, one for each resume, and the final readers."""

import contextlib
import json
import signal
import time

from lab.errors import LabError
from lab.scenario.units import NS_PER_S

from . import commands
from .processes import wait_until

_READ_BACK_PROCESSES = 12


class Generator:
    """One shardkeep-load."""

    def __init__(self, process, buffer_bytes):
        self.process, self.name, self.buffer_bytes = process, process.name, buffer_bytes
        self.host = None
        self.is_shared = False

    def order(self, order):
        self.send(json.dumps(order))

    def send(self, line):
        # One that has ended by itself needs no more orders; a crash is reported elsewhere.
        with contextlib.suppress(BrokenPipeError, ValueError):
            self.process.popen.stdin.write(line.encode() + b"\n")
            self.process.popen.stdin.flush()

    def await_word(self, word):
        while (line := self.process.popen.stdout.readline()) != f"{word}\n".encode():
            if not line:
                raise LabError(f"{self.name} has ended:\n{self.process.last_words()}")

    def dismiss(self):
        with contextlib.suppress(BrokenPipeError):
            self.process.popen.stdin.close()

    def is_running(self) -> bool:
        return not self.process.killed and self.process.exit_code() is None


class Clients:
    def __init__(self, scenario, network, processes, programs, run_dir, addresses):
        self._scenario, self._network, self._processes = scenario, network, processes
        self._programs, self._run_dir, self._addresses = programs, run_dir, addresses
        self._generators = []
        self._standbys = []
        self._owners = {}  # Session -> its generator.
        self._frozen = set()
        self._start_ns = None

    def preload(self):
        by_host = {}
        for plan in self._scenario.sessions:
            by_host.setdefault(plan.first_host, []).append(plan)
        for host, plans in by_host.items():
            generator = self._spawn("host", sum(map(commands.load_buffer_bytes, plans)))
            generator.is_shared = True
            generator.order(self._place(generator, host, commands.preload, plans, host))
            self._owners |= {plan.name: generator for plan in plans}
        for generator in self._generators:
            generator.await_word("preloaded")

    def keep_standbys(self, steps, wait=False):
        """Starts processes until there is one, with buffers enough, for each move of `steps`."""
        needs = sorted(
            (self._need(move, step) for step in steps for move in step.moves), reverse=True
        )
        free = sorted(standby.buffer_bytes for standby in self._standbys)
        for need in needs:
            if free and free[-1] >= need:
                free.pop()
            else:
                self._standbys.append(self._spawn("resume", need))
        if wait:
            for standby in self._standbys:
                standby.await_word("ready")

    def start(self, start_ns):
        self._start_ns = start_ns
        for generator in self._generators:
            generator.order(self._start_order())

    def prepare_moves(self, step):
        """Does all that can be done ahead, and gives the function that does the rest."""
        heirs = []
        for move in sorted(step.moves, key=lambda move: -self._need(move, step)):
            need = self._need(move, step)
            heir, was_ready = self._take_standby(need)
            plan = self._scenario.by_name[move.session]
            order = self._place(heir, move.host, commands.resume, plan, move)
            heirs.append((move, heir, json.dumps(order), was_ready))
        return lambda: self._move(heirs)

    def freeze_on(self, hosts):
        for generator in self._generators:
            if generator.host in hosts:
                generator.process.signal(signal.SIGSTOP)
                self._frozen.add(generator)

    def kill_frozen_on(self, host):
        for generator in list(self._frozen):
            if generator.host == host:
                generator.process.kill()
                generator.process.wait()

    def reap(self):
        for generator in self._generators:
            if generator.process.exit_code() is not None:
                generator.process.wait()

    def finish(self, timeout_s):
        """Lets the calls under way end. What has not by then stays unanswered in the history."""
        working = [generator for generator in self._generators if generator not in self._frozen]
        for standby in self._standbys:
            standby.process.kill()
        self._await_end(working, timeout_s)

    def read_back(self, names, hosts, timeout_s):
        hosts = hosts[:: max(1, len(hosts) // _READ_BACK_PROCESSES)][:_READ_BACK_PROCESSES]
        readers = [self._spawn("final", 0) for _ in hosts]
        for i, (reader, host) in enumerate(zip(readers, hosts)):
            reader.order(
                self._place(reader, host, commands.read_back, names[i :: len(hosts)], host)
            )
        self._await_end(readers, timeout_s)

    def _await_end(self, generators, timeout_s):
        for generator in generators:
            generator.dismiss()
        wait_until(lambda: not any(generator.is_running() for generator in generators), timeout_s)
        for generator in generators:
            generator.process.kill()

    def _move(self, heirs):
        due_ns = time.monotonic_ns()
        for move, heir, _, _ in heirs:
            self._depose(self._owners[move.session], move)
            self._owners[move.session] = heir
        at_s = (due_ns - self._start_ns) / NS_PER_S
        for _, heir, order, _ in heirs:
            heir.send(f'{{"at_s": {at_s}, {order[1:]}')
        for move, heir, _, was_ready in heirs:
            self._run_dir.note("moves", t=due_ns, **move.record(heir.name), cold=not was_ready)

    def _depose(self, owner, move):
        if owner in self._frozen:
            return
        if owner.is_shared or move.zombie:
            owner.order(commands.depose(move))
        else:
            owner.process.kill()

    def _need(self, move, step):
        return commands.resume_buffer_bytes(self._scenario.by_name[move.session], move, step.at_s)

    def _take_standby(self, need):
        """The smallest that is large enough, else the largest, else a new one."""
        if not self._standbys:
            return self._spawn("resume", 0), False
        best = min(
            self._standbys, key=lambda s: (s.buffer_bytes < need, abs(s.buffer_bytes - need))
        )
        self._standbys.remove(best)
        return best, True

    def _spawn(self, role, buffer_bytes):
        writer = len(self._generators)
        name = f"{role}-{writer}"
        history = self._run_dir.history / f"{name}.jsonl"
        flags = ["--history", history, "--writer", writer, "--buffer-bytes", buffer_bytes]
        process = self._processes.start(name, [self._programs.load, *flags], piped=True)
        self._generators.append(generator := Generator(process, buffer_bytes))
        if self._start_ns and role == "resume":
            generator.order(self._start_order())
        return generator

    def _place(self, generator, host, make_order, *arguments):
        generator.host = host
        seeds = commands.seeds_for(self._addresses, self._scenario.seed, generator.name)
        path = self._network.namespace_path(host)
        return make_order(*arguments, seeds) | ({"namespace": path} if path else {})

    def _start_order(self):
        return commands.start(self._start_ns, self._scenario.workload.duration_s)
