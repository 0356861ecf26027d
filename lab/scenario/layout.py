"""Lays out the hosts of a cluster in racks and zones, and chooses those that run etcd members."""

import itertools
import random
from dataclasses import dataclass

METADATA_MEMBERS = 7


def rng_for(seed, *purpose) -> random.Random:
    """Each purpose has its own sequence, so that changing one draw leaves the others alone."""
    return random.Random("/".join(map(str, (seed, *purpose))))


@dataclass(frozen=True, order=True)
class Host:
    index: int
    rack: int
    name: str  # Also that of its node.
    zone: int | None


class Layout:
    def __init__(self, cluster, seed):
        per_rack, per_zone = cluster.nodes_per_rack, cluster.racks_per_zone
        self.racks = [
            [
                Host(rack * per_rack + i, rack, f"r{rack}n{i}", per_zone and rack // per_zone)
                for i in range(per_rack)
            ]
            for rack in range(cluster.racks)
        ]
        self.hosts = [host for rack in self.racks for host in rack]
        self.by_name = {host.name: host for host in self.hosts}
        # A cluster of fewer than seven hosts has several members on one.
        spread = itertools.cycle(self.spread(rng_for(seed, "members")))
        self.member_hosts = list(itertools.islice(spread, METADATA_MEMBERS))

    def spread(self, draw) -> list[Host]:
        """All hosts in a random order that visits every zone, then every rack, before any twice."""
        zones = {}
        for rack in shuffled(self.racks, draw):
            zones.setdefault(rack[0].zone, []).append(shuffled(rack, draw))
        return _interleaved(_interleaved(zones.values()))

    def members_on(self, hosts) -> list[int]:
        return [member for member, host in enumerate(self.member_hosts) if host in hosts]


def shuffled(items, draw) -> list:
    return draw.sample(list(items), len(items))


def _interleaved(lists):
    return [item for row in itertools.zip_longest(*lists) for item in row if item is not None]
