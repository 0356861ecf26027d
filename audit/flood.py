"""The scene `flood`: two racks are dead, and readers flood the slow link of a third.

The kernel shapes everything that the slow node sends, its gossip included, in one queue. It knows
those packets by their DSCP mark. The scene runs in a network namespace of its own.
"""

import asyncio
import subprocess
from signal import SIGSTOP, SIGTERM

from .cluster import Cluster
from .recording_client import Handle
from .storm import is_repaired

FLAGS = ["--racks=14", "--memory=64MiB"]
SESSIONS, BLOCKS, BLOCK_BYTES = 24, 4, 1 << 20
# A rate, and the size of the link's queue, which then holds 8 s, or 16 s for the last.
LINKS = [("1mbit", "1mb"), ("500kbit", "500kb"), ("100kbit", "200kb")]
FAST = ("10gbit", "10mb")
MARKS = "interactive=63,write=63,critical=63,bulk=63,background=63"


def prepare_network() -> None:
    for command in (
        "ip link set lo up mtu 1500 gso_max_segs 1",
        "tc qdisc add dev lo root handle 1: htb",
        "tc class add dev lo parent 1: classid 1:1 htb rate 10gbit quantum 1500",
        "tc filter add dev lo parent 1: protocol ip u32 match ip dsfield 0xfc 0xfc flowid 1:1",
    ):
        subprocess.run(command.split(), check=True)


def shape(cluster: Cluster, rate: str, queue: str) -> None:
    cluster.record.note("fault", what=f"link of {rate}", to=[])
    command = f"tc qdisc replace dev lo parent 1:1 tbf rate {rate} burst 16kb limit {queue}"
    subprocess.run(command.split(), check=True)


async def read_all(readers: list[Handle], promise: str, *outcomes: str) -> None:
    expect = [promise, list(outcomes)]
    await asyncio.gather(*(reader.read(i, expect) for reader in readers for i in range(BLOCKS)))


async def flood_and_relieve(cluster: Cluster, readers: list[Handle], link: tuple[str, str]) -> None:
    shape(cluster, *link)
    await read_all(readers, "flooded-link", "ok", "unavailable", "overloaded")
    shape(cluster, *FAST)
    await asyncio.sleep(10)
    await read_all(readers, "flooded-link", "ok")


async def flood(cluster: Cluster) -> None:
    """Most blocks need the slow node. None may be called lost, and all can be read after each flood."""
    slow, *dead = cluster.rng.sample(cluster.nodes, 3)
    cluster.stop([slow], SIGTERM)
    slow.command += ["--dscp", MARKS]
    cluster.start([slow])
    if not await is_repaired(cluster):
        return
    client, readers = cluster.connect(), []
    for number in range(SESSIONS):
        owner = await client.acquire("create", f"s{number}")
        for _ in range(BLOCKS):
            await owner.put(cluster.rng, BLOCK_BYTES)
        readers += [await cluster.connect().acquire("open", f"s{number}") for _ in range(2)]
    cluster.ask("repair", "--pause")
    cluster.declare_damage(2)
    cluster.stop(dead)
    for link in LINKS:
        await flood_and_relieve(cluster, readers, link)
    cluster.declare_damage(3)
    cluster.send([slow], SIGSTOP)
    await read_all(readers, "lost", "ok", "lost_for_now")
