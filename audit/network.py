"""The scenes `partition` and `secure`: links fail or slow down while every process runs on."""

import asyncio
import time
from signal import SIGTERM

from .cluster import Cluster, Process
from .relay import Link
from .storm import WORKERS, fail_clients_repeatedly, is_repaired, read_back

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


class NodeLinks:
    """Puts relays between a node and its callers, and between it and etcd."""

    def __init__(self, cluster: Cluster, node: Process):
        self.cluster, self.node = cluster, node
        self.to_node, self.to_etcd = Link(), Link()

    async def install(self) -> None:
        self.cluster.stop([self.node], SIGTERM)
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
        self.cluster.record.note("fault", what=f"links {to_node}, {to_etcd}", to=[self.node.name])
        self.to_node.state, self.to_etcd.state = to_node, to_etcd

    def reset(self) -> None:
        self.cluster.record.note("fault", what="reset", to=[self.node.name])
        self.to_node.reset()
        self.to_etcd.reset()


async def partition(cluster: Cluster) -> None:
    """Two racks are cut off in changing ways while a third crawls, which excuses nothing."""
    all_links = [NodeLinks(cluster, node) for node in cluster.rng.sample(cluster.nodes, 3)]
    for links in all_links:
        await links.install()
    cluster.start([links.node for links in all_links])
    if await is_repaired(cluster):
        await run_link_faults(cluster, all_links)
    for links in all_links:
        links.to_node.close()
        links.to_etcd.close()


async def run_link_faults(cluster: Cluster, all_links: list[NodeLinks]) -> None:
    *victims, slow_node = all_links
    for role in ["worker"] * WORKERS + ["churner"]:
        cluster.start_worker(role)
    client_faults = asyncio.create_task(fail_clients_repeatedly(cluster))
    cluster.declare_damage(2)
    await asyncio.sleep(5)
    slow_node.set("crawl", "whole")
    await read_back(cluster, "slow-link")
    until = time.monotonic() + FLAPPING_S
    await asyncio.gather(*(flap(cluster, victim, until) for victim in victims))
    for victim in victims:
        victim.set("cut", "cut")
    await read_back(cluster, "partition")
    for links in all_links:
        links.set("whole", "whole")
    await is_repaired(cluster)
    client_faults.cancel()
    cluster.stop(cluster.workers)
    await read_back(cluster, "resume")


async def flap(cluster: Cluster, links: NodeLinks, until: float) -> None:
    while time.monotonic() < until:
        links.set(*cluster.rng.choice(FAULTS))
        await asyncio.sleep(cluster.rng.choice([0.3, 1, 5, 8]))
        if cluster.rng.random() < 0.3:
            links.reset()
        links.set("whole", "whole")
        await asyncio.sleep(cluster.rng.uniform(0.5, 2))


async def secure(cluster: Cluster) -> None:
    """The same under TLS. Then those who have no right to the sessions try them."""
    await partition(cluster)
    tenant = cluster.token("--tenant=stranger")
    forged = tenant.replace("stranger", "")  # That is how an administrator's begins.
    for token, refusal in [(forged, "denied"), (tenant, "not_found")]:
        outsider = cluster.connect(token=token)
        for op in ("open", "resume", "delete"):
            await outsider.try_unauthorized(op, "churned", ["access", [refusal]])
        outsider.close()
    await cluster.connect().acquire("resume", "churned", ["access", ["ok"]])
