"""The engine-neutral store, driven as an engine would drive it."""

import hashlib
import itertools
import random
import time
from collections import Counter

import faults
import pytest
import shardkeep
from shardkeep import aio
from shardkeep.kvcache import Chunk, KvStore, Lookup, fingerprint

ROWS = 16


def chain(text):
    """One chunk for each letter. Its key depends on the letters before it too."""
    return [hashlib.sha256(text[: end + 1].encode()).digest() for end in range(len(text))]


def until(condition):
    deadline = time.monotonic() + 120
    while not (value := condition()):
        assert time.monotonic() < deadline
        time.sleep(0.002)
    return value


class Engine:
    def __init__(self, cluster, prefix, row_bytes=64 << 10, model="m", timeout=100, **options):
        self.row_bytes, self.buffer = row_bytes, bytearray(ROWS * row_bytes)
        options |= {"model": model, "prefix": prefix, "timeout": timeout}
        self.store = KvStore(aio.connect(cluster.seeds), self.buffer, row_bytes, **options)
        self.numbers = itertools.count()
        self.counted = Counter()

    def content(self, key):
        return random.Random(key).randbytes(self.row_bytes)

    def row(self, number):
        return memoryview(self.buffer)[number * self.row_bytes :][: self.row_bytes]

    def outcomes(self):
        self.counted += self.store.outcomes()
        return self.counted

    def begin(self, session="chat", parent=None):
        """Returns the request, once the store can answer its lookups."""
        request = f"request-{next(self.numbers)}"
        self.store.begin(request, session, parent)
        until(lambda: self.store.lookup(request, b"?") != Lookup.RETRY)
        return request

    def hits(self, request, text):
        return [key for key in chain(text) if self.store.lookup(request, key) == Lookup.HIT]

    def load(self, request, text):
        """Returns the places of the chunks that came, having checked their bytes."""
        keys = chain(text)
        self.buffer[:] = bytes(len(self.buffer))
        chunks = [Chunk(key, keys.index(key)) for key in self.hits(request, text)]
        self.store.load(next(self.numbers), request, chunks)
        (job,) = until(self.store.finished)
        assert job.ok == (len(job.keys) == len(chunks))
        assert all(self.row(keys.index(key)) == self.content(key) for key in job.keys)
        return sorted(map(keys.index, job.keys))

    def save(self, request, text, places=None):
        keys = chain(text)
        chunks = [Chunk(keys[place], place) for place in places or range(len(keys))]
        for key, row in chunks:
            self.row(row)[:] = self.content(key)
        self.store.store(next(self.numbers), request, chunks, lambda: keys)
        (job,) = until(self.store.finished)
        return job.ok

    def turn(self, text, **ids):
        """A whole request. Returns how many chunks it loaded."""
        request = self.begin(**ids)
        loaded = self.load(request, text)
        self.save(request, text)
        self.store.end(request)
        return len(loaded)


@pytest.fixture
def engine(cluster, name):
    engines = []

    def make(cluster=cluster, **options):
        engines.append(Engine(cluster, name, **options))
        return engines[-1]

    yield make
    for made in engines:
        made.store.close()
        assert not [call for call, outcome in made.outcomes() if outcome == "bug"]
        made.buffer.clear()  # This fails if the store still holds the buffer.


@pytest.fixture
def holds(client, name):
    def check(text, session="chat"):
        blocks = client.open(f"{name}{session}/m").list()
        return [(b.name, b.critical) for b in blocks] == [(key.hex(), True) for key in chain(text)]

    return check


def test_a_conversation_moves_back_and_forth_and_each_chunk_is_stored_once(engine, holds):
    a, b = engine(), engine()
    assert [a.turn("ab"), b.turn("abc"), a.turn("abcde"), b.turn("abcdef")] == [0, 2, 3, 5]
    assert holds("abcdef")
    assert (a.outcomes() + b.outcomes())["store", "ok"] == 6


