"""Starts a cluster with `shardkeep up`, starts client processes, and injects faults into both."""

import contextlib
import json
import os
import random
import select
import shutil
import signal
import subprocess
import sys
import time
from pathlib import Path
from typing import Self

import shardkeep

from .record import Recorder
from .recording_client import RecordingClient

PROGRAM = Path(shardkeep.__file__).parent / "bin" / "shardkeep"
ARENA_LABEL_BYTES = 64
ARENA_MAGIC = b"SKPARENA"


class Process:
    """Held by a descriptor, so that no signal can reach a later process with the same number."""

    def __init__(self, name, command, log, pid=None, rack="", arena="", address="", **rest):
        self.name, self.command, self.log, self.rack, self.arena = name, command, log, rack, arena
        self.address = address
        self._child = None
        self._pidfd = os.pidfd_open(pid) if pid else None

    def start(self) -> None:
        if self._pidfd is None:
            with open(self.log, "ab") as log:
                root = Path(__file__).parents[1]
                self._child = subprocess.Popen(self.command, stdout=log, stderr=log, cwd=root)
            self._pidfd = os.pidfd_open(self._child.pid)

    def send(self, number: int) -> None:
        if self._pidfd is not None:
            with contextlib.suppress(ProcessLookupError):
                signal.pidfd_send_signal(self._pidfd, number)

    def has_died(self) -> bool:
        return self._pidfd is not None and bool(select.select([self._pidfd], [], [], 0)[0])

    def exit_code(self) -> int | None:
        """It is known only of a process that the audit has started itself."""
        return self._child.poll() if self._child else None

    def wait(self) -> None:
        if self._pidfd is not None:
            if not select.select([self._pidfd], [], [], 60)[0]:
                raise TimeoutError(f"{self.name} does not stop: see {self.log}")
            os.close(self._pidfd)
            self._pidfd = None
        if self._child:
            self._child.wait()


def has_arena(node: Process) -> bool:
    return os.path.exists(node.arena) and os.path.getsize(node.arena) > 0


def has_label(node: Process) -> bool:
    """A node takes an arena without one for another program's, unless it is all zeros."""
    if not has_arena(node):
        return False
    with open(node.arena, "rb") as arena:
        return arena.read(len(ARENA_MAGIC)) == ARENA_MAGIC


