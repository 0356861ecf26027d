#!/usr/bin/env python3
"""Prints the floor under a large resume in the lab: the bare program on the lab's own links.

Eight hosts serve, and a ninth reads and decodes as if three racks were dead. The lab's switches run
on this machine's cores, so a link may carry less than its rate. This needs root.
"""

import argparse
import contextlib
import json
import sys
from pathlib import Path

from rig import line_from, start

ROOT = Path(__file__).resolve().parents[2]
sys.path.insert(0, str(ROOT))

from lab.backends.local.fabric import Fabric
from lab.scenario.layout import Layout
from lab.scenario.workload import Cluster

HOLDERS = 8
ARENA_MIB = 256
QUEUE_S = 0.003


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--gbit", type=int, default=100, help="of each link (default: 100)")
    parser.add_argument("--gib", type=int, default=3, help="the session's size (default: 3)")
    parser.add_argument("--rounds", type=int, default=3)
    parser.add_argument("--build", type=Path, default=ROOT / "build")
    arguments = parser.parse_args()
    if min(arguments.gbit, arguments.gib, arguments.rounds) < 1:
        parser.error("--gbit, --gib and --rounds must be at least 1")
    program = arguments.build / "shardkeep-roofline"
    if not program.exists():
        parser.error(f"{arguments.build} has no shardkeep-roofline: run `make everything`")

    rate = arguments.gbit * 1e9 / 8
    cluster = Cluster(HOLDERS + 1, 1, 0, rate, None, None, QUEUE_S)
    layout = Layout(cluster, seed=0)
    fabric = Fabric(layout, cluster)
    fabric.shape()
    *holders, reader = layout.hosts
    print(f"The wire needs {arguments.gib * 2**30 / rate * 1e3:.0f} ms without packets' headers.")
    with contextlib.ExitStack() as stack:
        addresses = []
        for host in holders:
            with fabric.inside(host):
                server = start(stack, program, "serve", peer=fabric.ip(host), mib=ARENA_MIB)
            addresses.append(line_from(server))
        options = {"peer": ",".join(addresses), "mib": arguments.gib * 1024, "decoded": 3}
        for each in (1, 2, 4):
            times_ms = []
            for _ in range(arguments.rounds):
                with fabric.inside(reader):
                    client = start(stack, program, "pull", connections=each * HOLDERS, **options)
                line_from(client)
                print(file=client.stdin, flush=True)
                times_ms.append(round(json.loads(line_from(client))["s"] * 1e3))
                client.wait()
            print(f"Connections to each holder: {each}. Times in ms: {sorted(times_ms)}")


if __name__ == "__main__":
    main()
