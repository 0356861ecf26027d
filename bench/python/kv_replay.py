"""Replays prompts that share and diverge, through `shardkeep.kvcache` and through an ideal store.

    make wheel && build/venv/bin/python bench/python/kv_replay.py [--traces DIR]

The ideal store keeps each chunk by itself, under its hash, and writes its index once for each
request that adds any. Ours runs on a local cluster with chunks of a few bytes. Hours pass in
minutes, so this script deletes the idle sessions that the cluster would expire or evict.
"""

import argparse
import csv
import itertools
import json
import random
import re
import time
import urllib.request
from collections import Counter, OrderedDict, defaultdict
from pathlib import Path
from statistics import mean, quantiles

import shardkeep
from shardkeep import aio
from shardkeep.kvcache import Chunk, Key, KvStore, Lookup

CHUNK_TOKENS = 256
SYSTEM_PROMPT_TOKENS = 12_000  # All conversations begin with the same.
ARRIVAL_S = 120  # Between the starts of two conversations.


def invented_turns(number):
    """At each time, a conversation keeps so many of its tokens and then grows to so many."""
    draw, at_s, tokens = random.Random(number), 0, 0
    for _ in range(draw.randrange(10, 130)):
        diverges = tokens > 150_000 or draw.random() < 0.03
        kept = draw.randrange(tokens + 1) if diverges else tokens
        tokens = max(kept, SYSTEM_PROMPT_TOKENS) + int(draw.lognormvariate(7, 1.3))
        yield at_s, kept, tokens
        at_s += draw.lognormvariate(3, 1.7)


def recorded_turns(folder):
    turns = defaultdict(list)
    with (folder / "agent-sessions.csv").open() as file:
        for row in csv.DictReader(file):
            turn = float(row["at_s"]), int(row["kept_tokens"]), int(row["context_tokens"])
            turns[row["session"]].append(turn)
    return turns.values()


