#!/usr/bin/env python3
"""Plays the steps of stress.py on several machines. Give each the same words, but for --index.

  bench/scale/fleet.py --hosts a,b,c,d,e --members 3 --index 4 --dir /data --nodes 100 grow:5000

The first hosts run etcd's members. The others share the racks, and each has sessions and a load of
its own, so a step's numbers are for one machine. Only four replay. All wait for each other through
etcd. There is no TLS, so use a private network. fleet_summary.py sums up what they print.

To cut the power, end the steps with `idle`, and switch the machines off during it. Then run this
again with the same --dir, and `cut` as the first step. The steps:
"""

import argparse
import base64
import json
import os
import random
import signal
import socket
import tempfile
import threading
import time
from collections.abc import Callable
from pathlib import Path

from costs import show, sizes
from machine_use import watch_use
from processes import HTTP, Cluster, Process, cpu_s, time_until
from steps import Steps
from stress import make_parser, play_step

LONGEST_WAIT_S = 900
SAMPLE_S = 10
REPLAYING_MACHINES = 4  # Each has four clerks, and no cluster has more than 16.
ETCD_RATES = {
    "proposals": "etcd_server_proposals_committed_total",
    "calls": "grpc_server_started_total",
    "puts": "etcd_mvcc_put_total",
    "ranges": "etcd_mvcc_range_total",
    "log_flushes": "etcd_disk_wal_fsync_duration_seconds_count",
    "log_flush_share": "etcd_disk_wal_fsync_duration_seconds_sum",
    "commit_share": "etcd_disk_backend_commit_duration_seconds_sum",
    "apply_share": "etcd_server_apply_duration_seconds_sum",
    "elections": "etcd_server_leader_changes_seen_total",
}


def encoded(text: str) -> str:
    return base64.b64encode(text.encode()).decode()


def addresses_of(hosts: str) -> list[str]:
    """Nodes would look a name up for every connection."""
    return [socket.gethostbyname(host) for host in hosts.split(",")]


class Machine(Cluster):
    listens_on = "0.0.0.0"

    def __init__(self, options: argparse.Namespace, arenas: Path) -> None:
        super().__init__(options, options.dir, arenas)
        options.node_flag.append("--allow-insecure")
        self.disks = options.dir
        self.member_hosts = options.hosts[: options.members]
        self.node_hosts: list[str] = options.hosts[options.members :]
        self.own_member = options.index if options.index < options.members else None
        place = options.index - options.members
        self.own_nodes = [n for n in self.known_nodes() if self._place_of(n) == place]
        self.prefix = f"m{options.index}/"
        self.replays = place < REPLAYING_MACHINES
        self.step = ""

    def start_load(self, *flags: str, **values: object) -> Process:
        return super().start_load("phases", *flags, **values)

    def host_of(self, node: int) -> str:
        return self.node_hosts[self._place_of(node)]

    def known_nodes(self) -> list[int]:
        racks = (self.options.racks or self.options.nodes) - self.dead_racks
        return [node for node in range(self.options.nodes) if self.rack_of(node) < racks]

    def meet(self, at: str = "within") -> None:
        """After the longest wait it goes on without those that are missing."""
        own = {"key": encoded(f"meet/{self.step}/{at}/{self.options.index}")}
        time_until(lambda: self._ask_etcd("put", own | {"value": encoded(str(time.time()))}), 60)
        if time_until(lambda: self.have_all_met(at), LONGEST_WAIT_S, pause_s=1) == float("inf"):
            print("some machines are missing", flush=True)
        else:
            time.sleep(max(self._last_met + 3 - time.time(), 0))
            show(f"  met {at}", {"at": int(time.time())})

    def have_all_met(self, at: str) -> bool:
        prefix = f"meet/{self.step}/{at}"
        span = {"key": encoded(prefix + "/"), "range_end": encoded(prefix + "0")}
        times = [
            float(base64.b64decode(kv["value"])) for kv in self._ask_etcd("range", span)["kvs"]
        ]
        self._last_met = max(times, default=0)
        return len(times) == len(self.node_hosts)

    def _ask_etcd(self, verb: str, request: dict[str, str]) -> dict[str, list[dict[str, str]]]:
        member = random.choice(self.members())  # One that lags refuses writes.
        reply = HTTP.open(f"http://{member}/v3/kv/{verb}", json.dumps(request).encode(), timeout=10)
        return {"kvs": json.load(reply).get("kvs", [])}

    def _place_of(self, node: int) -> int:
        return self.rack_of(node) % len(self.node_hosts)


