#!/usr/bin/env python3
"""Prints the floor under resumes in the lab: the bare program on the lab's own links.

Each reader has a host of its own, pulls from eight others, and decodes as if three racks were dead.
The lab's switches run on this machine's cores, so a link may carry less than its rate. This needs
root.
"""

import argparse
import contextlib
import json
import random
import sys
from pathlib import Path

from rig import line_from, start

ROOT = Path(__file__).resolve().parents[2]
sys.path.insert(0, str(ROOT))

from lab.backends.local.fabric import Fabric
from lab.scenario.layout import Host, Layout
from lab.scenario.workload import Cluster

HOLDERS = 8
ARENA_MIB = 256


def slowest_ms(
    fabric: Fabric, program: Path, addresses: dict[Host, str], mibs: list[int], connections: int
) -> int:
    with contextlib.ExitStack() as stack:
        clients = []
        for reader, mib in zip(addresses, mibs, strict=False):
            others = [address for host, address in addresses.items() if host != reader]
            options = {"peer": ",".join(random.sample(others, HOLDERS)), "mib": mib, "decoded": 3}
            with fabric.inside(reader):
                clients.append(start(stack, program, "pull", connections=connections, **options))
        for client in clients:
            line_from(client)
        for client in clients:
            print(file=client.stdin, flush=True)
        return round(max(float(json.loads(line_from(client))["s"]) for client in clients) * 1e3)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--gbit", type=int, default=100, help="of each link (default: 100)")
    parser.add_argument(
        "--mib", type=int, nargs="+", default=[3072], help="the sessions' sizes (default: 3072)"
    )
    parser.add_argument("--hosts", type=int, default=HOLDERS + 1)
    parser.add_argument("--queue-ms", type=float, default=3)
    parser.add_argument("--rounds", type=int, default=3)
    parser.add_argument("--build", type=Path, default=ROOT / "build")
    arguments = parser.parse_args()
    if min(arguments.gbit, arguments.queue_ms, arguments.rounds, *arguments.mib) <= 0:
        parser.error("--gbit, --mib, --queue-ms and --rounds must be positive")
    if arguments.hosts < max(HOLDERS + 1, len(arguments.mib)):
        parser.error(f"--hosts must be at least {HOLDERS + 1}, and one for each session")
    program = arguments.build / "shardkeep-roofline"
    if not program.exists():
        parser.error(f"{arguments.build} has no shardkeep-roofline: run `make everything`")

    rate = arguments.gbit * 1e9 / 8
    cluster = Cluster(arguments.hosts, 1, 0, rate, None, None, arguments.queue_ms / 1e3)
    layout = Layout(cluster, seed=0)
    fabric = Fabric(layout, cluster)
    fabric.shape()
    wire_ms = max(arguments.mib) * 2**20 / rate * 1e3
    print(f"The wire needs {wire_ms:.0f} ms without packets' headers.")
    with contextlib.ExitStack() as stack:
        addresses = {}
        for host in layout.hosts:
            with fabric.inside(host):
                server = start(stack, program, "serve", peer=fabric.ip(host), mib=ARENA_MIB)
            addresses[host] = line_from(server)
        for each in (1, 2, 4):
            times_ms = [
                slowest_ms(fabric, program, addresses, arguments.mib, each * HOLDERS)
                for _ in range(arguments.rounds)
            ]
            print(f"Connections to each holder: {each}. Times in ms: {sorted(times_ms)}")


if __name__ == "__main__":
    main()