def test_a_prompt_that_diverges_frees_the_tail_and_a_shorter_one_does_not(engine, holds):
    a = engine()
    a.turn("abcde")
    assert a.turn("abc") == 3 and holds("abcde")
    assert a.turn("abX") == 2 and holds("abX")
    assert a.outcomes()["free", "ok"] == 3


def test_chunks_that_are_not_offered_again_stay_while_the_prompt_has_them(engine, holds):
    a = engine()
    a.turn("abc")
    assert a.save(a.begin(), "abcd", places=[3]) and holds("abcd")


def test_a_chunk_that_lay_behind_the_stale_tail_is_written_again(engine, holds):
    a = engine()
    request = a.begin()
    assert a.save(request, "abc", places=[0, 2]) and a.save(request, "abc", places=[1])
    request = a.begin()
    assert a.save(request, "abX", places=[0, 1]) and a.save(request, "abX", places=[2])
    assert holds("abX")


def test_of_concurrent_requests_only_the_newest_stores(engine, holds):
    a = engine()
    older, newer = a.begin(), a.begin()
    assert a.save(newer, "ab") and not a.save(older, "aX") and a.save(newer, "abc", places=[2])
    assert holds("abc")


def test_a_chunk_may_exceed_the_largest_block(engine):
    size = shardkeep.MAX_BLOCK_BYTES + 4097
    assert [engine(row_bytes=size).turn(text) for text in ("a", "aX", "ab", "ab")] == [0, 1, 1, 2]


def test_a_child_starts_from_its_parent_without_fencing_it_and_then_stands_alone(engine, holds):
    a, b = engine(), engine()
    parent = a.begin()
    a.save(parent, "abc")
    assert b.turn("abX", session="child", parent="chat") == 2
    assert b.turn("abY", session=None, parent="chat") == 2
    assert a.save(parent, "abcd")
    assert holds("abcd") and holds("abX", "child")


def test_a_chunk_that_the_parent_replaces_after_the_lookup_is_a_miss(engine):
    a, b = engine(), engine()
    a.turn("abc")
    child = b.begin("child", parent="chat")
    a.turn("aXY")
    assert b.load(child, "abc") == [0]
    assert b.outcomes()["load", "replaced"] == 2


@pytest.mark.parametrize("session", [None, "", 42, ["a"], "x" * 300, "\ud800"])
def test_a_request_without_a_usable_id_is_not_stored(engine, client, name, session):
    a = engine()
    assert [a.turn("ab", session=session), a.turn("ab", session=session)] == [0, 0]
    assert client.sessions(name) == []
    assert a.outcomes()["resume", "invalid"] == (0 if session is None else 2)


def test_another_models_chunks_are_misses_and_are_left_alone(engine, holds):
    engine().turn("ab")
    other = engine(model="other")
    assert other.turn("abc") == 0 and holds("ab")
    assert other.outcomes()["resume", "not_found"] == 1


def test_blocks_that_are_no_chunks_are_misses_and_are_replaced(engine, client, name, holds):
    with client.create(f"{name}chat/m") as session:
        session.append_batch([b"short", b"", b"x"], names=[chain("a")[0].hex(), None, "no hex"])
    a = engine()
    assert a.turn("ab") == 0 and holds("ab")
    assert a.outcomes()["index", "unusable"] == 3


def test_a_fenced_request_misses_and_the_next_takes_the_session_back(engine, holds):
    a, b = engine(), engine()
    a.turn("ab")
    fenced = a.begin()
    b.turn("abc")
    assert a.load(fenced, "ab") == [] and a.hits(fenced, "ab") == []
    assert not a.save(fenced, "abX") and holds("abc")
    assert (a.outcomes()["load", "fenced"], a.outcomes()["store", "fenced"]) == (2, 1)
    assert a.turn("abcd") == 3 and holds("abcd")


def test_a_request_notices_that_the_handle_of_one_still_running_is_fenced(engine):
    a, b = engine(), engine()
    a.save(a.begin(), "ab")
    b.turn("abc")
    assert a.turn("abc") == 3


def test_a_session_that_was_deleted_or_evicted_starts_again(engine, client, name, holds):
    a = engine()
    a.save(a.begin(), "ab")
    client.delete(f"{name}chat/m")
    assert a.turn("abc") == 0 and holds("abc")


