"""Times ways of moving the same memory to a store and back, in turn, and checks every byte."""

import os
import time
from collections.abc import Callable, Mapping, Sequence
from concurrent.futures import ThreadPoolExecutor
from statistics import median
from typing import Any, NamedTuple

import numpy
import shardkeep


class Way(NamedTuple):
    """Its two calls are given a hash for each page. They use different clients."""

    store: Callable[[list[bytes]], object]
    load: Callable[[list[bytes]], object]
    empty: Callable[[], object]
    prepare: Callable[..., object] = len  # It is given the hashes too, and is not timed.


def emptier(cluster: shardkeep.LocalCluster) -> Callable[[], None]:
    client = cluster.connect()

    def empty() -> None:
        with ThreadPoolExecutor(32) as pool:
            list(pool.map(client.delete, client.sessions()))

    return empty


def library(cluster: shardkeep.LocalCluster, pieces: Sequence[Any], batch_bytes: int) -> Way:
    """One session of blocks without names, in batches of the size that the engine imposes."""
    writer, reader, most = cluster.connect(), cluster.connect(), shardkeep.USUAL_BLOCK_BYTES
    blocks = [memoryview(one)[at : at + most] for one in pieces for at in range(0, len(one), most)]
    step = batch_bytes // len(blocks[0])
    batches = [slice(at, at + step) for at in range(0, len(blocks), step)]

    def store(hashes: list[bytes]) -> None:
        with writer.create(hashes[0].hex(), evictable=True) as session:
            for batch in batches:
                session.append_batch(blocks[batch], critical=True)

    def load(hashes: list[bytes]) -> None:
        with reader.open(hashes[0].hex()) as session:
            for batch in batches:
                session.read_batch(range(len(blocks))[batch], blocks[batch])

    return Way(store, load, emptier(cluster))


def compare(
    title: str, ways: Mapping[str, Way], memory: Sequence[Any], pages: int, rounds: int
) -> None:
    """Prints two rows of a table. The first round warms up."""
    rates = {call: {name: list[float]() for name in ways} for call in ("store", "load")}
    words = [piece.view(numpy.uint64) for piece in memory]
    random, megabytes = numpy.random.default_rng(), sum(map(len, memory)) / 1e6
    expected = [random.integers(1 << 63, size=len(each), dtype=numpy.uint64) for each in words]
    for number in range(rounds + 1):
        for name, way in list(ways.items())[:: 1 if number % 2 else -1]:
            hashes, mask = [os.urandom(32) for _ in range(pages)], int(random.integers(1 << 63))
            for piece, content in zip(words, expected):
                content ^= mask
                piece[:] = content
            way.prepare(hashes)
            for call, move in (("store", way.store), ("load", way.load)):
                began = time.perf_counter()
                move(hashes)
                rates[call][name].append(megabytes / (time.perf_counter() - began))
                assert all(map(numpy.array_equal, words, expected)), f"{name} gave wrong bytes"
                for piece in words:
                    piece[:] = 0
            way.empty()
    for call, by_way in rates.items():
        timed = [found[1:] for found in by_way.values()]
        cells = [f"{median(each):,.0f} ({min(each):,.0f} to {max(each):,.0f})" for each in timed]
        ratios = [f"{median(timed[0]) / median(other):.2f}" for other in timed[1:3]]
        print(f"| {title} | {call} | {' | '.join(cells + ratios)} |", flush=True)


def print_heading(*names: str) -> None:
    columns = [*names, *(f"Over {name}" for name in names[1:3])]
    print(f"\n| MB/s: median (range) | | {' | '.join(columns)} |\n|---|---|{'--:|' * len(columns)}")
