"""Prints what a machine of fleet.py spends its cores, its links and its drives on."""

import os
import time
from pathlib import Path

from costs import show
from processes import Cluster, Figures, Process, cpu_s

SAMPLE_S = 2
CORE_STATES = ["user", "nice", "system", "idle", "disk_wait", "irq", "softirq", "stolen"]


def rows_of(path: str) -> list[list[str]]:
    return [line.replace(":", " ").split() for line in Path(path).read_text().splitlines()]


def totals() -> Figures:
    """The states of the cores are shares of all of them. The busiest link and drive count."""
    ticks = map(int, rows_of("/proc/stat")[0][1:])
    all_ticks = os.sysconf("SC_CLK_TCK") * (os.cpu_count() or 1)
    found = {state: count / all_ticks for state, count in zip(CORE_STATES, ticks, strict=False)}
    links = [row for row in rows_of("/proc/net/dev")[2:] if row[0] != "lo"]
    drives = rows_of("/proc/diskstats")

    def most(rows: list[list[str]], column: int) -> int:
        return max((int(row[column]) for row in rows), default=0)

    tcp = dict(zip(*(row for row in rows_of("/proc/net/snmp") if row[0] == "Tcp"), strict=True))
    return found | {
        "dials": int(tcp["ActiveOpens"]),
        "resent": int(tcp["RetransSegs"]),
        "sent_MB": most(links, 9) / 1e6,
        "packets": most(links, 10),
        "written_MB": most(drives, 9) * 512 / 1e6,
        "drive_busy": most(drives, 12) / 1e3,
    }


def watch_use(cluster: Cluster) -> None:
    label = "  machine uses" if cluster.own_member is None else "  member uses"
    while True:
        servers = [*cluster.nodes.values(), cluster.etcd]
        clients: list[Process | None] = [p for p in cluster.started if p not in servers]
        groups = {"servers": servers, "clients": clients}
        spent = {p: cpu_s(p) for group in groups.values() for p in group}
        before, began = totals(), time.monotonic()
        time.sleep(SAMPLE_S)
        now, seconds = totals(), time.monotonic() - began
        rates = {name: (now[name] - before[name]) / seconds for name in now}
        for name, group in groups.items():
            rates[name] = sum(max(cpu_s(p) - spent[p], 0) for p in group) / seconds
            rates[name] /= os.cpu_count() or 1
        show(label, {"at": int(time.time())} | rates)
