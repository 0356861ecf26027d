"""Links fail and crawl while every process keeps running, under the storm's clients."""

import asyncio
import time
from signal import SIGTERM

from .cluster import Process, Site
from .relay import Link
from .storm import WORKERS, is_repaired, pester_clients, read_back

FLAGS = ["--racks=15", "--memory=96MiB", "--etcd-members=3"]
FLAPPING_S = 25
# Of the link on which a node is called, and of the one on which it calls etcd.
FAULTS = [
    ("cut", "cut"),
    ("cut", "whole"),
    ("whole", "cut"),
    ("one-way", "one-way"),
    ("crawl", "crawl"),
]


class Wiring:
    """Puts relays between a node and its callers, and between it and etcd."""

    def __init__(self, site: Site, node: Process):
        self.site, self.node = site, node
        self.to_node, self.to_etcd = Link(), Link()

    async def install(self) -> None:
        self.site.stop([self.node], SIGTERM)
        command = self.node.command
        listen, etcd = command.index("--listen") + 1, command.index("--etcd") + 1
        address = command[listen]
        command[listen] = address.replace("127.0.0.1", "127.0.0.2")
        command += ["--advertise", await self.to_node.relay(address, to=command[listen])]
        urls = []
        for scheme, member in (url.split("//") for url in command[etcd].split(",")):
            urls.append(f"{scheme}//{await self.to_etcd.relay('127.0.0.1:0', to=member)}")
        command[etcd] = ",".join(urls)

    def set(self, to_node: str, to_etcd: str) -> None:
        self.site.record.note("fault", what=f"links {to_node}, {to_etcd}", to=[self.node.name])
        self.to_node.state, self.to_etcd.state = to_node, to_etcd

    def reset(self) -> None:
        self.site.record.note("fault", what="reset", to=[self.node.name])
        self.to_node.reset()
        self.to_etcd.reset()


async def partition(site: Site) -> None:
    """Two racks are cut off in changing ways while a third crawls, which excuses nothing."""
    wirings = [Wiring(site, node) for node in site.dice.sample(site.nodes, 3)]
    for wiring in wirings:
        await wiring.install()
    site.start([wiring.node for wiring in wirings])
    if await is_repaired(site):
        await fight(site, wirings)
    for wiring in wirings:
        wiring.to_node.close()
        wiring.to_etcd.close()


async def fight(site: Site, wirings: list[Wiring]) -> None:
    *victims, crawler = wirings
    for role in ["worker"] * WORKERS + ["churner"]:
        site.hire(role)
    pests = asyncio.create_task(pester_clients(site))
    site.declare_damage(2)
    await asyncio.sleep(5)
    crawler.set("crawl", "whole")
    await read_back(site, "slow-link")
    until = time.monotonic() + FLAPPING_S
    await asyncio.gather(*(flap(site, victim, until) for victim in victims))
    for victim in victims:
        victim.set("cut", "cut")
    await read_back(site, "partition")
    for wiring in wirings:
        wiring.set("whole", "whole")
    await is_repaired(site)
    pests.cancel()
    site.stop(site.workers)
    await read_back(site, "resume")


async def flap(site: Site, wiring: Wiring, until: float) -> None:
    while time.monotonic() < until:
        wiring.set(*site.dice.choice(FAULTS))
        await asyncio.sleep(site.dice.choice([0.3, 1, 5, 8]))
        if site.dice.random() < 0.3:
            wiring.reset()
        wiring.set("whole", "whole")
        await asyncio.sleep(site.dice.uniform(0.5, 2))


async def secure(site: Site) -> None:
    """The same under TLS. Then those who have no right to the sessions try them."""
    await partition(site)
    tenant = site.token("--tenant=stranger")
    forged = tenant.replace("stranger", "")  # That is how an administrator's begins.
    for token, refusal in [(forged, "denied"), (tenant, "not_found")]:
        stranger = site.witness(token=token)
        for op in ("open", "resume", "delete"):
            await stranger.intrude(op, "churned", ["access", [refusal]])
        stranger.client.close()
    await site.witness().take("resume", "churned", ["access", ["ok"]])
