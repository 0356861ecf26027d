#!/usr/bin/env python3
"""What many small sessions cost, on real processes: loopback, one member of etcd, no TLS.

The steps run in order, and each prints one line. Numbers after a colon are a step's arguments.

  bench/scale/scale.py --nodes 96 grow:200000 idle:30 admin restart churn:600 kill:3 verify

It needs about 60 kB of memory for each session, and twice that after a repair.
"""

import argparse
import json
import re
import signal
import subprocess
import tempfile
import time
import urllib.request
from collections import defaultdict
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path

CLUSTER_ID = "00000000000001ab"
RACKS = 24
HTTP = urllib.request.build_opener(urllib.request.ProxyHandler({}))
Figures = dict[str, float]


def metrics(port: int) -> Figures:
    found: Figures = defaultdict(float)
    text = HTTP.open(f"http://127.0.0.1:{port}/metrics", timeout=60).read().decode()
    for name, value in re.findall(r"^(\w+).* (\S+)$", text, re.MULTILINE):
        found[name.removeprefix("shardkeep_")] += float(value)
    return found


def cpu_s(pid: int) -> float:
    fields = Path(f"/proc/{pid}/stat").read_text().rsplit(")", 1)[1].split()
    return (int(fields[11]) + int(fields[12])) / 100


def heap_bytes(pid: int) -> int:
    return 1024 * int(re.findall(r"RssAnon:\s+(\d+)", Path(f"/proc/{pid}/status").read_text())[0])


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
    def __init__(self, options: argparse.Namespace, folder: Path, arenas: Path) -> None:
        self.options, self.folder, self.arenas = options, folder, arenas
        self.program = str(options.build / "shardkeep")
        self.port: int = options.port
        self.started: list[subprocess.Popen[bytes]] = []
        self.nodes: dict[int, subprocess.Popen[bytes]] = {}

    def start(self) -> None:
        client, peer = (f"http://127.0.0.1:{self.port + i}" for i in (0, 1))
        self.etcd = self._spawn(
            "etcd",
            f"--data-dir={self.folder}/etcd",
            f"--quota-backend-bytes={6 << 30}",
            f"--listen-client-urls={client}",
            f"--advertise-client-urls={client}",
            f"--listen-peer-urls={peer}",
            f"--initial-advertise-peer-urls={peer}",
            f"--initial-cluster=default={peer}",
        )
        subprocess.run([self.program, "found", *self._catalog()], check=True, capture_output=True)
        for node in range(self.options.nodes):
            self.start_node(node)
        if time_until(lambda: all(map(self.is_ready, self.nodes)), 60) == float("inf"):
            raise SystemExit((self.folder / "log").read_text()[-2000:])

    def start_node(self, node: int) -> None:
        self.nodes[node] = self._spawn(
            self.program,
            "node",
            *self._catalog(),
            f"--rack=rack-{node % RACKS:02}",
            f"--name=n{node}",
            f"--dir={self.folder}/n{node}",
            f"--listen=127.0.0.1:{self.port + 2 + 2 * node}",
            f"--http=127.0.0.1:{self._http_port(node)}",
            f"--memory={self.options.memory}",
            f"--arena={self.arenas}/n{node}",
        )

    def stop(self) -> None:
        for process in self.started:
            process.kill()
        for process in self.started:
            process.wait()

    def seeds(self) -> str:
        addresses = (f"127.0.0.1:{self.port + 2 + 2 * node}" for node in self.nodes)
        return f"{CLUSTER_ID}@{','.join(addresses)}"

    def command(self, *words: str) -> "subprocess.Popen[bytes]":
        command = [self.program, *words, "--seeds", self.seeds()]
        return subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL)

    def counters(self) -> Figures:
        sums: Figures = defaultdict(float)
        for node in self.nodes:
            for name, value in metrics(self._http_port(node)).items():
                if name.endswith("_total"):
                    sums[f"{self.nodes[node].pid} {name.removesuffix('_total')}"] = value
        return sums

    def is_ready(self, node: int) -> bool:
        return bool(HTTP.open(f"http://127.0.0.1:{self._http_port(node)}/readyz", timeout=60))

    def total(self, *names: str) -> list[float]:
        each = [metrics(self._http_port(node)) for node in self.nodes]
        return [sum(figures[name] for figures in each) for name in names]

    def used(self, since: Figures | None = None) -> Figures:
        now = {
            "s": time.monotonic(),
            "nodes_cpu_s": sum(cpu_s(process.pid) for process in self.nodes.values()),
            "etcd_cpu_s": cpu_s(self.etcd.pid),
            "proposals": metrics(self.port)["etcd_server_proposals_committed_total"],
        }
        return {name: value - (since or {}).get(name, 0) for name, value in now.items()}

    def _http_port(self, node: int) -> int:
        return self.port + 3 + 2 * node

    def _catalog(self) -> list[str]:
        return [f"--cluster-id={CLUSTER_ID}", f"--etcd=127.0.0.1:{self.port}"]

    def _spawn(self, *command: str) -> "subprocess.Popen[bytes]":
        with (self.folder / "log").open("a") as log:
            self.started.append(subprocess.Popen(command, stdout=log, stderr=log))
        return self.started[-1]


