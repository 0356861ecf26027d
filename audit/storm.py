"""Every kind of fault, within the tolerance, under clients that fight over their sessions."""

import asyncio
import time
from signal import SIGCONT, SIGSTOP, SIGTERM

from .cluster import Site
from .worker import SESSIONS

FLAGS = ["--racks=18", "--nodes-per-rack=2", "--memory=64MiB", "--etcd-members=3"]
WORKERS = 5
SIEGES = 3
SIEGE_S = 18
PATIENCE_WITH_REPAIR_S = 90


async def storm(site: Site) -> None:
    for role in ["worker"] * WORKERS + ["churner"]:
        site.hire(role)
    pests = asyncio.create_task(pester_clients(site))
    site.declare_damage(2)
    await asyncio.sleep(3)
    for _ in range(SIEGES):
        await besiege(site, site.dice.sample(site.racks, 3))
        if not await is_repaired(site):
            break  # Any further fault could be beyond the tolerance.
    else:
        await restart_everything(site)
        await read_back(site, "clean-restart")
        if await is_repaired(site):
            await lose_three_racks(site)
    pests.cancel()
    site.stop(site.workers)
    await read_back(site, "resume")


async def besiege(site: Site, racks: list[str]) -> None:
    """Two racks suffer, while a third is drained and a member of etcd comes and goes."""
    *victims, drained = racks
    until = time.monotonic() + SIEGE_S
    site.ask("drain", drained)
    await asyncio.gather(*(torment(site, rack, until) for rack in victims), shake_etcd(site, until))
    # Nobody can tell when scrubbing has found the last flipped byte, but a wipe is seen at once.
    site.cut_power(site.in_racks(victims))
    site.start(site.in_racks(victims))
    site.ask("undrain", drained)


async def torment(site: Site, rack: str, until: float) -> None:
    nodes = site.in_racks([rack])
    while time.monotonic() < until:
        fault = site.dice.choice(["crash", "power", "pause", "clean", "rollback", "corrupt"])
        if fault == "pause":
            site.send(nodes, SIGSTOP)
        elif fault == "power":
            site.cut_power(nodes)
        elif fault == "corrupt":
            for node in nodes:
                site.corrupt(node)
        else:
            site.stop(nodes) if fault == "crash" else site.stop(nodes, SIGTERM)
            for node in nodes:
                site.restore_arena(node) if fault == "rollback" else site.copy_arena(node)
        await asyncio.sleep(site.dice.choice([0, 0.3, 1, 5]))
        site.send(nodes, SIGCONT) if fault == "pause" else site.start(nodes)
        await asyncio.sleep(site.dice.uniform(1.5, 3))


async def shake_etcd(site: Site, until: float) -> None:
    while time.monotonic() < until:
        member = [site.dice.choice(site.etcd)]
        pause = site.dice.random() < 0.5
        site.send(member, SIGSTOP) if pause else site.stop(member)
        await asyncio.sleep(site.dice.uniform(1, 4))
        site.send(member, SIGCONT) if pause else site.start(member)
        await asyncio.sleep(3)


async def pester_clients(site: Site) -> None:
    while True:
        await asyncio.sleep(site.dice.uniform(0.5, 2))
        worker = site.dice.choice(site.workers)
        if site.dice.random() < 0.4:
            site.stop([worker])
            site.workers.remove(worker)
            site.hire(worker.name.split("-")[0])
        else:
            site.send([worker], SIGSTOP)
            await asyncio.sleep(site.dice.choice([0.1, 1, 4]))
            site.send([worker], SIGCONT)


async def is_repaired(site: Site) -> bool:
    """Takes `shardkeep status` at its word: if that is wrong, the next faults lose blocks."""
    call = site.record.begin("await_repair", expect=["repair", ["ok"]])
    deadline = time.monotonic() + PATIENCE_WITH_REPAIR_S
    await asyncio.sleep(5)
    calm, status = 0, None
    while calm < 3 and time.monotonic() < deadline:
        await asyncio.sleep(1)
        status = await asyncio.to_thread(site.status)
        is_whole = status and status["nodes_up"] == len(site.nodes) and status["repair"]["idle"]
        calm = calm + 1 if is_whole else 0
    site.record.end(call, "ok" if calm == 3 else "never", repair=status and status["repair"])
    return calm == 3


async def restart_everything(site: Site) -> None:
    damage = site.declare_damage(len(site.racks))
    site.stop(site.nodes, SIGTERM)
    site.start(site.nodes)
    await asyncio.sleep(8)
    site.record.end(damage)


async def lose_three_racks(site: Site) -> None:
    site.ask("repair", "--pause")
    site.declare_damage(3)
    site.cut_power(site.in_racks(site.dice.sample(site.racks, 3)))
    await asyncio.sleep(2)
    await read_back(site, "no-wait-for-repair")
    site.ask("repair", "--resume")
    await asyncio.sleep(8)


async def read_back(site: Site, promise: str) -> None:
    """Every session opens and streams, unless a worker deletes it or takes it back meanwhile."""
    witness = site.witness()

    async def one(name: str) -> None:
        if handle := await witness.take("resume", name, [promise, ["ok", "not_found"]]):
            await handle.scan("critical_blocks", [promise, ["ok", "fenced"]])
            await handle.scan("blocks", [promise, ["ok", "fenced"]])

    await asyncio.gather(*(one(name) for name in [*SESSIONS, "churned"]))
    witness.client.close()
