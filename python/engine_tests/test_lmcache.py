"""The plugin under LMCache's own manager of storage, which is called as its server calls it."""

import hashlib
import json
import random
import re
import sys
import threading
import time
import uuid
from contextlib import ExitStack, closing
from pathlib import Path

import faults
import pytest
import shardkeep
import torch
from lmcache.v1.distributed.api import GroupedObjectKeys, MemoryLayoutDesc, PrefetchTaskSpec
from lmcache.v1.distributed.storage_manager import StorageManager, l1_owners_of
from lmcache_parts import SALTED, Direct, configure, keys_of, layout_of, ours
from shardkeep.lmcache import ShardkeepAdapter

LAYOUT = layout_of(64 << 10)


def chunks(text, **fields):
    """A chunk for each letter. The text so far serves as its own hash."""
    return keys_of([text[: at + 1].encode() for at in range(len(text))], **fields)


def content(key, size=64 << 10):
    return random.Random(repr(key)).randbytes(size)


def until(condition):
    deadline = time.monotonic() + 300
    while not condition():
        assert time.monotonic() < deadline
        time.sleep(0.005)


class Server:
    def __init__(self, adapter, *flags):
        self.manager, self.stores_ended = StorageManager(configure(adapter, *flags)), 0
        self.manager.register_l2_listener(self)
        self.close = self.manager.close

    def on_l2_keys_stored(self, keys, sizes):
        self.stores_ended += 1

    def on_l2_keys_accessed(self, keys):
        pass

    def outcomes(self):
        return self.manager.report_status()["l2_adapters"][0]["outcomes"]

    def write(self, keys, layout=LAYOUT):
        """Puts chunks into L1, from where LMCache stores them, and returns their objects."""
        objects = self.manager.reserve_write(keys, layout)
        for key, memory in objects.items():
            memoryview(memory.byte_array).cast("B")[:] = content(key, memory.get_size())
        self.manager.finish_write(keys, l1_owners_of(objects))
        return list(objects.values())

    def store(self, keys, layout=LAYOUT):
        ended = self.stores_ended
        self.write(keys, layout)
        until(lambda: self.stores_ended > ended)

    def fetch(self, *rows, layouts=(LAYOUT,)):
        """Returns how many chunks of each row came from the cluster, having checked their bytes."""
        groups = [row[0].object_group_id for row in rows]
        spec = [GroupedObjectKeys(row, group, layouts[group]) for row, group in zip(rows, groups)]
        task = self.manager.submit_prefetch_task(PrefetchTaskSpec(spec))
        assert self.manager.wait_prefetch_status(task, 600)
        cells = self.manager.query_prefetch_status(task).l2_hit_cells
        came = [row[at] for row, hits in zip(rows, cells) for at in hits.get_indices_list()]
        with self.manager.read_prefetched_results(came) as objects:
            for key, memory in zip(came, objects or (), strict=True):
                assert bytes(memory.byte_array) == content(key, memory.get_size())
        self.manager.finish_read_prefetched(came)
        return len(came) // len(rows)

    def turn(self, text, in_engine=0):
        """The engine has the request's first chunks. Returns how many it did not compute."""
        keys = chunks(text)
        self.manager.touch_cached_keys(keys[:in_engine])
        if (hits := in_engine + self.fetch(keys[in_engine:])) < len(keys):
            self.store(keys[hits:])
        return hits


@pytest.fixture
def start(cluster):
    def start(on=cluster, flags=(), **settings):
        adapter = ours(on.seeds, prefix=prefix, **settings)
        return stack.enter_context(closing(Server(adapter, *flags)))

    prefix = uuid.uuid4().hex
    with ExitStack() as stack:
        yield start


def test_another_server_goes_on_after_the_loss_of_three_racks(own_cluster):
    guide = (Path(__file__).parents[2] / "docs/guides/lmcache.md").read_text()
    adapter = json.loads(re.search(r"```json\n(.*?)```", guide, re.DOTALL)[1])
    adapter["adapter_params"] |= {"seeds": own_cluster.seeds, "timeout": 300}
    with closing(Server(adapter)) as first:
        assert first.turn("abcd") == 0
        first.store(chunks("abcdef")[4:])  # An answer, which no lookup has named.
        assert first.turn("abcdefgh", in_engine=6) == 6
    own_cluster.kill_racks(own_cluster.racks[:3])
    for hits in (8, 10):
        with closing(Server(adapter)) as other:
            assert other.turn("abcdefghij") == hits == other.outcomes()["load.ok"]