def watch_etcd(machine: Machine, is_over: Callable[[], bool]) -> None:
    time_until(machine.etcd_metrics, LONGEST_WAIT_S)
    for _ in range(2 * LONGEST_WAIT_S // SAMPLE_S):
        before, cpu_before, began = machine.etcd_metrics(), cpu_s(machine.etcd), time.monotonic()
        has_ended = time_until(is_over, SAMPLE_S, pause_s=1) < float("inf")
        now, seconds = machine.etcd_metrics(), max(time.monotonic() - began, 1)
        rates = {name: (now[total] - before[total]) / seconds for name, total in ETCD_RATES.items()}
        cores = (cpu_s(machine.etcd) - cpu_before) / seconds
        queued = now["etcd_server_proposals_committed_total"]
        queued -= now["etcd_server_proposals_applied_total"]
        leads = now["etcd_server_is_leader"]
        state = {"at": int(time.time()), "leads": leads, "cores": cores, "unapplied": queued}
        show("  etcd", state | rates | sizes(machine))
        if has_ended:
            return


def play(machine: Machine) -> None:
    options, steps = machine.options, Steps(machine)
    count = options.dir / "sessions"
    if is_again := count.exists():
        steps.sessions = int(count.read_text())
    if not is_again:
        machine.start()
    elif machine.own_member is not None:
        machine.start_etcd()
    heap_when_empty = machine.heap_bytes()
    for number, step in enumerate(options.steps):
        machine.step = f"{options.begin_at}/{number}"
        show(f"-- {step}", {})
        if machine.own_member is not None:
            save(count, 0)
            watch_etcd(machine, lambda: machine.have_all_met("end"))
            continue
        if machine.nodes and number == 0:
            machine.meet("start")
        play_step(steps, step, heap_when_empty)
        save(count, steps.sessions)
        machine.meet("end")
    time.sleep(5)  # So that all see the end before etcd goes.


def save(path: Path, number: int) -> None:
    with path.with_suffix(".new").open("w") as file:
        print(number, file=file, flush=True)
        os.fsync(file.fileno())
    path.with_suffix(".new").replace(path)


def main() -> None:
    parser = make_parser(__doc__)
    parser.add_argument("--hosts", type=addresses_of, required=True)
    parser.add_argument("--members", type=int, default=7, help="of etcd")
    parser.add_argument("--index", type=int, required=True, help="of this machine in --hosts")
    parser.add_argument("--dir", type=Path, required=True, help="for its disks, etcd and log")
    parser.add_argument("--begin-at", type=int, required=True, help="in seconds since 1970")
    options = parser.parse_args()
    if (options.dir / "sessions").exists() and not options.steps[0].startswith("cut"):
        parser.error("--dir has been used, so the first step must be `cut`")
    options.dir.mkdir(parents=True, exist_ok=True)
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    time.sleep(max(options.begin_at - time.time(), 0))
    with tempfile.TemporaryDirectory(dir="/dev/shm") as arenas:
        machine = Machine(options, Path(arenas))
        threading.Thread(target=watch_use, args=[machine], daemon=True).start()
        try:
            play(machine)
        finally:
            machine.stop()
            if options.log:
                options.log.write_bytes((options.dir / "log").read_bytes()[-300_000:])


if __name__ == "__main__":
    main()