class Steps:
    def __init__(self, cluster: Cluster) -> None:
        self.cluster = cluster
        self.sessions = 0
        self._heap_when_empty = self._heap()

    def grow(self, to: int, limit_s: int = 3600) -> Figures:
        figures = self._load("create", "s/", range(self.sessions, to), limit_s)
        self.sessions += int(figures["done"] + figures["errors"])
        return figures

    def verify(self, limit_s: int = 3600) -> Figures:
        return self._load("open", "s/", range(self.sessions), limit_s)

    def idle(self, seconds: int = 30) -> Figures:
        before = self.cluster.used()
        time.sleep(seconds)
        used = self.cluster.used(before)
        return {
            "nodes_cores": used["nodes_cpu_s"] / used["s"],
            "etcd_cores": used["etcd_cpu_s"] / used["s"],
            "heap_kB_each": (self._heap() - self._heap_when_empty) / max(self.sessions, 1) / 1e3,
        }

    def admin(self) -> Figures:
        took = {}
        for words in (["status"], ["ok-to-stop", "n2"], ["ls"]):
            began = time.monotonic()
            with self.cluster.command(*words) as running:
                assert running.stdout
                if words == ["ls"] and running.stdout.readline():
                    took["ls_first_page_s"] = time.monotonic() - began
                running.stdout.read()
            if running.returncode:
                took[f"{words[0]}_exit"] = float(running.returncode)
            took[f"{words[0]}_s"] = time.monotonic() - began
        return took

    def listing(self, seconds: int = 10) -> Figures:
        """Creates sessions for that long by themselves, and then beside `ls`."""
        alone = self.grow(10**9, seconds)["per_s"]
        with ThreadPoolExecutor() as pool:
            beside = pool.submit(self.grow, 10**9, seconds)
            while not beside.done():
                self.cluster.command("ls").communicate()
        return {"per_s_alone": alone, "per_s_beside_ls": beside.result()["per_s"]}

    def restart(self, limit_s: int = 120) -> Figures:
        self.cluster.nodes[2].terminate()
        self.cluster.nodes[2].wait()
        self.cluster.start_node(2)
        return {"ready_s": time_until(lambda: self.cluster.is_ready(2), limit_s)}

    def churn(self, seconds: int = 600) -> Figures:
        """Creates and deletes in turn. The slots that are left over must not grow in number."""
        (slots,), before, turns, deleted = self.cluster.total("slots"), self.cluster.used(), 0, 0.0
        while time.monotonic() - before["s"] < seconds:
            turns += 1
            made = self._load("create", f"churn{turns}/", range(10**9), 2)
            tried = range(int(made["done"] + made["errors"]))
            deleted += self._load("delete", f"churn{turns}/", tried, 600)["done"]
        used = self.cluster.used(before)
        return {
            "per_s": deleted / used["s"],
            "nodes_cpu_ms_each": 1e3 * used["nodes_cpu_s"] / max(deleted, 1),
            "proposals_each": used["proposals"] / max(deleted, 1),
            "slots_left_over": self.cluster.total("slots")[0] - slots,
        }

    def kill(self, racks: int = 3, limit_s: int = 600) -> Figures:
        cluster = self.cluster
        for node in [node for node in cluster.nodes if node % RACKS >= RACKS - racks]:
            cluster.nodes.pop(node).kill()
        (rolls,), before = cluster.total("repair_rolls_total"), cluster.used()

        def is_repaired() -> bool:
            now, *left = cluster.total(
                "repair_rolls_total", "sessions_in_repair", "sessions_waiting"
            )
            return now > rolls and not any(left)

        took = time_until(is_repaired, limit_s, pause_s=1)
        now, lost = cluster.total("repair_rolls_total", "blocks_lost")
        return cluster.used(before) | {"s": took, "rolled": now - rolls, "blocks_lost": lost}

    def _heap(self) -> int:
        return sum(heap_bytes(process.pid) for process in self.cluster.nodes.values())

    def _load(self, mode: str, prefix: str, numbers: range, limit_s: int) -> Figures:
        options, before = self.cluster.options, self.cluster.used()
        words = [options.build / "shardkeep-many", self.cluster.seeds(), mode, prefix]
        words += [numbers.start, numbers.stop, options.nodes // 3, limit_s]
        ran = json.loads(subprocess.check_output(list(map(str, words))))
        used, done = self.cluster.used(before), max(ran["done"], 1)
        return {
            "done": ran["done"],
            "errors": ran["errors"],
            "per_s": ran["done"] / ran["s"],
            "nodes_cpu_ms_each": 1e3 * used["nodes_cpu_s"] / done,
            "etcd_cpu_ms_each": 1e3 * used["etcd_cpu_s"] / done,
            "proposals_each": used["proposals"] / done,
        }


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("steps", nargs="+")
    parser.add_argument("--build", type=Path, default=Path("build"))
    parser.add_argument("--nodes", type=int, default=RACKS)
    parser.add_argument("--memory", default="128MiB", help="of each node")
    parser.add_argument("--port", type=int, default=23600, help="the first, of two for each node")
    parser.add_argument("--counters", help="also print each step's counters that match this")
    options = parser.parse_args()
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    with (
        tempfile.TemporaryDirectory() as folder,
        tempfile.TemporaryDirectory(dir="/dev/shm") as arenas,
    ):
        cluster = Cluster(options, Path(folder), Path(arenas))
        try:
            cluster.start()
            steps = Steps(cluster)
            for name, *numbers in (step.split(":") for step in options.steps):
                before = cluster.counters()
                figures = getattr(steps, name)(*map(int, numbers))
                for key, value in cluster.counters().items():
                    counter, rise = key.split()[1], value - before[key]
                    if rise and options.counters and re.search(options.counters, counter):
                        figures[counter] = figures.get(counter, 0) + rise
                shown = " ".join(f"{key}={round(value, 2):g}" for key, value in figures.items())
                print(f"{steps.sessions} sessions, {name}: {shown}", flush=True)
        finally:
            cluster.stop()


if __name__ == "__main__":
    main()
