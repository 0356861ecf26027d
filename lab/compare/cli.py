"""Defines the options of `tools/lab compare`, and runs each test on each system in turn."""

import json
import os
import platform
import secrets
import sys
import time
from pathlib import Path

from lab.backends.testbed import fresh_testbed
from lab.errors import LabError
from lab.programs import PROJECT
from lab.scenario.scenario import Scenario
from lab.scenario.workload import read_document

from . import install, own_trials
from .mooncake_store import MooncakeStore
from .plot import draw
from .redis_cluster import LeanRedisCluster, RedisCluster
from .summary import judge, summarize
from .trials import Trial, kind_of

WORKLOADS = {
    "resume": "peers.toml",
    "write": "write-cost.toml",
    "read": "read-cost.toml",
    "write-small": "write-small.toml",
    "read-small": "read-small.toml",
}
PEERS = {peer.NAME: peer for peer in (RedisCluster, LeanRedisCluster, MooncakeStore)}
SYSTEMS = ("shardkeep", *PEERS)


def compare(arguments) -> int:
    programs = install.build(arguments.build)
    if arguments.install:
        return install.install_mooncake(programs) or 0
    return _measure_and_publish(arguments, programs)


def kind_in(test: str) -> str:
    return test.removesuffix("-small")


def add_options(add):
    add("--seeds", type=int, nargs="+", help="one pass for each (default: fresh ones)")
    add("--repeat", type=int, default=1, help="passes with fresh seeds (default: 1)")
    add("--tests", nargs="+", choices=WORKLOADS, default=WORKLOADS)
    add("--systems", nargs="+", choices=SYSTEMS, default=SYSTEMS)
    help = "change a workload as the lab does, as in write:duration=5s"
    add("--set", metavar="TEST:KEY=VALUE", action="append", default=[], help=help)
    help = "change a peer's setting, as in redis:io-threads=2 or mooncake:MC_TCP_SLICE_SIZE=65536"
    add("--tune", metavar="PEER:KEY=VALUE", action="append", default=[], help=help)
    add("--out", type=Path, default=PROJECT / "out" / "peers", help="for the JSON, plot and logs")
    add("--build", metavar="DIR", help="use the programs there as they are")
    add("--install", action="store_true", help="install and build, but measure nothing")


def _measure_and_publish(arguments, programs):
    for option, names in ((arguments.set, WORKLOADS), (arguments.tune, PEERS)):
        for change in option:
            if change.partition(":")[0] not in names or "=" not in change:
                raise LabError(f"{change} should be NAME:KEY=VALUE, for {' or '.join(names)}")
    seeds = arguments.seeds or [secrets.randbits(31) for _ in range(arguments.repeat)]
    machine = {"cores": len(os.sched_getaffinity(0)), "kernel": platform.release()}
    machine["load_before"] = os.getloadavg()[0]
    rows = [row for seed in seeds for row in _Pass(arguments, programs, seed).run()]

    results = {"machine": machine, "seeds": seeds, "changes": arguments.set + arguments.tune}
    results |= {"rows": rows, "targets": judge(rows)}
    (arguments.out / "peers.json").write_text(json.dumps(results, indent=1) + "\n")
    if not draw(rows, arguments.out / "peers.png"):
        print("lab: install matplotlib to get a plot", file=sys.stderr)
    print(summarize(results), flush=True)
    return 1 if any("failure" in row for row in rows) else 0


class _Pass:
    """Every test once for every system. A row has the figures of one, or why there are none."""

    def __init__(self, arguments, programs, seed):
        self._arguments, self._programs, self._seed = arguments, programs, seed

    def run(self):
        for test in self._arguments.tests:
            for system in self._arguments.systems:
                began_s = time.monotonic()
                for row in self._rows(test, system):
                    took_s = time.monotonic() - began_s
                    print(f"[{took_s:3.0f} s] {test}: {row}", file=sys.stderr, flush=True)
                    yield {"seed": self._seed, "test": test} | row

    def _rows(self, test, system):
        logs = self._arguments.out / "logs" / f"{self._seed}-{test}-{system}"
        try:
            if system == "shardkeep":
                ours = (kind_in(test), *self._workload(test), self._seed, self._programs, logs)
                yield {"system": system} | own_trials.play(*ours)
            else:
                for mode, figures in self._theirs(test, PEERS[system], logs):
                    yield {"system": system, "mode": mode} | figures
        except (LabError, OSError) as error:
            yield {"system": system, "failure": str(error)}

    def _theirs(self, test, peer, logs):
        scenario = Scenario(read_document(*self._workload(test)), self._seed)
        kind = kind_in(test)
        if kind_of(scenario) != kind:
            raise LabError(f"{scenario.workload.name} is no longer a {kind} test")
        if peer is MooncakeStore:
            install.install_mooncake(self._programs)
        tuning = dict(
            change.split("=", 1) for change in _meant_for(peer.NAME, self._arguments.tune)
        )

        def trial(testbed):
            return Trial(scenario, testbed, peer(scenario, testbed, self._programs, tuning))

        if kind == "resume":
            for mode in peer.MODES:
                with fresh_testbed(logs / mode) as testbed:
                    yield mode, trial(testbed).storm(mode)
            return
        with fresh_testbed(logs) as testbed:
            loaded = trial(testbed)
            for mode in peer.MODES if kind == "read" else peer.MODES[:1]:
                yield mode, loaded.flat_out(kind, mode)

    def _workload(self, test):
        return PROJECT / "workloads" / WORKLOADS[test], _meant_for(test, self._arguments.set)


def _meant_for(name, changes):
    return [change.partition(":")[2] for change in changes if change.startswith(f"{name}:")]