def test_a_prompt_takes_one_session(start):
    assert (server := start()).turn("x" * 100) == 0
    assert server.outcomes() == {"open.not_found": 1, "create.ok": 1, "store.ok": 100}


def test_a_lookup_may_begin_behind_what_the_engine_has(start):
    start().turn("abcdef")
    start().turn("uvwxyz")
    new = start()
    assert [new.turn("abcdef", in_engine=2), new.turn("uvwxyz", in_engine=3)] == [6, 6]


def test_keys_that_were_never_looked_up_are_found_alone(start):
    start().store(keys := chunks("abcdef"))
    assert [start().fetch([key]) for key in keys[::-2]] == [1, 1, 1]


def test_with_any_key_so_are_those_of_a_prompt(start):
    start(any_key=True).turn("abcdef")
    assert start(any_key=True).fetch(chunks("abcdef")[3:5]) == 2


def test_ranks_and_groups_of_layers_each_get_their_own_chunks(start):
    mixed = MemoryLayoutDesc([torch.Size([3 << 20]), torch.Size([7, 3])], [torch.uint8] * 2)
    layouts, server = (LAYOUT, mixed), start()
    rows = [chunks("ab", kv_rank=r, object_group_id=g) for g in (0, 1) for r in (0, 1)]
    assert server.fetch(*rows, layouts=layouts) == 0
    for row in rows:
        server.store(row, layouts[row[0].object_group_id])
    assert start().fetch(*rows, layouts=layouts) == 2


def test_no_two_models_layouts_ranks_or_salts_share_a_chunk(start):
    start().turn("a")
    other = start()
    for fields in (
        {"model_name": "n"},
        {"kv_rank": 1},
        {"cache_salt": SALTED + "s"},
        {"object_group_id": 1},
    ):
        assert other.fetch(chunks("a", **fields), layouts=[LAYOUT] * 2) == 0
    turned = MemoryLayoutDesc([torch.Size(LAYOUT.shapes[0][::-1])], LAYOUT.dtypes)
    for layout in (turned, layout_of(64 << 10, torch.float16)):
        assert other.fetch(chunks("a"), layouts=[layout]) == 0
    assert [start(revision="v2").fetch(chunks("a")), other.fetch(chunks("a"))] == [0, 1]


@pytest.mark.parametrize("salt", ["", "mine", "0" * 64])
def test_a_key_that_no_connector_has_salted_is_neither_stored_nor_found(start, caplog, salt):
    start().store(chunks("ab", cache_salt=SALTED + salt))
    server = start()
    assert server.fetch(chunks("ab", cache_salt=salt)) == 0
    server.store(chunks("XYZ", cache_salt=salt))
    assert server.outcomes() == {"lookup.unsalted": 2, "store.unsalted": 3}
    assert caplog.text.count('"kv_connector_module_path": "shardkeep.vllm.lmcache"') == 1
    assert server.fetch(chunks("ab", cache_salt=SALTED + salt)) == 2


def test_a_chunk_keeps_the_name_that_it_had_before_salts_were_marked(own_cluster, start):
    start(own_cluster).store(chunks("a", cache_salt=SALTED + "f" * 64))
    client, stored = own_cluster.connect(), hashlib.sha256(b"f" * 64 + b"\0a").hexdigest()
    assert stored in {
        block.name for name in client.sessions() for block in client.open(name).list()
    }


def test_a_lost_chunk_is_a_miss_and_is_stored_again(start, own_cluster):
    start(own_cluster).turn("abcd")
    faults.lose(own_cluster, content(chunks("abc")[-1]))
    assert (server := start(own_cluster)).turn("abcd") == 2
    assert server.outcomes()["load.lost"] == 1
    assert start(own_cluster).turn("abcd") == 4


