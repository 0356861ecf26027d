"""A cluster of real processes for stress.py: loopback, one member of etcd, and no TLS."""

import argparse
import re
import shutil
import subprocess
import time
import urllib.request
from collections import defaultdict
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path

CLUSTER_ID = "00000000000001ab"
MOST_SEEDS = 1000  # A client sends its changes to its seeds, and to only a few other nodes.
HTTP = urllib.request.build_opener(urllib.request.ProxyHandler({}))
Figures = dict[str, float]
Process = subprocess.Popen[str]


def metrics(port: int) -> Figures:
    """Sums over the labels. A figure that is absent reads as 0."""
    found: Figures = defaultdict(float)
    text = HTTP.open(f"http://127.0.0.1:{port}/metrics", timeout=60).read().decode()
    for name, value in re.findall(r"^(\w+).* (\S+)$", text, re.MULTILINE):
        found[name.removeprefix("shardkeep_")] += float(value)
    return found


def cpu_s(process: Process | None) -> float:
    if not process:
        return 0
    with suppress(OSError):
        fields = Path(f"/proc/{process.pid}/stat").read_text().rsplit(")", 1)[1].split()
        return (int(fields[11]) + int(fields[12])) / 100
    return 0


def heap_bytes(process: Process | None) -> int:
    if not process:
        return 0
    with suppress(OSError, IndexError):
        status = Path(f"/proc/{process.pid}/status").read_text()
        return 1024 * int(re.findall(r"RssAnon:\s+(\d+)", status)[0])
    return 0


def time_until(is_so: Callable[[], object], limit_s: float, pause_s: float = 0.2) -> float:
    """Infinite if the limit passes first."""
    began = time.monotonic()
    while time.monotonic() - began < limit_s:
        with suppress(OSError):
            if is_so():
                return time.monotonic() - began
        time.sleep(pause_s)
    return float("inf")