def requests(conversations, answer_tokens):
    """Yields the time, and the hashes of the prompt and of the answer, which no prompt repeats."""
    hashes = (number.to_bytes(8, "big") for number in itertools.count())
    system = list(itertools.islice(hashes, SYSTEM_PROMPT_TOKENS // CHUNK_TOKENS))
    prompts = defaultdict(lambda: system)
    for at_s, number, kept, tokens in sorted(
        (number * ARRIVAL_S + at_s, number, kept, tokens)
        for number, turns in enumerate(conversations)
        for at_s, kept, tokens in turns
    ):
        prompt = prompts[number][: max(kept // CHUNK_TOKENS, len(system))]
        prompt += itertools.islice(hashes, max(0, tokens // CHUNK_TOKENS - len(prompt)))
        prompts[number] = prompt
        yield at_s, prompt, list(itertools.islice(hashes, answer_tokens // CHUNK_TOKENS))


class Memory:
    """Things with a size in chunks. The longest idle go first."""

    def __init__(self, keep_s, capacity_tokens):
        self.chunks, self.entries = 0, OrderedDict()
        self._keep_s, self._capacity = keep_s, capacity_tokens / CHUNK_TOKENS

    def use(self, name, chunks, at_s):
        self.chunks += chunks - self.entries.pop(name, (0, 0))[0]
        self.entries[name] = chunks, at_s

    def evict(self, now_s):
        evicted = []
        for name, (chunks, used_s) in self.entries.items():
            if self.chunks <= self._capacity and now_s - used_s < self._keep_s:
                break
            self.chunks -= chunks
            evicted.append(name)
        for name in evicted:
            del self.entries[name]
        return evicted


class Ideal:
    def __init__(self, memory):
        self.memory, self.writes = memory, 0

    def serve(self, at_s, prompt, answer):
        """Returns how many chunks of the prompt's beginning were there."""
        self.memory.evict(at_s)
        hits = len(list(itertools.takewhile(self.memory.entries.__contains__, prompt)))
        self.writes += hits < len(prompt + answer)
        for prefix in reversed(prompt + answer):
            self.memory.use(prefix, 1, at_s)
        return hits


class WatchedClient:
    """Notes the latest handle on each session that a request has used."""

    def __init__(self, seeds):
        self.used, self._client = {}, aio.connect(seeds)
        self.close = self._client.close

    def __getattr__(self, call):
        async def watched(name, **options):
            self.used[name] = await getattr(self._client, call)(name, **options)
            return self.used[name]

        return watched


class Ours:
    def __init__(self, memory, cluster, stretch_tokens):
        self.memory, self.opens, self.outcomes = memory, [], Counter()
        self._client, self._deleter = WatchedClient(cluster.seeds), cluster.connect()
        self.store = KvStore(
            self._client, bytearray(8), 8, model="m", timeout=60, stretch_tokens=stretch_tokens
        )

    def serve(self, at_s, prompt, answer):
        for name in self.memory.evict(at_s):
            self._deleter.delete(name)
        ends = itertools.count(CHUNK_TOKENS, CHUNK_TOKENS)
        chunks = [Chunk(Key(prefix), end, 0) for prefix, end in zip(prompt + answer, ends)]
        self.store.begin("", {chunk.key.prefix: chunk.end for chunk in chunks[: len(prompt)]})
        while self.store.lookup("", chunks[0].key) is Lookup.RETRY:
            time.sleep(0.0005)
        found = (self.store.lookup("", Key(prefix)) is Lookup.HIT for prefix in prompt)
        hits = len(list(itertools.takewhile(bool, found)))
        self.store.store(0, "", chunks)
        self.store.drain()
        assert self.store.finished()[0].ok
        while self._client.used:
            name, session = self._client.used.popitem()
            self.memory.use(name, len(session), at_s)
        self.store.end("")
        outcomes = self.store.outcomes()
        self.opens.append(outcomes["open", "ok"])
        self.outcomes += outcomes
        return hits


def etcd_writes(cluster):
    """Each write raises etcd's revision by one."""
    node = json.loads((cluster.directory / "cluster.json").read_text())["nodes"][0]
    address = re.search(r"--etcd[= ](?:\w+://)?([\w.:]+)", " ".join(node["command"]))[1]
    with urllib.request.urlopen(f"http://{address}/v3/kv/range", b'{"key": "AA=="}') as response:
        return int(json.load(response)["header"]["revision"])


def main(traces, conversations, answer_tokens, stretch_tokens, keep_s, capacity_tokens):
    turns = recorded_turns(traces) if traces else map(invented_turns, itertools.count())
    asked, hits, held = 0, Counter(), Counter()
    with shardkeep.LocalCluster(racks=14, memory="256MiB") as cluster:
        ideal = Ideal(Memory(keep_s, capacity_tokens))
        ours = Ours(Memory(keep_s, capacity_tokens), cluster, stretch_tokens)
        earlier = etcd_writes(cluster)
        for at_s, prompt, answer in requests(itertools.islice(turns, conversations), answer_tokens):
            asked += len(prompt)
            for store in (ideal, ours):
                hits[store] += store.serve(at_s, prompt, answer)
                held[store] += store.memory.chunks
        ours.writes = etcd_writes(cluster) - earlier
        ours.store.close()

    count = len(ours.opens)
    print(f"| {count:,} requests | hits | memory | writes a request |\n|---|--:|--:|--:|")
    for name, store in (("ideal", ideal), ("shardkeep", ours)):
        cells = f"{hits[store] / asked:.2%} | {held[store] / held[ideal]:.3f}"
        print(f"| {name} | {cells} | {store.writes / count:.2f} |")
    creates, p99 = ours.outcomes["create", "ok"] / count, quantiles(ours.opens, n=100)[-1]
    print(f"\nA request opens {mean(ours.opens):.1f} sessions, or {p99:.0f} at p99.", end=" ")
    print(f"It creates {creates:.2f}.")


if __name__ == "__main__":
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawTextHelpFormatter
    )
    parser.add_argument(
        "--traces", type=Path, help="has agent-sessions.csv; else prompts are invented"
    )
    parser.add_argument("--conversations", type=int, default=100)
    parser.add_argument("--answer-tokens", type=int, default=0)
    parser.add_argument("--stretch-tokens", type=int, default=32_768)
    parser.add_argument("--keep-s", type=float, default=3600)
    parser.add_argument("--capacity-tokens", type=float, default=float("inf"))
    main(**vars(parser.parse_args()))
