"""The store for engines that give only keys and buffers.

A text stands for tokens, with one chunk for each letter. The text so far serves as its own hash.
"""

import random
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack

import faults
import pytest
import shardkeep
from shardkeep.kvcache import ChunkStore, _index
from test_kvcache import note_touches, until


def keys_of(text):
    return [text[: at + 1] for at in range(len(text))]


class Engine:
    """With `knows_before` it calls as SGLang does, and otherwise as LMCache does."""

    def __init__(self, store, knows_before, sizes, model, pack_chunks):
        self.store, self.knows_before, self.sizes = store, knows_before, sizes
        self.space, self.counted = store.space(model, sizes, pack_chunks), store.outcomes()

    def outcomes(self):
        self.counted += self.store.outcomes()
        return self.counted

    def content(self, key):
        return [random.Random(f"{key}.{at}").randbytes(n) for at, n in enumerate(self.sizes)]

    def save(self, keys, before=()):
        pieces = [memoryview(piece) for key in keys for piece in self.content(key)]
        return all(self.space.save(keys, pieces, before if self.knows_before else None))

    def find(self, keys):
        found = self.space.find(keys, [] if self.knows_before else None)
        return [key for key, is_found in zip(keys, found) if is_found]

    def load(self, keys, before=()):
        """Returns the keys that came, having checked their bytes."""
        into = {key: [bytearray(size) for size in self.sizes] for key in keys}
        pieces = [memoryview(piece) for key in keys for piece in into[key]]
        results = self.space.load(keys, pieces, before if self.knows_before else None)
        came = [key for key, has_come in zip(keys, results) if has_come]
        assert all(into[key] == self.content(key) for key in came)
        return came

    def turn(self, text):
        """A whole request. Returns how many chunks it did not have to compute."""
        keys = keys_of(text)
        came = self.load(self.find(keys))
        hits = [*map(came.__contains__, keys), False].index(False)
        self.save(keys[hits:], keys[:hits])
        return hits


@pytest.fixture
def make(cluster, name):
    def make(knows_before, on=cluster, sizes=(40_000, 1000), model="m", pack_chunks=8, **options):
        store = ChunkStore(on.connect(), **{"prefix": name, "timeout": 100} | options)
        stack.callback(store.close)
        return Engine(store, knows_before, sizes, model, pack_chunks)

    with ExitStack() as stack:
        yield make


@pytest.fixture(params=[True, False], ids=["before", "flat"])
def engine(make, request):
    return lambda *arguments, **options: make(request.param, *arguments, **options)


@pytest.fixture
def stored(client, name):
    """The last letter of each chunk of each session."""
    return lambda: {
        session.rpartition("/")[2]: "".join(b.name[-1:] for b in client.open(session).list())
        for session in client.sessions(name)
    }


def test_servers_extend_each_others_packs_and_store_a_shared_prefix_once(engine, stored):
    a, b = engine(), engine()
    assert [a.turn("ab"), b.turn("abcd"), a.turn("abcde"), b.turn("abcdef")] == [0, 2, 4, 5]
    assert [a.turn("abXY"), b.turn("abXYZ"), engine().turn("abXYZ")] == [2, 4, 5]
    assert stored() == {"a": "abcdef", "abX": "XYZ"}


def test_a_long_sequence_is_divided_into_packs(engine, stored):
    a = engine(pack_chunks=3)
    assert [a.turn("ab"), a.turn("abcdefgh"), engine(pack_chunks=3).turn("abcdefgh")] == [0, 2, 8]
    assert stored() == {"a": "abc", "abcd": "def", "abcdefg": "gh"}


def test_a_piece_may_exceed_the_largest_block(engine):
    sizes = [(17 << 20) + 1, 5]
    assert [engine(sizes=sizes).turn("ab") for _ in range(2)] == [0, 2]


def test_other_models_and_layouts_share_nothing(engine):
    others = [{}, {"model": "other"}, {"sizes": (1000, 40_000)}]
    assert [engine(**options).turn("ab") for options in others] == [0, 0, 0]


def test_a_chunk_that_is_stored_is_not_stored_again(engine, stored):
    a, b = engine(), engine()
    assert b.find(keys_of("abcd")) == []
    a.turn("abc")
    assert b.save(keys_of("abcd")) and a.save(keys_of("abc"))
    assert stored() == {"a": "abcd"}


