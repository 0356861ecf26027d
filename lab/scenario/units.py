"""Parses the quantities of workloads/FORMAT.md into bytes, bytes a second, and seconds."""

import re

from lab.errors import LabError

MiB = 1 << 20
GiB = 1 << 30
NS_PER_S = 1_000_000_000


def _quantity(text, units, example):
    match = re.fullmatch(r"(\d+(?:\.\d+)?) ?(\S+)", text) if isinstance(text, str) else None
    if not match or match[2] not in units:
        raise LabError(f'{text!r} should be like "{example}", in {" or ".join(units)}')
    return float(match[1]) * units[match[2]]


def size(text) -> int:
    return round(_quantity(text, {"B": 1, "KiB": 1 << 10, "MiB": MiB, "GiB": GiB}, "2MiB"))


def rate(text) -> float:
    return _quantity(text, {"MB/s": 1e6}, "0.8MB/s")


def link(text) -> float:
    return _quantity(text, {"Mbit": 1e6 / 8, "Gbit": 1e9 / 8}, "500Mbit")


def seconds(text) -> float:
    return _quantity(text, {"us": 1e-6, "ms": 1e-3, "s": 1}, "20s")
