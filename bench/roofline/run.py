#!/usr/bin/env python3
"""Prints how fast sessions move with TLS, each figure beside its floor from the same run.

The floor is a bare program that does only what must be done to each byte (bare.h). It takes turns
with the product on the same cores, over loopback. This needs 12 idle cores to mean much, and about
five times the session's size in memory. It exits with 1 if a target is missed.
"""

import argparse
import contextlib
import os
import statistics
import sys
from collections.abc import Callable
from pathlib import Path

from rig import Cores, Rig, Sample

Samples = tuple[list[Sample], list[Sample]]  # The product's, and the bare program's.
UNITS: dict[str, Callable[[Sample], float]] = {
    "Gbit/s": lambda sample: sample.gbit / sample.s,
    "Gbit/s of one node": lambda sample: sample.busiest_share * sample.gbit / sample.s,
    "Gbit/s a busy core": lambda sample: sample.busiest_share * sample.gbit / sample.server_cpu_s,
    "client CPU s/GiB": lambda sample: sample.client_cpu_s / sample.gib,
    "nodes' CPU s/GiB": lambda sample: sample.server_cpu_s / sample.gib,
    "ms": lambda sample: sample.s * 1e3,
    "CPU ms at both ends": lambda sample: (sample.client_cpu_s + sample.server_cpu_s) * 1e3,
}
DEAD_RACKS = 3
READERS, READER_MIB = 12, 32  # Together they fit in one extent, and so have the same holders.
SMALL_SESSION_MIB = 256
MOST_OVER_LARGE_BLOCKS = {256: 1.25, 64: 1.5, 16: 2.5}  # By the KiB in a block.