def test_with_the_keys_before_it_any_part_is_found_by_a_new_server(make):
    make(True).turn("abcdef")
    keys = keys_of("abcdefg")
    assert make(True).space.find(keys[4:], keys[:4]) == [True, True, False]
    assert make(True).load(keys[3:5], keys[:3]) == keys[3:5]


def test_chunks_behind_a_hole_are_found_once_it_is_filled(engine):
    a, keys = engine(), keys_of("abcde")
    assert a.find(keys) == [] and a.save(keys[3:], keys[:3]) and a.save(keys[:3])
    assert engine().turn("abcde") == 5


@pytest.mark.parametrize("count", [14, 40])
def test_keys_that_no_search_has_named_are_each_found_alone(make, count):
    writer = make(False)
    assert writer.save([f"k{number}" for number in range(count)])
    if count == 40:
        writer.store.close()  # So many signposts follow in the background.
    assert [make(False).load([key]) for key in ("k1", "k8", "k13")] == [["k1"], ["k8"], ["k13"]]
    assert make(False).find(["k", "k12", "none", "k3"]) == ["k12", "k3"]


def test_a_batch_may_mix_several_prompts_and_answers(make):
    a = make(False)
    assert a.find(keys_of("ab")) == a.find(keys_of("XY")) == []
    assert a.save(["a", "X", "XY", "ab", "XYZ", "abc"])
    assert [make(False).turn("abc"), make(False).turn("XYZ")] == [3, 3]


def test_a_search_goes_on_from_the_one_before(make):
    a, b = make(False), make(False)
    assert [a.turn("ab"), b.turn("abcd")] == [0, 2]
    assert a.find(["a", "ab"]) + a.find(["abc", "abcd"]) == keys_of("abcd")


def test_only_with_any_key_is_the_middle_of_a_prompt_found_alone(make):
    asked = [*keys_of("x" * 40), "abc"]
    for any_key in (False, True):
        make(False, any_key=any_key, model=str(any_key)).turn("abcd")
        assert make(False, any_key=any_key, model=str(any_key)).find(asked) == ["abc"] * any_key


def test_many_servers_and_threads_store_overlapping_prompts_at_once(engine):
    engines = [engine(pack_chunks=64) for _ in range(4)] * 2
    texts = [f"shared{letter * 5}" for letter in "ABCDEFGH"]

    def converse(one, text):
        return [one.turn(text[:length]) for length in range(6, 12)]

    with ThreadPoolExecutor(len(engines)) as pool:
        hits = list(pool.map(converse, engines, texts))
    assert [its[1:] for its in hits] == [[6, 7, 8, 9, 10]] * 8
    assert list(map(engine(pack_chunks=64).turn, texts)) == [11] * 8


@pytest.mark.parametrize("earlier", ["", "a"])
def test_a_late_answer_does_not_hide_what_another_thread_has_saved(engine, monkeypatch, earlier):
    def open_slowly(client, *arguments, **options):
        monkeypatch.undo()
        try:
            return client.open(*arguments, **options)
        finally:
            a.turn("abc")

    a = engine()
    engine().turn(earlier)
    monkeypatch.setattr(shardkeep.Client, "open", open_slowly)
    assert a.find(["a"]) == ["a"] and a.load(["abc"]) == ["abc"]


def test_a_fenced_writer_still_loads(engine):
    a = engine()
    a.turn("ab")
    engine().turn("abc")
    assert a.load(["a", "ab"]) == ["a", "ab"]


@pytest.mark.parametrize("blocks", [0, 1, 3])
def test_a_pack_whose_writer_died_is_taken_over(engine, client, name, stored, blocks):
    engine().turn("abc")
    client.resume(*client.sessions(name)).truncate(blocks)
    assert engine().turn("abc") == blocks // 2 and stored() == {"a": "abc"}


def test_a_chunk_that_was_replaced_is_never_served_for_another(engine, client, name):
    a = engine()
    engine().turn("abc")
    assert a.find(keys_of("abc")) == keys_of("abc")
    client.resume(*client.sessions(name)).truncate(2)
    engine().turn("aXY")
    assert a.load(keys_of("abc")) == ["a"] and a.outcomes()["load", "replaced"] == 2


