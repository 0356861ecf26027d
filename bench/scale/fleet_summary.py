#!/usr/bin/env python3
"""Sums up what the machines of fleet.py have printed. Give it one file for each.

Counts are added. Any other figure is the median, the 90th percentile and the worst of the machines,
or of their samples. A phase has the calls of all machines, each of which counts equally.
"""

import argparse
import re
from collections import defaultdict
from pathlib import Path

ADDED = {"n", "per_s", "wrong", "inexact", "failed", "conflicts", "blocks_lost", "node_cores"}
LEFT_OUT = {"taken", "first_s", "heap_MB", "etcd_used_MB", "at", "leads"}
KINDS = r"==|  etcd|  member uses|  machine uses|  churn|  replay|  storm|  first|  waiting|    each|    a second"


def summed_up(name: str, values: list[float]) -> str:
    if name in ADDED:
        return f"{name}={sum(values):.6g}"
    shares = {"p50": 0.5, "p90": 0.9, "p99": 0.99, "last": 1}
    at = {word: sorted(values)[int(share * (len(values) - 1))] for word, share in shares.items()}
    if name == "ms":
        return " ".join(f"{word}_ms={value:.0f}" for word, value in at.items())
    return f"{name}={at['p50']:.4g}..{at['p90']:.4g}..{at['last']:.4g}"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("files", nargs="+", type=Path)
    steps: dict[tuple[int, str], dict[str, dict[str, list[float]]]] = defaultdict(dict)
    troubles = []
    for path in parser.parse_args().files:
        step = (0, "")
        for line in path.read_text().splitlines():
            if line.startswith("-- "):
                step = (step[0] + 1, line)
            elif phase := re.match(r"(  phase \S+) ms=(.*)", line):
                figures = steps[step].setdefault(phase[1], defaultdict(list))
                figures["ms"] += map(float, phase[2].split(","))
            elif kind := re.match(KINDS, line):
                figures = steps[step].setdefault(kind[0], defaultdict(list))
                for name, value in re.findall(r"(\w+)=([\d.e+]+|inf)\b", line):
                    figures[name].append(float(value))
            if re.search(r"errors=\{'|failed=[1-9]|Traceback|missing|have died", line):
                troubles.append(f"{path}: {line[-300:]}")
    for (_, name), kinds in sorted(steps.items()):
        print(name)
        for label, figures in kinds.items():
            words = (
                summed_up(name, values)
                for name, values in figures.items()
                if name not in LEFT_OUT and (any(values) or name in ADDED)
            )
            print(label, *words)
    print(*troubles or ["no call failed"], sep="\n")


if __name__ == "__main__":
    main()