class Roofline:
    def __init__(self, build: Path, mib: int, rounds: int) -> None:
        self._build, self._mib, self._rounds = build, mib, rounds
        cores = sorted(os.sched_getaffinity(0))
        self._four, self._others = cores[:4], cores[4:] or cores
        self.has_missed = False

    def restore(self, stack: contextlib.ExitStack) -> None:
        rig = self._cluster(stack, self._mib)
        rig.measure("write", [self._four], session="s", mib=self._mib)
        for count, least in ((1, None), (2, None), (4, 90)):
            samples = self._read(rig, [self._four[:count]], mib=self._mib)
            self._show_rates(f"restore on {count} cores", samples, least)
        rig.kill_busiest(DEAD_RACKS)
        samples = self._read(rig, [self._four], mib=self._mib, decoded=DEAD_RACKS)
        self._show_rates(f"the same, {DEAD_RACKS} racks dead", samples, least=80)

    def write(self, stack: contextlib.ExitStack) -> None:
        mib = self._mib // 4 * 2
        rig = self._cluster(stack, 2 * mib)
        samples: Samples = [], []
        for turn in range(self._rounds):
            samples[0].append(rig.measure("write", [self._four], session=turn, mib=mib))
            rig.delete(str(turn))
            samples[1].append(rig.measure("push", [self._four], mib=mib))
        self._show_rates("write on 4 cores", samples, least=None)

    def node(self, stack: contextlib.ExitStack) -> None:
        """Three racks keep two copies of a bulk block, so without one a node serves all readers."""
        mib = READERS * READER_MIB
        flags = ["--racks=3", "--tolerance=1", f"--memory={mib * 5 // 4}MiB"]
        readers: list[Cores] = [[core] for core in (self._others * READERS)[:READERS]]
        for count, least in ((1, 25), (4, 90)):
            rig = Rig(stack, self._build, self._four[:count], flags)
            rig.measure("write", [self._others], session="s", mib=mib, bulk=True)
            rig.measure("restore", [self._others], session="s", mib=READER_MIB)
            rig.kill_busiest(1)
            rig.measure("restore", [self._others], session="s", mib=mib, read_only=True)
            rig.isolate_busiest(self._others)
            samples = self._read(
                rig, readers, mib=READER_MIB, times=8 * count, read_only=True, connections=1
            )
            name = f"a node on {count} cores"
            self._show(name, "Gbit/s of one node", samples, least=least)
            self._show(name, "Gbit/s a busy core", samples)
            stack.close()

    def pages(self, stack: contextlib.ExitStack) -> None:
        rig = self._cluster(stack, 4 * SMALL_SESSION_MIB)

        def show(kib: int, most: float | None) -> float:
            options = {"session": kib, "mib": SMALL_SESSION_MIB, "block_kib": kib}
            rig.measure("write", [self._four], **options)
            name = f"{SMALL_SESSION_MIB} MiB in blocks of {kib} KiB"
            return self._show(name, "ms", self._read(rig, [self._four], **options), most=most)

        large_ms = show(2048, None)
        for kib, factor in MOST_OVER_LARGE_BLOCKS.items():
            show(kib, factor * large_ms)

    def cold(self, stack: contextlib.ExitStack) -> None:
        rig = self._cluster(stack, SMALL_SESSION_MIB)
        rig.measure("write", [self._four], session="s", mib=8)
        samples = self._read(rig, [self._four], mib=8)
        self._show("a cold resume of 8 MiB", "ms", samples, most=12)
        self._show("a cold resume of 8 MiB", "CPU ms at both ends", samples)

    def fresh(self, stack: contextlib.ExitStack) -> None:
        mib, unit = 2 * SMALL_SESSION_MIB, "client CPU s/GiB"
        rig = self._cluster(stack, mib)
        rig.measure("write", [self._four], session="s", mib=mib)
        used = self._show("into used pages", unit, self._read(rig, [self._four], mib=mib))
        samples = self._read(rig, [self._four], mib=mib, fresh=True)
        self._show("into fresh pages", unit, samples, most=1.3 * used)

    def _cluster(self, stack: contextlib.ExitStack, mib: int) -> Rig:
        """A node holds up to an eighth of what is written."""
        flags = ["--racks=16", f"--memory={mib // 6 + 64}MiB"]
        return Rig(stack, self._build, self._others, flags)

    def _read(self, rig: Rig, clients: list[Cores], **options: object) -> Samples:
        options.setdefault("session", "s")
        samples: Samples = [], []
        for _ in range(self._rounds):
            samples[0].append(rig.measure("restore", clients, **options))
            samples[1].append(rig.measure("pull", clients, **options))
        return samples

    def _show_rates(self, name: str, samples: Samples, least: float | None) -> None:
        self._show(name, "Gbit/s", samples, least=least)
        self._show("", "client CPU s/GiB", samples)
        self._show("", "nodes' CPU s/GiB", samples)

    def _show(
        self,
        name: str,
        unit: str,
        samples: Samples,
        least: float | None = None,
        most: float | None = None,
    ) -> float:
        """Prints a row, and returns the product's median."""
        ours, bare = ([UNITS[unit](sample) for sample in side] for side in samples)
        median, verdict = statistics.median(ours), ""
        if target := least or most:
            is_met = median >= target if least else median <= target
            self.has_missed |= not is_met
            verdict = f"{'>=' if least else '<='} {target:.3g}: {'met' if is_met else 'MISSED'}"
        _print_row(name, unit, _spread(ours), _spread(bare), verdict)
        return median


def _spread(values: list[float]) -> str:
    median = statistics.median(values)
    digits = 3 if median < 2 else 1
    return f"{median:.{digits}f} ({min(values):.{digits}f}-{max(values):.{digits}f})"


def _print_row(*cells: str) -> None:
    print("{:32}{:21}{:23}{:23}{}".format(*cells).rstrip(), flush=True)


def main() -> bool:
    parts = ["restore", "write", "node", "pages", "cold", "fresh"]
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--only", nargs="+", choices=parts, default=parts)
    parser.add_argument("--gib", type=int, default=4, help="the large session's size (default: 4)")
    parser.add_argument("--rounds", type=int, default=3)
    parser.add_argument("--build", type=Path, default=Path(__file__).resolve().parents[2] / "build")
    arguments = parser.parse_args()
    if min(arguments.gib, arguments.rounds) < 1:
        parser.error("--gib and --rounds must be at least 1")
    if not (arguments.build / "shardkeep-roofline").exists():
        parser.error(f"{arguments.build} has no shardkeep-roofline: run `make everything`")

    roofline = Roofline(arguments.build.resolve(), arguments.gib * 1024, arguments.rounds)
    _print_row("median (least-most)", "", "shardkeep", "bare", "target")
    for part in arguments.only:
        with contextlib.ExitStack() as stack:
            getattr(roofline, part)(stack)
    return roofline.has_missed


if __name__ == "__main__":
    sys.exit(main())
