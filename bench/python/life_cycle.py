#!/usr/bin/env python3
"""Times a planned move of one session, or the commands that manage it, on 20 nodes with TLS.

Run it with the Python of build/venv. It needs five times the session's size in memory.
"""

import argparse
import contextlib
import json
import os
import random
import subprocess
import sys
import tempfile
import time
from collections.abc import Iterator
from pathlib import Path

import numpy
import shardkeep

NODES = 20


class Bench:
    def __init__(self, stack: contextlib.ExitStack, options: argparse.Namespace) -> None:
        self.program, self.blocks, self.block_bytes = options.program, options.blocks, options.bytes
        self.folder = Path(stack.enter_context(tempfile.TemporaryDirectory(dir="/dev/shm")))
        self.rounds = options.rounds
        self.times_ms: dict[str, list[float]] = {}
        size = self.blocks * self.block_bytes
        tls, where = self.folder / "tls", f"--dir={self.folder}/cluster"
        self.run("certs", tls)
        os.environ["SHARDKEEP_TLS"] = str(tls / "ca.pem")
        os.environ["SHARDKEEP_TOKEN"] = self.run("token", tls, "--admin").strip()
        memory = size // 6 + 500 * self.blocks + (64 << 20)
        self.run("up", "--detach", where, f"--tls={tls}", f"--racks={NODES}", f"--memory={memory}")
        stack.callback(self.run, "down", where)
        cluster = json.loads((self.folder / "cluster/cluster.json").read_text())
        os.environ["SHARDKEEP_SEEDS"] = cluster["seeds"]
        self.state = numpy.random.default_rng().bit_generator.random_raw(size // 8).view("u1")

    def run(self, *words: object) -> str:
        return subprocess.check_output([self.program, *map(str, words)], text=True)

    @contextlib.contextmanager
    def timing(self, what: str) -> Iterator[None]:
        began = time.perf_counter()
        yield
        self.times_ms.setdefault(what, []).append((time.perf_counter() - began) * 1000)

    def change(self, owner: shardkeep.Session) -> None:
        """Overwrites one block in a hundred."""
        for index in random.sample(range(self.blocks), -(-self.blocks // 100)):
            block = self.state[index * self.block_bytes :][: self.block_bytes]
            block += 1
            owner.write(index, block)

    def move(self) -> None:
        """Each round hands the session to a client that has never seen it."""
        buffer = numpy.zeros_like(self.state)
        client = shardkeep.connect()
        owner = client.create("moved")
        owner.extend(self.state, block_bytes=self.block_bytes)
        for _ in range(self.rounds):
            heir, have = shardkeep.connect(), shardkeep.Contents()
            with self.timing("copy ahead"):
                ahead = heir.open("moved")
                ahead.restore(buffer, have=have)
            self.change(owner)
            with self.timing("pause"):
                with self.timing("  of that, the resume"):
                    session = heir.resume("moved")
                session.restore(buffer, have=have)
            if not numpy.array_equal(buffer.view("u8"), self.state.view("u8")):
                sys.exit("the buffer is wrong")
            ahead.close()
            client.close()
            client, owner = heir, session
        client.delete("moved")
        client.close()

    def time(self, what: str, *words: object) -> None:
        with self.timing(what):
            self.run(*what.split(), *words)

    def await_freeing(self, most_bytes: float) -> None:
        while json.loads(self.run("du", "--json"))["bytes"] > most_bytes:
            time.sleep(0.2)

    def manage(self) -> None:
        """`put` and `import` take turns, and so do `get` and `export`. Both read the same file."""
        file, size = self.folder / "file", f"--block-size={self.block_bytes}"
        with shardkeep.connect() as client:
            client.create("s").extend(self.state, block_bytes=self.block_bytes)
        self.run("export", "s", file)
        for _ in range(self.rounds):
            for command, flags in (("put", [size]), ("import", [])):
                self.time("rm", "s")
                self.await_freeing(0)
                self.time(command, "s", file, *flags)
            self.time("get", "s", "/dev/null")
            self.time("export", "s", "/dev/null")
            self.time("du --sessions")
            self.time("options", "s")
            self.time("rm --lost")
        self.run("get", "s", file)
        if not numpy.array_equal(numpy.memmap(file, "u8"), self.state.view("u8")):
            sys.exit("the import is wrong")
        self.time("put --replace", "s", "/dev/null")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("what", choices=["move", "manage"])
    parser.add_argument("--rounds", type=int, default=5)
    parser.add_argument("--blocks", type=int, default=2048)
    parser.add_argument("--bytes", type=int, default=2 << 20, help="of a block: a multiple of 8")
    parser.add_argument("--gbit", help="as root: limit all traffic together to this rate")
    parser.add_argument("--program", default=Path(sys.executable).with_name("shardkeep"))
    options = parser.parse_args()
    if options.gbit:
        shape = f"tc qdisc add dev lo root tbf rate {float(options.gbit)}gbit burst 1mb limit 64mb"
        script = f'ip link set lo up && {shape} && exec "$@" --gbit=""'
        os.execvp("unshare", ["unshare", "-n", "sh", "-c", script, "-", sys.executable, *sys.argv])
    with contextlib.ExitStack() as stack:
        bench = Bench(stack, options)
        getattr(bench, options.what)()
    for what, times_ms in bench.times_ms.items():
        print(f"{what:22}", *(f"{ms:8.1f}" for ms in times_ms), "ms")


if __name__ == "__main__":
    main()
