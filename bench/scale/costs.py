"""What a step of stress.py has cost the nodes, the clients and etcd."""

import os
import re
import time
from collections import defaultdict
from collections.abc import Mapping

from processes import Cluster, Figures, cpu_s, heap_bytes


def show(label: str, figures: Mapping[str, object]) -> None:
    words = (
        f"{name}={round(value, 3):.7g}" if isinstance(value, float) else f"{name}={value}"
        for name, value in figures.items()
    )
    print(" ".join([label, *words]) + "\n", end="", flush=True)  # Whole, since threads call it.


class Meter:
    """Counts from its making. Its own scrapes are left out of the processor time."""

    def __init__(self, cluster: Cluster) -> None:
        self.cluster = cluster
        self._counters = cluster.scrape()
        self._etcd_process = cluster.etcd
        self._etcd = cluster.etcd_metrics() if cluster.etcd else defaultdict(float)
        self._cpu_s = {p: cpu_s(p) for p in [*cluster.nodes.values(), cluster.etcd]}
        self._ended_cpu_s = sum(os.times()[2:4])
        self._began = time.monotonic()

    def show(self, calls: float) -> None:
        """For each of so many calls, or for each second if there were none."""
        cluster, seconds = self.cluster, time.monotonic() - self._began
        per = calls or seconds
        nodes_s = sum(cpu_s(p) - self._cpu_s.get(p, 0) for p in cluster.nodes.values())
        etcd_s = cpu_s(cluster.etcd) - self._cpu_s.get(cluster.etcd, 0)
        etcd, counters = cluster.etcd_metrics(), self._rises()

        def rise(name: str) -> float:
            # The count of proposals is the only one that goes on over a restart.
            goes_on = cluster.etcd is self._etcd_process or "proposals" in name
            return (etcd[name] - goes_on * self._etcd[name]) / per

        def matching(pattern: str) -> Figures:
            found = sorted(counters.items(), key=lambda entry: -entry[1])
            return {k: v / per for k, v in found if re.match(pattern, k) and v / per >= 0.01}

        requests = {k.removeprefix("requests_"): v for k, v in matching("requests_").items()}
        cost = {
            "s": seconds,
            "node_cores": nodes_s / seconds,
            "node_ms": 1e3 * nodes_s / per,
            # A process that the step has killed counts too.
            "client_ms": 1e3 * (sum(os.times()[2:4]) - self._ended_cpu_s) / per,
            "etcd_ms": 1e3 * etcd_s / per,
            "requests": float(sum(requests.values())),
            "etcd_calls": rise("grpc_server_started_total"),
            "proposals": rise("etcd_server_proposals_committed_total"),
            "ranges": rise("etcd_mvcc_range_total"),
            "puts": rise("etcd_mvcc_put_total"),
        }
        show("    each" if calls else "    a second", cost)
        show("    requests", requests)
        show("    counters", matching(cluster.options.counters))

    def _rises(self) -> Figures:
        rises: Figures = defaultdict(float)
        for pid, figures in self.cluster.scrape().items():
            before = self._counters.get(pid, {})
            for name, value in figures.items():
                if name.endswith("_total"):
                    rises[name.removesuffix("_total")] += value - before.get(name, 0)
        return rises


def sizes(cluster: Cluster) -> Figures:
    etcd = cluster.etcd_metrics()
    return {
        "heap_MB": cluster.heap_bytes() // 10**6,
        "etcd_MB": etcd["etcd_mvcc_db_total_size_in_bytes"] // 1e6,
        "etcd_used_MB": etcd["etcd_mvcc_db_total_size_in_use_in_bytes"] // 1e6,
        "etcd_heap_MB": heap_bytes(cluster.etcd) // 10**6,
    }
