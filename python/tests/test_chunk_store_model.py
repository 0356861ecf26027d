"""Several stores take random turns, against a model of what they have confirmed.

No two calls overlap, so a seed replays a failure. Expiry and eviction are deletions of a session.
"""

import random
import time
from concurrent import futures

import pytest
from shardkeep.kvcache import _branch, _index
from test_chunk_store import keys_of, make  # noqa: F401

STEPS = 60
RENEWAL_S = 3600  # Only the time that the model skips makes one due.


def leading(flags):
    return [*flags, False].index(False)


class Site:
    def __init__(self, draw, new_engine, client, prefix):
        self.draw, self.client, self.prefix = draw, client, prefix
        self.engines, self.stranger = [new_engine() for _ in range(3)], new_engine()
        self.knows_before = self.stranger.knows_before
        texts = ["".join(draw.choices("ab", [8, 1], k=draw.randint(4, 30))) for _ in range(5)]
        self.prompts = list(map(keys_of, texts))
        self.skipped_s = 0
        self.saved = set()  # Nothing else may be found.
        self.promised = set()  # Each was confirmed, as were all the keys before it.

    def before(self, keys):
        return keys if self.knows_before else None

    def find(self, engine, keys):
        found = engine.space.find(keys, self.before([]))
        assert {key for key, is_found in zip(keys, found) if is_found} <= self.in_the_cluster()
        assert leading(found) >= leading(map(self.promised.__contains__, keys)), str(
            self.sessions()
        )
        return leading(found)

    def save(self, engine, keys, first):
        assert engine.save(keys[first:], keys[:first])
        self.saved.update(keys[first:])
        assert self.in_the_cluster().issuperset(keys[first:])
        if self.promised.issuperset(keys[:first]):
            self.promised.update(keys)

    def sessions(self):
        names = self.client.sessions(self.prefix)
        return {n.split("/")[1]: [b.name for b in self.client.open(n).list()] for n in names}

    def in_the_cluster(self):
        return {key for keys in self.sessions().values() for key in keys} & self.saved

    def request(self, engine, keys):
        hits = self.find(engine, keys)
        assert engine.load(keys[:hits]) == keys[:hits]
        self.promised.update(keys[:hits])  # What one engine finds, it does not save again.
        self.save(engine, keys, hits)

    def save_without_a_lookup(self, engine, keys):
        self.save(engine, keys, first := self.draw.randrange(len(keys)))
        if len(keys) - first > 16:  # So many signposts are promised only in the background.
            futures.wait(engine.store._link._later.copy())

    def save_late(self, engine, keys):
        hits = self.find(engine, keys)
        self.promised.update(keys[:hits])
        self.request(*self.choose())
        self.save(engine, keys, hits)

    def clear(self, engine, _):
        engine.space.clear()
        self.saved, self.promised = set(), set()

    def evict(self, *_):
        if names := self.client.sessions(self.prefix):
            self.skipped_s += RENEWAL_S  # A session goes only after it has been idle.
            self.client.delete(self.draw.choice(names))
            self.promised = set()
            self.promised = {key for keys in self.prompts for key in keys[: self.find_anew(keys)]}

    def find_anew(self, keys):
        self.stranger.space._index.clear()  # As good as a new process, without its connections.
        return self.find(self.stranger, keys)

    def choose(self):
        keys = self.draw.choice(self.prompts)
        return self.draw.choice(self.engines), keys[: self.draw.randint(1, len(keys))]

    def step(self):
        actions = self.request, self.save_without_a_lookup, self.save_late, self.evict, self.clear
        (action,) = self.draw.choices(actions, [6, 6, 3, 4, 1])
        engine, keys = self.choose()
        print(action.__name__, self.engines.index(engine), keys[-1])
        action(engine, keys)
        self.find_anew(keys)
        self.find_anew(self.draw.choice(self.prompts))


@pytest.mark.parametrize("seed", [*range(6), 20, 40, 94])  # The last three have found bugs.
@pytest.mark.parametrize("knows_before", [True, False], ids=["before", "flat"])
def test_whatever_is_confirmed_is_found_by_every_server(
    make,  # noqa: F811
    client,
    name,
    monkeypatch,
    knows_before,
    seed,
):
    draw = random.Random(seed)
    options = {"sizes": [99], "pack_chunks": draw.choice([4, 8, 32]), "timeout": 3 * RENEWAL_S}
    monkeypatch.setattr(_branch, "_RENEWAL_S", RENEWAL_S)
    if seed % 3 == 2:  # Prompts are then longer than the index.
        monkeypatch.setattr(_index, "_MOST_BLOCKS", 10)
    site = Site(draw, lambda: make(knows_before, **options), client, name)
    monotonic = time.monotonic
    monkeypatch.setattr(time, "monotonic", lambda: monotonic() + site.skipped_s)
    for _ in range(STEPS):
        site.step()
    for engine in site.engines:
        assert {outcome for _, outcome in engine.outcomes()} <= {"ok", "not_found", "raced"}