def test_a_pack_that_was_evicted_is_a_miss_and_starts_again(engine, client, name, stored):
    a = engine()
    a.turn("ab")
    client.delete(*client.sessions(name))
    assert a.turn("ab") == 0 and stored() == {"a": "ab"}
    client.delete(*client.sessions(name))
    assert a.turn("abc") == 0 and stored() == {"a": "abc"}


def test_signposts_are_evicted(make, own_cluster, name):
    assert make(False, own_cluster).save(["x", "y"])
    (signpost,) = [session for session in own_cluster.connect().sessions(name) if ">" in session]
    faults.evict(own_cluster, signpost)


def test_a_lost_chunk_is_a_miss_and_is_written_again(engine, own_cluster):
    a = engine(own_cluster)
    a.turn("abcd")
    faults.lose(own_cluster, a.content("abc")[0])
    assert a.turn("abcd") == 2 and a.outcomes()["load", "lost"] == 1
    assert engine(own_cluster).turn("abcd") == 4


def test_a_chunk_that_is_lost_for_now_is_not_cut_off(engine, monkeypatch, stored):
    silent = [shardkeep.LostForNow("its holders are silent", [index]) for index in range(4)]
    a = engine()
    a.turn("ab")
    monkeypatch.setattr(shardkeep.Session, "read_batch", lambda *_, **options: silent)
    assert a.load(["a", "ab"]) == [] and stored() == {"a": "ab"}
    assert a.outcomes()["load", "lost_for_now"] == 2
    assert "free" not in {call for call, _ in a.outcomes()}


def test_a_pack_whose_end_is_lost_is_replaced(make, own_cluster, wipe):
    a = make(True, own_cluster)
    a.turn("ab")
    wipe()
    until(lambda: a.turn("abc") == 3)
    assert a.outcomes()["open", "lost"] > 0


def test_one_that_another_server_has_just_replaced_stays(engine, monkeypatch):
    def stale(*arguments, **options):
        raise shardkeep.Lost("that was the earlier session of this name", [])

    engine().turn("ab")
    with monkeypatch.context() as patch:
        patch.setattr(shardkeep.Client, "open", stale)
        assert engine().find(["a", "ab"]) == []
    assert engine().turn("ab") == 2


@pytest.mark.parametrize("order", [1, -1], ids=["forwards", "backwards"])
@pytest.mark.parametrize("known", [0, 10])
def test_a_rival_does_not_hide_a_prompt_that_was_looked_up_in_two_calls(
    cluster, name, order, known
):
    keys = [f"key{number}" for number in range(60)]
    pieces = [memoryview(key.encode().ljust(64)) for key in keys]
    stores = [ChunkStore(cluster.connect(), prefix=name, timeout=100) for _ in range(3)]
    first, rival, third = (store.space("model", [64]) for store in stores)
    first.find(keys[:known])
    first.save(keys[:known], pieces[:known])
    for part in [keys[:10], keys[10:]][::order]:
        first.find(part)
    first.save(keys[known:10], pieces[known:10])
    rival.find(keys[:40])
    assert all(rival.save(keys[10:40], pieces[10:40]) + first.save(keys[10:], pieces[10:]))
    assert all(third.find(keys))


def test_chunks_behind_a_hole_are_found_however_far_it_is_filled(cluster, name):
    keys = [f"key{number}" for number in range(20)]
    pieces = [memoryview(key.encode().ljust(64)) for key in keys]
    stores = [ChunkStore(cluster.connect(), prefix=name, timeout=100) for _ in range(3)]
    first, second, third = (store.space("model", [64]) for store in stores)
    assert all(first.save(keys[10:], pieces[10:], keys[:10]))
    assert all(second.save(keys[:12], pieces[:12], []))
    assert all(third.find(keys, []))


def test_a_full_cluster_fails_saves_and_still_serves_loads(make, own_cluster):
    a = make(True, own_cluster, sizes=[1 << 20], evictable=False)
    a.turn("ab")
    faults.fill(own_cluster.connect())
    assert a.turn("abcdefgh") == 2 and a.outcomes()["store", "full"] > 0


def test_on_a_dead_cluster_only_the_first_call_waits(engine, own_cluster):
    a = engine(own_cluster, timeout=2)
    until(lambda: a.turn("ab") == 2)
    with faults.frozen(own_cluster):
        assert a.find(["X"]) == []
        a.outcomes().clear()
        assert a.turn("abc") == 0
        assert {outcome for _, outcome in a.outcomes()} == {"skipped"}
    until(lambda: a.turn("abc") == 3)


