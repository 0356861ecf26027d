"""A process of Mooncake Store: one that lends it memory, or a client that obeys worker.py.

It runs in Mooncake's own environment. Python only makes the calls: blocks are filled, moved and
checked by C++, in registered buffers, and without the interpreter's lock.
"""

import ctypes
import itertools
import json
import mmap
import os
import random
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from mooncake.store import MooncakeDistributedStore, ReplicateConfig

_LOCAL_BUFFER_BYTES = 16 << 20
_PAUSE_AFTER_FAILURE_S = 0.02

# Mooncake logs to the standard output too, so the answers get a descriptor of their own.
_answers = os.fdopen(os.dup(1), "w")
os.dup2(2, 1)


def answer(line):
    print(json.dumps(line), file=_answers, flush=True)


def next_command():
    return json.loads(sys.stdin.readline() or os._exit(0))


class Contents:
    def __init__(self, path, writer, block_bytes):
        self._library = library = ctypes.CDLL(path)
        library.content_ids.restype = ctypes.c_void_p
        library.content_fill.restype = library.content_identify.restype = ctypes.c_uint64
        self._ids = ctypes.c_void_p(library.content_ids(writer))
        self._bytes = ctypes.c_size_t(block_bytes)

    def fill(self, address):
        return self._library.content_fill(self._ids, ctypes.c_void_p(address), self._bytes)

    def check(self, address, expected):
        if self._library.content_identify(ctypes.c_void_p(address), self._bytes) != expected:
            raise RuntimeError("read a wrong block")


class Worker:
    def __init__(self, store, content_path, plan):
        self._store, self._plan = store, plan
        self._blocks, self._block_bytes = plan["blocks"], plan["block_bytes"]
        self._contents = Contents(content_path, plan["writer"], self._block_bytes)
        self._config = ReplicateConfig()
        self._config.replica_num = plan["copies"]
        self._helper = ThreadPoolExecutor(1)
        self._mappings = []
        self._pair = self._buffers(2)

    def preload(self, _):
        contents = []
        for index in range(self._blocks):
            contents.append(self._contents.fill(self._pair[0]))
            self._put(index, self._pair[0])
        return {"contents": contents}

    def write(self, command):
        def overwrite(index, current, other):
            filled = self._helper.submit(self._contents.fill, other)
            self._put(index, current)
            filled.result()

        self._contents.fill(self._pair[0])
        return self._flat_out(command, overwrite)

    def read(self, command):
        checks = []

        def read_one(index, current, _):
            self._get({index: current})
            if checks:
                checks.pop().result()
            expected = command["contents"][index]
            checks.append(self._helper.submit(self._contents.check, current, expected))

        result = self._flat_out(command, read_one)
        checks.pop().result()
        return result

    def resume(self, command):
        def append():
            self._put(self._blocks, self._pair[0])
            return time.monotonic_ns()

        buffers = self._buffers(self._blocks)
        self._helper.submit(self._contents.fill, self._pair[0]).result()
        answer({})
        next_command()

        written = self._helper.submit(append)
        self._get(dict(enumerate(buffers)))
        read_ns = time.monotonic_ns()
        for address, expected in zip(buffers, command["contents"]):
            self._contents.check(address, expected)
        written_ns = written.result()
        copies = len(self._store.get_replica_desc(self._key(self._blocks)))
        return {"read_ns": read_ns, "written_ns": written_ns, "copies": copies}

    def _flat_out(self, command, operate):
        rng, indexes = random.Random(self._plan["seed"]), range(self._blocks)
        sums = list(itertools.accumulate((index + 1) ** -command["skew"] for index in indexes))
        current, other = self._pair
        count = 0
        while time.monotonic_ns() < command["end_ns"]:
            operate(rng.choices(indexes, cum_weights=sums)[0], current, other)
            current, other, count = other, current, count + 1
        return {"bytes": count * self._block_bytes}

    def _put(self, index, address):
        while self._store.upsert_from(self._key(index), address, self._block_bytes, self._config):
            time.sleep(_PAUSE_AFTER_FAILURE_S)

    def _get(self, places):
        while True:
            keys, sizes = list(map(self._key, places)), [self._block_bytes] * len(places)
            got = self._store.batch_get_into(keys, list(places.values()), sizes)
            places = {i: places[i] for i, size in zip(places, got) if size != self._block_bytes}
            if not places:
                return
            time.sleep(_PAUSE_AFTER_FAILURE_S)

    def _buffers(self, count):
        size = count * self._block_bytes
        self._mappings.append(mapping := mmap.mmap(-1, size, mmap.MAP_PRIVATE))
        mapping.madvise(mmap.MADV_HUGEPAGE)
        start = ctypes.addressof(ctypes.c_char.from_buffer(mapping))
        ctypes.memset(start, 1, size)
        if self._store.register_buffer(start, size):
            raise RuntimeError("Mooncake refused to register a buffer")
        return list(range(start, start + size, self._block_bytes))

    def _key(self, index):
        return f"{self._plan['name']}/{index}"


def main(content_path, master, metadata, ip, segment_bytes):
    store, segment_bytes = MooncakeDistributedStore(), int(segment_bytes)
    if store.setup(ip, metadata, segment_bytes, _LOCAL_BUFFER_BYTES, "tcp", "", master):
        sys.exit("cannot join Mooncake Store")
    worker = None if segment_bytes else Worker(store, content_path, next_command())
    answer({})
    while True:
        command = next_command()
        answer(getattr(worker, command["do"])(command))


if __name__ == "__main__":
    main(*sys.argv[1:])