class Cluster:
    """All of it on this machine. fleet.py has a subclass for one machine's part of it."""

    prefix = ""  # Of the names of its load's sessions.
    listens_on = "127.0.0.1"
    replays = True  # In an ordeal.
    dead_racks = 0  # The last so many.

    def __init__(self, options: argparse.Namespace, folder: Path, arenas: Path) -> None:
        self.options, self.folder, self.arenas = options, folder, arenas
        self.disks = arenas
        self.program = str(options.program or options.build / "shardkeep")
        self.port: int = options.port
        self.started: list[Process] = []
        self.nodes: dict[int, Process] = {}
        self.etcd: Process | None = None
        self.member_hosts = ["127.0.0.1"]
        self.own_member: int | None = 0
        self.own_nodes = list(range(options.nodes))

    def start(self) -> None:
        self.start_etcd()
        found = [self.program, "found", *self._catalog(), "--timeout=120"]
        subprocess.run(found, check=True, capture_output=True)
        for node in self.own_nodes:
            self.start_node(node)
        if time_until(lambda: all(map(self.is_ready, self.nodes)), 240) == float("inf"):
            raise SystemExit((self.folder / "log").read_text()[-2000:])

    def start_etcd(self) -> None:
        if (own := self.own_member) is None:
            return
        peers = [
            f"http://{host}:{self._member_port(member) + 1}"
            for member, host in enumerate(self.member_hosts)
        ]
        self.etcd = self._spawn(
            self.options.etcd_cores,
            self.options.etcd,
            f"--name=e{own}",
            f"--data-dir={self.folder}/etcd",
            f"--quota-backend-bytes={8 << 30}",
            f"--listen-client-urls=http://{self.listens_on}:{self._member_port(own)}",
            f"--advertise-client-urls=http://{self.members()[own]}",
            f"--listen-peer-urls=http://{self.listens_on}:{self._member_port(own) + 1}",
            f"--initial-advertise-peer-urls={peers[own]}",
            f"--initial-cluster={','.join(f'e{i}={url}' for i, url in enumerate(peers))}",
        )

    def start_node(self, node: int) -> None:
        disk = [f"--disk={self.options.disk}", f"--disk-dir={self.disks}/disk{node}"]
        self.nodes[node] = self._spawn(
            self.options.node_cores,
            self.program,
            "node",
            *self._catalog(),
            f"--rack=rack-{self.rack_of(node):03}",
            f"--name=n{node}",
            f"--dir={self.folder}/n{node}",
            f"--listen={self.listens_on}:{self._node_port(node)}",
            f"--advertise={self._address(node)}",
            f"--http=127.0.0.1:{self._node_port(node) + 1}",
            f"--memory={self.options.memory}",
            f"--arena={self.arenas}/n{node}",
            *(disk if self.options.disk else []),
            *self.options.node_flag,
        )

    def start_load(self, *flags: str, **values: object) -> Process:
        usual = {"seeds": self.seeds(), "prefix": "s/", "clients": self.options.clients} | values
        usual["prefix"] = f"{self.prefix}{usual['prefix']}"
        return self.start_program("shardkeep-stress", *flags, **usual)

    def start_replay(self, **values: object) -> Process:
        return self.start_program("shardkeep-etcd-replay", etcd=",".join(self.members()), **values)

    def start_program(self, program: str, *flags: str, **values: object) -> Process:
        words = [str(self.options.build / program), *(f"--{flag}" for flag in flags)]
        words += [f"--{name.replace('_', '-')}={value}" for name, value in values.items()]
        pipe = subprocess.PIPE
        self.started.append(subprocess.Popen(words, stdin=pipe, stdout=pipe, text=True))
        return self.started[-1]

    def stop(self) -> None:
        for process in self.started:
            process.kill()
        for process in self.started:
            process.wait()

    def meet(self) -> None:
        """Returns at the same instant on every machine."""

    def rack_of(self, node: int) -> int:
        return node % int(self.options.racks or self.options.nodes)

    def host_of(self, node: int) -> str:
        return "127.0.0.1"

    def known_nodes(self) -> list[int]:
        """Those that are taken to be up, on any machine."""
        return list(self.nodes)

    def seeds(self) -> str:
        return f"{CLUSTER_ID}@{','.join(map(self._address, self.known_nodes()[:MOST_SEEDS]))}"

    def members(self) -> list[str]:
        return [f"{host}:{self._member_port(i)}" for i, host in enumerate(self.member_hosts)]

    def etcd_metrics(self) -> Figures:
        own = self.own_member
        return defaultdict(float) if own is None else metrics(self._member_port(own))

    def command(self, *words: str) -> Process:
        command = [self.program, *words, "--seeds", self.seeds()]
        pipe, both = subprocess.PIPE, subprocess.STDOUT
        return subprocess.Popen(command, stdout=pipe, stderr=both, text=True)

    def is_ready(self, node: int) -> bool:
        url = f"http://127.0.0.1:{self._node_port(node) + 1}/readyz"
        with suppress(OSError):
            return bool(HTTP.open(url, timeout=60))
        return False

    def scrape(self) -> dict[int, Figures]:
        """The metrics of each node, by the id of its process."""

        def of(node: int) -> tuple[int, Figures]:
            with suppress(OSError):
                return self.nodes[node].pid, metrics(self._node_port(node) + 1)
            return self.nodes[node].pid, {}

        with ThreadPoolExecutor(8) as pool:
            return dict(pool.map(of, list(self.nodes)))

    def sums(self) -> Figures:
        sums: Figures = defaultdict(float)
        for figures in self.scrape().values():
            for name, value in figures.items():
                sums[name] += value
        return sums

    def heap_bytes(self) -> int:
        return sum(map(heap_bytes, self.nodes.values()))

    def memory_gb(self) -> float:
        heaps = sum(heap_bytes(p) for p in list(self.started) if p.returncode is None)
        return (heaps + shutil.disk_usage(self.arenas).used) / 1e9

    def _member_port(self, member: int) -> int:
        """The next is for its peers."""
        return self.port + 2 * member

    def _node_port(self, node: int) -> int:
        """The next is for HTTP."""
        return self.port + 2 * (len(self.member_hosts) + node)

    def _address(self, node: int) -> str:
        return f"{self.host_of(node)}:{self._node_port(node)}"

    def _catalog(self) -> list[str]:
        return [f"--cluster-id={CLUSTER_ID}", f"--etcd={','.join(self.members())}"]

    def _spawn(self, cores: str | None, *command: str) -> Process:
        words = ["taskset", "-c", cores, *command] if cores else command
        with (self.folder / "log").open("a") as log:
            self.started.append(subprocess.Popen(words, stdout=log, stderr=log, text=True))
        return self.started[-1]
