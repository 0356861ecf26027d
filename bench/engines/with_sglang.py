"""The backend for SGLang, beside the library and SGLang's backend for Mooncake.

The calls are those of SGLang's controller: one lookup, and then 128 pages at a time. A load
includes its lookup. A store does not, since the engine makes that before it computes the pages.
"""

import argparse
from collections.abc import Callable
from functools import cache, partial
from typing import Any

import peers
import shardkeep
from contest import Way, compare, emptier, library, print_heading
from sglang_parts import OURS, after, attach, host_pool, memory_of, tokens_of

_BATCH_PAGES = 128


def through(writer: Any, reader: Any, empty: Callable[[], object]) -> Way:
    places = cache(tokens_of)

    def move(call: Callable[..., list[bool]], keys: list[str]) -> None:
        for at in range(0, len(keys), _BATCH_PAGES):
            batch = keys[at : at + _BATCH_PAGES]
            assert all(call(batch, places(at, len(batch)), after(keys[:at])))

    def load(hashes: list[bytes]) -> None:
        keys = list(map(bytes.hex, hashes))
        assert reader.batch_exists(keys, after([])) == len(keys)
        move(reader.batch_get_v1, keys)

    return Way(lambda hashes: move(writer.batch_set_v1, list(map(bytes.hex, hashes))), load, empty)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--page-kib", type=int, nargs="+", default=[64, 1024, 8192])
    parser.add_argument("--mib", type=int, default=256)
    parser.add_argument("--rounds", type=int, default=7)
    args = parser.parse_args()
    print_heading("adapter", "library", "Mooncake")
    with shardkeep.LocalCluster(racks=14, memory="512MiB") as cluster, peers.mooncake():
        for kib in args.page_kib:
            pages = args.mib * 1024 // kib
            pool = host_pool(pages, layers=kib // 8)
            keys, values = memory_of(pool).reshape(2, -1, kib * 512)[:, :pages]
            pieces = [piece for page in zip(keys, values) for piece in page]
            start = partial(attach, {"kv": pool})
            ours = [start(OURS | {"seeds": cluster.seeds}) for _ in range(2)]
            theirs = [start(peers.MOONCAKE, "mooncake") for _ in range(2)]
            ways = {
                "adapter": through(ours[0], ours[1], emptier(cluster)),
                "library": library(cluster, pieces, _BATCH_PAGES * kib * 1024),
                "Mooncake": through(
                    theirs[0], theirs[1], partial(theirs[0].store.remove_all, True)
                ),
            }
            compare(f"{kib} KiB", ways, [keys.ravel(), values.ravel()], pages, args.rounds)
            for backend in ours + theirs:
                backend.close()


if __name__ == "__main__":
    main()