class Cluster:
    def __init__(self, folder: Path, seed: str, flags: list[str], is_secure: bool):
        self.folder, self.flags = folder, flags
        self.tls = folder / "tls" if is_secure else None
        self.rng = random.Random(seed)
        self.workers: list[Process] = []
        self.worker_prefix: list[str] = []  # A command under which workers run.
        self.nodes: list[Process] = []
        self.etcd: list[Process] = []

    def __enter__(self) -> Self:
        self.folder.mkdir(parents=True)
        self.record = Recorder(self.folder, "director")
        up = [PROGRAM, "up", "--detach", f"--dir={self.folder}", *self.flags]
        if self.tls:
            subprocess.run([PROGRAM, "certs", self.tls], check=True, stdout=subprocess.DEVNULL)
            up.append(f"--tls={self.tls}")
            os.environ["SHARDKEEP_TLS"] = str(self.tls / "ca.pem")
            os.environ["SHARDKEEP_TOKEN"] = self.token("--admin")
        subprocess.run(up, check=True, stdout=subprocess.DEVNULL)
        described = json.loads((self.folder / "cluster.json").read_text())
        self.seeds, self.data = described["seeds"], Path(described["data"])
        self.nodes = [Process(**node) for node in described["nodes"]]
        self.etcd = [Process(**member) for member in described["etcd"]]
        self.racks = sorted({node.rack for node in self.nodes})
        return self

    def __exit__(self, *exception) -> None:
        self.stop(self.workers + self.nodes + self.etcd)
        for copy in self.folder.glob("*.arena"):
            copy.unlink()
        subprocess.run(
            [PROGRAM, "down", f"--dir={self.folder}"], stdout=subprocess.DEVNULL, check=False
        )
        if self.tls:
            del os.environ["SHARDKEEP_TLS"], os.environ["SHARDKEEP_TOKEN"]

    def token(self, *flags: str) -> str:
        return subprocess.check_output([PROGRAM, "token", self.tls, *flags], text=True).strip()

    def connect(self, timeout_s: float = 30, token: str | None = None) -> RecordingClient:
        return RecordingClient(self.seeds, self.record, timeout_s, token)

    def ask(self, *arguments: str, timeout_s: int = 10) -> str:
        """Runs the `shardkeep` program. Gives nothing if it fails."""
        command = [PROGRAM, *arguments, f"--seeds={self.seeds}", f"--timeout={timeout_s}"]
        done = subprocess.run(command, capture_output=True, text=True, check=False)
        self.record.note("program", arguments=arguments, exit_code=done.returncode)
        return done.stdout if done.returncode == 0 else ""

    def status(self) -> dict | None:
        return json.loads(self.ask("status", "--json") or "null")

    def in_racks(self, racks) -> list[Process]:
        return [node for node in self.nodes if node.rack in racks]

    def start_worker(self, role: str) -> None:
        name = f"{role}-{self.rng.getrandbits(32):08x}"
        arguments = [self.seeds, str(self.folder), name, name]
        python = [
            sys.executable,
            "-X",
            "faulthandler",
        ]  # So that a crash leaves a trace in the log.
        command = [*self.worker_prefix, *python, "-m", "audit.worker", *arguments]
        self.workers.append(Process(name, command, self.folder / "logs" / f"{name}.log"))
        self.workers[-1].start()

    def send(self, processes: list[Process], number: signal.Signals) -> None:
        self.record.note("fault", what=number.name, to=[process.name for process in processes])
        for process in processes:
            if process.has_died():
                said = f"{process.name} ended with {process.exit_code()}: see {process.log}"
                self.record.note("death", message=said)
        for process in processes:
            process.send(number)

    def stop(self, processes: list[Process], number=signal.SIGKILL) -> None:
        self.send(processes, number)
        for process in processes:
            process.wait()

    def start(self, processes: list[Process]) -> None:
        self.record.note("fault", what="start", to=[process.name for process in processes])
        for process in processes:
            process.start()

    def cut_power(self, nodes: list[Process]) -> None:
        self.stop(nodes)
        self.record.note("fault", what="wipe", to=[node.name for node in nodes])
        for node in nodes:
            Path(node.arena).unlink(missing_ok=True)

    def copy_arena(self, node: Process) -> None:
        """Keeps the earlier copy if the node was stopped before it had made an arena."""
        if has_arena(node):
            shutil.copyfile(node.arena, self.folder / f"{node.name}.arena")

    def restore_arena(self, node: Process) -> None:
        """Puts back the copy, if there is one."""
        if (copy := self.folder / f"{node.name}.arena").exists():
            self.record.note("fault", what="old arena", to=[node.name])
            shutil.copyfile(copy, node.arena)

    def corrupt(self, node: Process) -> None:
        """Flips bytes where docs/internals/arena.md has the fragments, and a few in the table."""
        deadline = time.monotonic() + 60
        while not has_label(node) and time.monotonic() < deadline:  # It has only just been started.
            time.sleep(0.05)
        self.record.note("fault", what="corrupt", to=[node.name])
        with open(node.arena, "r+b", buffering=0) as arena:
            size = arena.seek(0, os.SEEK_END)
            offsets = [size - 1 - self.rng.randrange(4 << 20) for _ in range(2000)]
            offsets += [self.rng.randrange(ARENA_LABEL_BYTES, 1 << 16) for _ in range(10)]
            for offset in offsets:
                flipped = os.pread(arena.fileno(), 1, offset)[0] ^ 0x5A
                os.pwrite(arena.fileno(), bytes([flipped]), offset)

    def declare_damage(self, racks: int, is_passing: bool = False) -> str:
        """Until the call is ended, up to this many racks may be failing, or awaiting repair.

        Damage that `is_passing` leaves enough of every block, and so excuses only *lost for now*.
        """
        return self.record.begin("damage", racks=racks, is_passing=is_passing)
