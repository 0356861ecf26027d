"""The plugin for LMCache, beside the library and LMCache's native adapter for Redis.

A load includes its lookup. The adapter's store follows a lookup that is not timed, as a prompt's
does. The last column stores keys that no lookup has named, so that each of them gets a signpost.
"""

import argparse
import subprocess
from collections.abc import Callable
from contextlib import ExitStack, closing
from functools import partial
from typing import Any

import numpy
import peers
import shardkeep
from contest import Way, compare, emptier, library, print_heading
from lmcache.v1.distributed.storage_manager import StorageManager
from lmcache_parts import Direct, configure, keys_of, layout_of, ours


def through(
    writer: Any, reader: Any, layout: Any, objects: list[Any], empty: Callable[[], object]
) -> Way:
    keys: list[Any] = []

    def name(hashes: list[bytes], looks_up: bool = True) -> None:
        keys[:] = keys_of(hashes)
        assert not (looks_up and writer.lookup(keys, layout))

    def store(_: list[bytes]) -> None:
        assert writer.store(keys, objects)

    def load(_: list[bytes]) -> None:
        assert reader.lookup(keys, layout) == reader.load(keys, objects) == list(range(len(keys)))

    return Way(store, load, empty, name)


def measure(cluster: shardkeep.LocalCluster, kib: int, chunks: int, rounds: int) -> None:
    with ExitStack() as stack:

        def start(adapter: dict[str, Any]) -> Any:
            return stack.enter_context(closing(Direct(adapter)))

        redis = {"type": "resp", "host": "127.0.0.1", "port": peers.REDIS_PORT}
        flush = ["redis-cli", "-p", str(peers.REDIS_PORT), "flushall"]
        layout, places = layout_of(kib * 1024), keys_of(b"%d" % at for at in range(chunks))
        manager = StorageManager(configure(redis, l1_gb=1.5 * chunks * kib / 2**20))
        stack.callback(manager.close)
        objects = list(manager.reserve_write(places, layout).values())
        pieces = [numpy.frombuffer(each.byte_array, numpy.uint8) for each in objects]

        def way(adapter: dict[str, Any], empty: Callable[[], object]) -> Way:
            return through(start(adapter), start(adapter), layout, objects, empty)

        ways = {
            "adapter": (adapter := way(ours(cluster.seeds), emptier(cluster))),
            "library": library(cluster, pieces, chunks * kib * 1024),
            "Redis": way(redis, partial(subprocess.check_output, flush)),
            "signposts": adapter._replace(prepare=partial(adapter.prepare, looks_up=False)),
        }
        compare(f"{chunks} of {kib} KiB", ways, pieces, chunks, rounds)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--chunk-kib", type=int, nargs="+", default=[256, 1024, 32768])
    parser.add_argument("--mib", type=int, default=256)
    parser.add_argument("--rounds", type=int, default=7)
    args = parser.parse_args()
    print_heading("adapter", "library", "Redis", "signposts")
    with shardkeep.LocalCluster(racks=14, memory="512MiB") as cluster, peers.redis():
        for kib in args.chunk_kib:
            measure(cluster, kib, args.mib * 1024 // kib, args.rounds)


if __name__ == "__main__":
    main()