def test_a_lost_chunk_is_a_miss_and_is_written_again(engine, own_cluster):
    a = engine(own_cluster)
    a.turn("abcd")
    faults.lose(own_cluster, a.content(chain("ab")[1]))
    request = a.begin()
    assert a.load(request, "abcd") == [0, 2, 3] and a.hits(request, "abcd") == []
    assert a.outcomes()["load", "lost"] == 1
    assert a.save(request, "abcd")
    assert engine(own_cluster).turn("abcd") == 4


def test_a_full_cluster_fails_stores_and_still_serves_loads(engine, own_cluster):
    a = engine(own_cluster, row_bytes=1 << 20, evictable=False)
    a.turn("ab")
    faults.fill(own_cluster.connect())
    request = a.begin()
    assert a.load(request, "abcdefgh") == [0, 1]
    assert not a.save(request, "abcdefgh")
    assert a.outcomes()["store", "full"] > 0


def test_on_a_dead_cluster_everything_ends_and_only_the_first_request_waits(engine, own_cluster):
    a = engine(own_cluster, timeout=2)
    until(lambda: a.turn("ab") == 2)
    opened = until(lambda: a.hits(request := a.begin(), "ab") and request)
    with faults.frozen(own_cluster):
        assert a.load(opened, "ab") == [] and not a.save(opened, "abc")
        a.outcomes().clear()
        assert a.turn("ab", session="other") == 0
        assert a.outcomes()["resume", "unavailable"] > 0
        a.outcomes().clear()
        a.store.begin("next", "chat")
        assert [a.store.lookup("next", key) for key in chain("ab")] == [Lookup.MISS] * 2
        assert a.outcomes()["lookup", "unavailable"] == 1
    until(lambda: a.turn("ab") == 2)


def test_after_its_deadline_a_request_is_offered_nothing(engine):
    engine().turn("ab")
    a = engine(timeout=1)
    request = until(lambda: a.hits(request := a.begin(), "ab") and request)
    until(lambda: not a.hits(request, "ab"))
    assert a.outcomes()["lookup", "unavailable"] > 0


def test_no_call_waits_for_the_cluster(engine, own_cluster):
    a = engine(own_cluster, timeout=3600)
    with faults.frozen(own_cluster):
        a.store.begin("request", "chat", "parent")
        assert a.store.lookup("request", b"key") == Lookup.RETRY
        a.store.store(1, "request", [Chunk(b"key", 0)], list)
        a.store.end("request")
        assert a.store.finished() == []
    a.store.drain()
    assert [job.job for job in a.store.finished()] == [1]


def test_a_session_whose_end_is_lost_is_replaced(engine, own_cluster, wipe):
    a = engine(own_cluster)
    a.turn("ab")
    wipe()
    until(lambda: a.turn("abc") == 3)
    assert a.outcomes()["resume", "lost"] > 0


def test_a_fingerprint_follows_the_weights_the_revision_and_the_layout(tmp_path):
    def of(seed, revision=None, dtype="float32"):
        (tmp_path / "model.safetensors").write_bytes(
            b"the same header" + random.Random(seed).randbytes(5 << 20)
        )
        return fingerprint(str(tmp_path), revision, {"dtype": dtype})

    assert of(1) == of(1)
    assert len({of(1), of(2), of(1, "v2"), of(1, dtype="bfloat16")}) == 4
    assert fingerprint("a/model", "v1", {}) != fingerprint("b/model", "v1", {})
    with pytest.raises(shardkeep.Invalid, match="revision"):
        fingerprint("a/model", None, {})


def test_a_folder_whose_weights_are_elsewhere_needs_a_revision(tmp_path):
    (tmp_path / "config.json").write_text("{}")
    (tmp_path / "shards.safetensors").mkdir()
    with pytest.raises(shardkeep.Invalid, match="revision"):
        fingerprint(str(tmp_path), None, {})
    assert fingerprint(str(tmp_path), "v1", {}) != fingerprint(str(tmp_path), "v2", {})