def test_on_a_dead_cluster_every_task_ends(start, own_cluster):
    start(own_cluster).turn("ab")
    server = start(own_cluster, timeout=2)
    with faults.frozen(own_cluster):
        assert server.turn("XY") == 0 and "store.ok" not in server.outcomes()
    until(lambda: server.fetch(chunks("ab")) == 2)


@pytest.fixture
def stall(monkeypatch, start):
    """Holds up a method of every session, as a slow link does. Returns two events."""

    def stall(name):
        method = getattr(shardkeep.Session, name)

        def slowly(*arguments, **options):
            reached.set()
            released.wait()
            return method(*arguments, **options)

        monkeypatch.setattr(shardkeep.Session, name, slowly)
        return reached, released

    reached, released = threading.Event(), threading.Event()
    yield stall
    released.set()


def free_all_memory(server, by_force):
    """Without force, LMCache frees a task's memory once its lock has timed out."""
    until(lambda: server.manager.clear(by_force) or server.manager.get_l1_usage()[0] == 0)


@pytest.mark.parametrize("by_force", [False, True])
def test_a_store_whose_memory_has_been_reused_saves_no_other_chunk(
    start, stall, monkeypatch, by_force
):
    monkeypatch.setattr(sys.modules[ShardkeepAdapter.__module__], "_THREADS", 1)
    server = start(flags=[] if by_force else ["--l1-read-ttl-seconds=4"])
    reached, released = stall("append_batch")
    old = server.write(chunks("a"))
    until(lambda: reached.is_set() or server.stores_ended)
    old += server.write(chunks("b"))  # This one waits for its turn.
    status = server.manager.report_status
    until(lambda: status()["store_controller"]["in_flight_task_count"] + server.stores_ended >= 2)
    free_all_memory(server, by_force)
    new = server.write(chunks("XY"))
    assert {memory.data_ptr for memory in new} == {memory.data_ptr for memory in old}
    released.set()
    until(lambda: sum(server.outcomes().get(f"store.{how}", 0) for how in ("ok", "late")) == 4)
    other = start()
    assert other.fetch(chunks("a")) + other.fetch(chunks("b")) <= 1  # One was copied in time.


def test_a_task_ends_with_its_lock_although_its_transfer_goes_on(start, stall):
    server = start(flags=["--l1-read-ttl-seconds=2"])
    stall("append_batch")
    server.store(chunks("a"))
    assert "store.ok" not in server.outcomes()


@pytest.mark.parametrize("by_force", [False, True])
def test_a_load_whose_memory_has_been_reused_overwrites_no_other_chunk(start, stall, by_force):
    start().turn("a")
    server = start(flags=[] if by_force else ["--l1-write-ttl-seconds=8"])
    reached, released = stall("read_batch")
    task = server.manager.submit_prefetch_task(
        PrefetchTaskSpec([GroupedObjectKeys(chunks("a"), 0, LAYOUT)])
    )
    until(lambda: reached.is_set() or server.manager.wait_prefetch_status(task, 0.01))
    free_all_memory(server, by_force)
    (memory,) = server.manager.reserve_write(chunks("X"), LAYOUT).values()
    memoryview(memory.byte_array).cast("B")[:] = content("X")
    released.set()
    until(lambda: "load.late" in server.outcomes() or bytes(memory.byte_array) != content("X"))
    assert bytes(memory.byte_array) == content("X")


@pytest.mark.parametrize(
    ("named", "settings", "of_lmcache"),
    [
        ('"revision"', {"revision": ""}, {}),
        ('"token"', {"token": "secret"}, {}),
        ("ttl", {"ttl": -1}, {}),
        ('"serde"', {}, {"serde": {"type": "fp8"}}),
        ('"eviction"', {}, {"eviction": {"eviction_policy": "LRU"}}),
    ],
)
def test_what_cannot_be_served_is_refused_by_its_name(cluster, named, settings, of_lmcache):
    with pytest.raises(shardkeep.Invalid, match=named):
        Direct(ours(cluster.seeds, **settings) | of_lmcache)
