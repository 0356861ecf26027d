"""Counts the messages and the processor time of ordinary calls, on real processes with TLS.

It needs nothing new, so that the Python of an earlier release can run it too. It checks what it reads.
"""

import argparse
import asyncio
import json
import subprocess
import sys
import tempfile
import time
from collections import Counter
from collections.abc import Awaitable, Callable
from pathlib import Path
from typing import Any

import shardkeep.aio

BLOCK = bytes(range(256)) * 16
CALLS = {1: 300, 128: 3000}  # By the number at once.


def run(*words: object) -> str:
    return subprocess.check_output([sys.executable, "-m", "shardkeep", *map(str, words)], text=True)


class Tally:
    def __init__(self, cluster: dict[str, Any], flags: list[str], in_detail: bool) -> None:
        self._pids = [node["pid"] for node in cluster["nodes"]]
        self._flags, self._in_detail = flags, in_detail

    def _counters(self) -> Counter[str]:
        found = Counter[str]()
        for node in json.loads(run("status", "--json", *self._flags))["nodes"]:
            found.update(node["counters"])
        return found

    def _nodes_s(self) -> float:
        tasks = (task for pid in self._pids for task in Path(f"/proc/{pid}/task").iterdir())
        return sum(int((task / "schedstat").read_text().split()[0]) for task in tasks) / 1e9

    async def show(self, call: Callable[[str], Awaitable[None]], at_once: int) -> None:
        """The nodes' figures include the second after the last call."""
        count = CALLS[at_once]
        names = (f"s-{at_once}-{number}" for number in range(count))

        async def work() -> None:
            for name in names:
                await call(name)

        before, nodes_s = self._counters(), self._nodes_s()
        own_s, began = time.process_time(), time.monotonic()
        await asyncio.gather(*(work() for _ in range(at_once)))
        own_s, took_s = time.process_time() - own_s, time.monotonic() - began
        await asyncio.sleep(1)
        nodes_s, rises = self._nodes_s() - nodes_s, self._counters() - before
        took, nodes, own = (f"{1000 * s / count:.2f}" for s in (took_s, nodes_s, own_s))
        messages = rises["net.frames_received"] / count
        each = f"{messages:.0f} messages, {took} ms, nodes {nodes}, client {own}"
        print(f"{call.__name__} x{at_once}: {each}", flush=True)
        if self._in_detail:
            kinds = [(kind, n) for kind, n in rises.most_common() if kind.startswith("requests.")]
            print("   ", *(f"{kind}={n / count:.1f}" for kind, n in kinds[:10]))


async def measure(client: shardkeep.aio.Client, tally: Tally) -> None:
    async def create(name: str) -> None:
        async with client.create(name, critical_first=1) as session:
            await session.append(BLOCK)

    async def resume(name: str) -> None:
        async with client.resume(name) as session:
            if await session.read(0) != BLOCK:
                sys.exit(f"{name} has wrong bytes")
            await session.append(BLOCK)

    async def delete(name: str) -> None:
        await client.delete(name)

    for at_once in CALLS:
        for call in (create, resume, delete):
            await tally.show(call, at_once)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--kinds", action="store_true", help="with the requests of each kind")
    in_detail = parser.parse_args().kinds
    with tempfile.TemporaryDirectory() as folder:
        tls, state, token = Path(folder, "tls"), f"--dir={folder}/state", Path(folder, "token")
        run("certs", tls)
        token.write_text(run("token", tls, "--admin"))
        run("up", "--detach", state, f"--tls={tls}", "--memory=128MiB")
        try:
            cluster = json.loads(Path(folder, "state/cluster.json").read_text())
            flags = [f"--seeds={cluster['seeds']}", f"--tls={tls}/ca.pem", f"--token-file={token}"]
            tenant = run("token", tls, "--tenant=bench")
            client = shardkeep.aio.connect(cluster["seeds"], token=tenant, tls=tls / "ca.pem")
            asyncio.run(measure(client, Tally(cluster, flags, in_detail)))
        finally:
            run("down", state)


if __name__ == "__main__":
    main()
