"""The processes that run.py measures: a cluster with TLS, the bare server, and their clients."""

import contextlib
import json
import os
import re
import signal
import subprocess
import tempfile
import time
import urllib.request
from collections.abc import Sequence
from dataclasses import dataclass
from pathlib import Path

BARE_COMMANDS = ("pull", "push")
BARE_ARENA_MIB = 1024
Cores = Sequence[int]


@dataclass(frozen=True)
class Sample:
    """One measurement. `busiest_share` is the part of the bytes that the busiest server sent."""

    gib: float
    s: float
    client_cpu_s: float
    server_cpu_s: float
    busiest_share: float

    @property
    def gbit(self) -> float:
        return self.gib * 2**33 / 1e9


class Rig:
    """Starts the servers on `cores`. They end with `stack`."""

    def __init__(
        self, stack: contextlib.ExitStack, build: Path, cores: Cores, flags: list[str]
    ) -> None:
        self._shardkeep, self._program = build / "shardkeep", build / "shardkeep-roofline"
        folder = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        tls, where = folder / "tls", f"--dir={folder}/cluster"
        _run(self._shardkeep, "certs", tls)
        os.environ["SHARDKEEP_TLS"] = str(tls / "ca.pem")
        os.environ["SHARDKEEP_TOKEN"] = _run(self._shardkeep, "token", tls, "--admin").strip()
        _run(*_on(cores), self._shardkeep, "up", "--detach", where, f"--tls={tls}", *flags)
        stack.callback(_run, self._shardkeep, "down", where)
        cluster = json.loads((folder / "cluster/cluster.json").read_text())
        self._seeds, self._nodes = cluster["seeds"], cluster["nodes"]
        self._bare = start(
            stack, self._program, "serve", cores, peer="127.0.0.1", mib=BARE_ARENA_MIB
        )
        self._address = line_from(self._bare)

    def measure(self, command: str, clients: Sequence[Cores], **options: object) -> Sample:
        """Runs the command on each of these sets of cores at once, each for its own part."""
        is_bare = command in BARE_COMMANDS
        options["peer"] = self._address if is_bare else self._seeds
        servers = [self._bare.pid] if is_bare else [node["pid"] for node in self._nodes]
        with contextlib.ExitStack() as stack:
            processes = [
                start(stack, self._program, command, cores, part=part, **options)
                for part, cores in enumerate(clients)
            ]
            for process in processes:
                line_from(process)
            sent_before, cpu_before_s = self._bytes_sent(), _cpu_s(servers)
            for process in processes:
                print(file=process.stdin, flush=True)
            rows = [json.loads(line_from(process)) for process in processes]
            server_cpu_s = _cpu_s(servers) - cpu_before_s
        if any(process.returncode for process in processes):
            raise RuntimeError(f"{command} failed")
        most_sent = max(now - was for now, was in zip(self._bytes_sent(), sent_before, strict=True))
        moved = sum(row["bytes"] for row in rows)
        return Sample(
            gib=moved / 2**30,
            s=max(row["s"] for row in rows),
            client_cpu_s=sum(row["cpu_s"] for row in rows),
            server_cpu_s=server_cpu_s,
            busiest_share=1 if is_bare else min(most_sent / moved, 1),
        )

    def kill_busiest(self, count: int) -> None:
        """These hold data fragments. Repair is paused, so that every later read has to decode."""
        _run(self._shardkeep, "repair", "--pause", "--seeds", self._seeds)
        for _ in range(count):
            sent = self._bytes_sent()
            os.kill(self._nodes.pop(sent.index(max(sent)))["pid"], signal.SIGKILL)

    def isolate_busiest(self, elsewhere: Cores) -> None:
        """Moves the other nodes off its cores, and counts their processor time no more."""
        sent = self._bytes_sent()
        busiest = self._nodes.pop(sent.index(max(sent)))
        for node in self._nodes:
            for thread in Path(f"/proc/{node['pid']}/task").iterdir():
                with contextlib.suppress(ProcessLookupError):
                    os.sched_setaffinity(int(thread.name), elsewhere)
        self._nodes = [busiest]

    def delete(self, session: str) -> None:
        _run(self._shardkeep, "rm", session, "--seeds", self._seeds)

    def _bytes_sent(self) -> list[float]:
        return [_bytes_sent_by(node["http"]) for node in self._nodes]


def start(
    stack: contextlib.ExitStack,
    program: Path,
    command: str,
    cores: Cores = (),
    /,
    **options: object,
) -> "subprocess.Popen[str]":
    flags = [f"--{name.replace('_', '-')}={value}" for name, value in options.items()]
    words = [*(_on(cores) if cores else []), str(program), command, *flags]
    pipe = subprocess.PIPE
    return stack.enter_context(subprocess.Popen(words, stdin=pipe, stdout=pipe, text=True))


def _bytes_sent_by(address: str) -> float:
    with urllib.request.urlopen(f"http://{address}/metrics", timeout=30) as page:
        found = re.search(r"^[^#\n]*net.bytes_sent\S* (\S+)$", page.read().decode(), re.MULTILINE)
    return float(found[1]) if found else 0


def _cpu_s(pids: list[int]) -> float:
    # This is how Linux numbers the clock of a process's processor time.
    return sum(time.clock_gettime(~pid << 3 | 2) for pid in pids)


def line_from(process: "subprocess.Popen[str]") -> str:
    line = process.stdout.readline().strip() if process.stdout else ""
    if not line:
        raise RuntimeError(f"{process.args!r} failed")
    return line


def _on(cores: Cores) -> list[str]:
    return ["taskset", "--cpu-list", ",".join(map(str, cores))]


def _run(*command: str | Path) -> str:
    return subprocess.run(command, check=True, stdout=subprocess.PIPE, text=True).stdout
