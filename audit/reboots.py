"""The scene `reboots`, in which an operator acts as soon as the documented signals allow it."""

import asyncio
import contextlib
import time
import urllib.request

from .cluster import Cluster, Process
from .limits import fill, ok
from .storm import REPAIR_TIMEOUT_S, fail_clients_repeatedly, read_back

# Every session has a slot on every node, so a yes for one node is a yes for all.
FLAGS = ["--racks=14", "--memory=128MiB"]
IDLE_SESSIONS = 20


async def reboots(cluster: Cluster) -> None:
    """Two racks go at each yes, so bulk blocks are lost if a single fragment is still missing."""
    client = cluster.connect()
    names = [f"idle-{number}" for number in range(IDLE_SESSIONS)]
    for name in names:
        await fill(cluster, client, name)
    for role in ["worker", "worker", "quitter", "quitter", "churner"]:
        cluster.start_worker(role)
    client_faults = asyncio.create_task(fail_clients_repeatedly(cluster))
    cluster.declare_damage(2)
    order, last = cluster.rng.sample(cluster.nodes, len(cluster.nodes)), []
    for turn, pair in enumerate(zip(order[::2], order[1::2], strict=True)):
        if not await is_allowed(cluster, pair[0], last if turn % 2 else []):
            break
        cluster.cut_power(last := list(pair))
        cluster.start(last)
    client_faults.cancel()
    cluster.stop(cluster.workers)
    await read_back(cluster, "reboot")
    for name in names:
        if handle := await client.acquire("resume", name, ok("reboot")):
            await handle.scan(expect=ok("reboot"))


async def is_allowed(cluster: Cluster, node: Process, rebooted: list[Process]) -> bool:
    """Waits for /readyz of the `rebooted` nodes, or if none is given for `ok-to-stop`."""

    def ask() -> bool:
        return all(map(is_ready, rebooted)) if rebooted else cluster.ask("ok-to-stop", node.rack)

    call = cluster.record.begin("await_yes", expect=ok("reboot"), by_readyz=bool(rebooted))
    deadline = time.monotonic() + REPAIR_TIMEOUT_S
    while not (is_yes := await asyncio.to_thread(ask)) and time.monotonic() < deadline:
        await asyncio.sleep(0.1)
    cluster.record.end(call, "ok" if is_yes else "never")
    return bool(is_yes)


def is_ready(node: Process) -> bool:
    address = node.command[node.command.index("--http") + 1]
    with contextlib.suppress(OSError), urllib.request.urlopen(f"http://{address}/readyz", None, 20):
        return True
    return False