def test_a_prefix_that_is_only_searched_outlives_a_newer_one(engine, client, name):
    a, began = engine(ttl=3), [time.monotonic()]
    a.turn("ab")
    a.turn("XY")
    while "X" in (left := [session[-1] for session in client.sessions(name)]):
        began.append(time.monotonic())
        a.find(["a"])
        time.sleep(0.1)
    began += [time.monotonic()] * 2
    has_stalled = any(end - begin >= 2 for begin, end in zip(began, began[2:]))
    assert left == ["a"] or has_stalled


def test_new_chunks_get_their_own_stores_options(engine, client, name):
    assert [engine().turn("ab"), engine(evictable=False, ttl=3600).turn("abc")] == [0, 2]
    options = [client.open(session).options for session in client.sessions(name)]
    assert [(each.evictable, each.ttl) for each in options] == [(True, None), (False, 3600)]


def test_packs_that_a_process_has_dropped_from_its_cache_are_found_again(engine, monkeypatch):
    monkeypatch.setattr(_index, "_MOST_PACKS", 2)
    a = engine()
    assert [a.turn(letter * 2) for letter in "abcdabcd"] == [0] * 4 + [2] * 4
    assert a.outcomes()["open", "ok"] == 4


def test_clearing_deletes_only_its_own_space(engine):
    a, b, other = engine(), engine(), engine(model="other")
    assert [each.turn("ab") for each in (a, b, other)] == [0, 2, 0]
    a.space.clear()
    assert a.find(["a"]) == b.load(["a"]) == [] and other.turn("ab") == 2


@pytest.mark.parametrize("is_owner", [True, False])
def test_after_anothers_clear_a_save_stores_its_chunks_again(engine, stored, is_owner):
    a, b = engine(), engine()
    assert [each.turn("ab") for each in ((a, b) if is_owner else (b, a))] == [0, 2]
    engine().space.clear()
    assert b.find(keys_of("ab")) == []
    assert a.save(keys_of("ab")) and stored()["a"] == "ab"


def test_a_save_notices_a_pack_that_was_cut_and_filled_to_the_same_length(engine, client, name):
    a = engine()
    assert [engine().turn("abc"), a.turn("abc")] == [0, 3]
    client.resume(*client.sessions(name)).truncate(2)
    engine().turn("aXY")
    assert a.save(keys_of("abc")) and engine().turn("abc") == 3


@pytest.mark.parametrize("ttl", [None, 3600])
def test_saving_a_chunk_again_hides_none_behind_it(make, ttl):
    a, keys = make(True), keys_of("abcdef")
    assert a.save(keys[:2]) and make(True, ttl=ttl).save(keys[2:], keys[:2])
    assert a.save(keys[2:3], keys[:2]) and make(True).find(keys) == keys


@pytest.mark.parametrize("use", [Engine.find, Engine.save])
def test_a_server_that_alone_knows_the_way_into_a_pack_posts_it(make, use):
    a, keys = make(True), keys_of("abcdef")
    assert a.save(keys[2:], keys[:2]) and make(True).save(keys[:4])
    assert use(a, keys) and make(True).find(keys) == keys


def test_chunks_behind_a_hole_are_found_by_the_call_that_saved_them(make):
    a, keys = make(True), keys_of("abcdef")
    for first in (2, 4):
        assert a.save(some := keys[first : first + 2], keys[:first])
        assert make(True).load(some, keys[:first]) == some


def test_a_save_finds_the_pack_of_its_predecessor_again(make, stored):
    a, keys = make(False), keys_of("abcde")
    assert a.find(keys) == [] and make(False).turn("abcd") == 0
    assert a.save(keys[2:]) and stored() == {"a": "abcde"}


def test_a_save_without_before_comes_by_the_way_of_its_lookup(make):
    a, b, keys = make(False), make(False), keys_of("abcdef")
    assert a.find(keys) == b.find(keys) == []
    assert a.save(keys[2:5]) and b.save(keys[:4]) and a.save(keys[5:])
    assert make(False).find(keys) == keys


def test_chunks_whose_predecessor_has_gone_since_their_lookup_are_posted(make):
    a, b, keys = make(False), make(False), keys_of("abcdef")
    assert b.turn("ab") == 0 and a.find(keys) == keys[:2]
    b.space.clear()
    assert a.save(keys[2:]) and b.turn("abcd") == 0
    assert make(False).find(keys) == keys and make(False).find(keys[4:]) == keys[4:]


def test_a_chunk_that_another_thread_adds_during_a_save_begins_no_pack(engine, monkeypatch, stored):
    def list_slowly(client, *arguments, **options):
        monkeypatch.undo()
        assert a.save(keys[1:3], keys[:1])
        return client.sessions(*arguments, **options)

    a, keys = engine(), keys_of("abcd")
    assert a.find(keys) == [] and a.save(keys[:1])
    monkeypatch.setattr(shardkeep.Client, "sessions", list_slowly)
    assert a.save(keys[1:], keys[:1]) and stored() == {"a": "abcd"}


def test_a_chunk_whose_signpost_failed_is_not_confirmed(make, monkeypatch):
    def create(client, name, really_create=shardkeep.Client.create, **options):
        if ">" in name:
            raise shardkeep.Full("etcd is full")
        return really_create(client, name, **options)

    monkeypatch.setattr(shardkeep.Client, "create", create)
    assert not make(False).save(["x", "y"])


def test_a_prompt_that_is_longer_than_the_index_is_found_whole(engine, monkeypatch):
    monkeypatch.setattr(_index, "_MOST_BLOCKS", 8)
    assert [engine(pack_chunks=2).turn("abcdefghij") for _ in range(2)] == [0, 10]
    a, keys = engine(pack_chunks=2), keys_of("abcdefghij")
    assert a.find(keys) == keys and a.load(keys[1:], keys[:1]) == keys[1:]


@pytest.fixture
def renewed_by(monkeypatch):
    """The sessions that a call renews, if it comes some time after the engine's last."""

    def renewed_by(engine, call):
        touched, monotonic = note_touches(monkeypatch, shardkeep.Client), time.monotonic
        monkeypatch.setattr(time, "monotonic", lambda: monotonic() + 21)
        assert call()
        engine.store.close()
        return {session.rpartition("/")[2] for session in touched}

    return renewed_by


@pytest.mark.parametrize("use", [Engine.load, Engine.save])
def test_loads_and_saves_renew_the_packs_before_their_keys(make, stored, renewed_by, use):
    a, keys = make(True, pack_chunks=3), keys_of("aXYZW")
    assert [a.turn("ab"), a.turn("aXYZQ"), a.turn("aXYZW")] == [0, 1, 4]
    assert renewed_by(a, lambda: use(a, keys[4:], keys[:4])) == {*stored()}


@pytest.mark.parametrize("asked", [["x", "y"], ["y"], ["a", "y"]])
def test_a_signpost_is_renewed_with_its_chunk(make, renewed_by, asked):
    a = make(False)
    assert a.save(["a"]) and a.save(["x", "y"])
    assert "y>x" in renewed_by(a, lambda: a.find(asked) == asked)


@pytest.mark.parametrize(("any_key", "asked"), [(False, ["y"]), (True, ["x", "y"])])
def test_so_is_one_that_this_server_has_never_needed(make, renewed_by, any_key, asked):
    b = make(False, any_key=any_key)
    assert make(False).save(["x", "y"]) and b.find(["x"])
    assert "y>x" in renewed_by(b, lambda: b.find(asked) == asked)


def test_wrong_arguments_are_named_and_store_nothing(make, stored):
    for setting, value in {"timeout": 0, "prefix": "x" * 101, "ttl": -1, "evictable": 1}.items():
        with pytest.raises((shardkeep.Invalid, TypeError), match=setting):
            make(True, **{setting: value})
    with pytest.raises(shardkeep.Invalid, match="piece_bytes"):
        make(True, sizes=[0])
    space = make(True, sizes=[4]).space
    with pytest.raises(shardkeep.Invalid, match=r"pieces of \[4\] bytes"):
        space.save(["a"], [memoryview(b"abc")])
    with pytest.raises(shardkeep.Invalid, match="read-only"):
        space.load(["a"], [memoryview(b"abcd")])
    for key in ("", "a>b", "a" * 65):
        with pytest.raises(shardkeep.Invalid, match="a key"):
            space.save([key], [memoryview(b"abcd")])
    assert stored() == {}


def test_a_key_may_be_repeated_in_a_batch(make):
    assert make(False).save(["x", "y", "x", "z"])
    assert make(False).load(["z", "x", "y"]) == ["z", "x", "y"]
