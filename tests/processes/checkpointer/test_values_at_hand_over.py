"""A save stores the values that it is given, also by a subclass or a wrapper."""

import asyncio
import collections
import copy
import dataclasses
import threading
from contextvars import ContextVar
from typing import Annotated, Any, TypedDict

import pytest
import shardkeep
from graph_parts import Wrapper, chain, id_of, new_thread
from langgraph.channels import AnyValue, DeltaChannel, Topic
from langgraph.checkpoint.serde.encrypted import EncryptedSerializer
from langgraph.graph import START
from langgraph.types import Command, interrupt
from shardkeep.langgraph import ShardkeepSaver
from shardkeep.langgraph._ownership import Hold


@pytest.fixture(scope="module")
def client():
    with shardkeep.LocalCluster(racks=9, memory="64MiB") as cluster:
        yield cluster.connect(timeout=60)


@dataclasses.dataclass
class Basket:
    items: list


def extend(log, writes):
    for write in writes:
        log.extend(write)
    return log


def in_place(add):
    return lambda state, word: add(state["value"], word) or state


def written(_, word):
    return {"value": [word]}


# The channel, its input, and how a node adds a word.
KINDS = {
    "topic": (Annotated[list, Topic(str, accumulate=True)], ["0"], written),
    "snapshots": (Annotated[list, DeltaChannel(extend, snapshot_frequency=2)], ["0"], written),
    "reducer": (Annotated[collections.deque, lambda old, new: extend(old, [new])], ["0"], written),
    "any value": (Annotated[list, AnyValue], [], in_place(list.append)),
    "list": (list, [], in_place(list.append)),
    "nested": (dict, {"in": []}, in_place(lambda it, word: it["in"].append(word))),
    "object": (Any, Basket([]), in_place(lambda it, word: it.items.append(word))),
    "bytearray": (bytearray, bytearray(), in_place(lambda it, word: it.extend(word.encode()))),
}


@pytest.mark.parametrize("how", ["invoke", "ainvoke", "wrapped"])
@pytest.mark.parametrize("kind", KINDS)
def test_each_checkpoint_has_what_the_next_step_began_with(client, kind, how):
    """These values change in place, so each step is stored before the next."""
    (channel, given, add), seen = KINDS[kind], {}
    saver, thread = ShardkeepSaver(client), new_thread()

    def step(word):
        def node(state):
            seen[word] = copy.deepcopy(state)
            return add(state, word)

        return node

    builder = chain(TypedDict("State", {"value": channel}), **{it: step(it) for it in "abcd"})
    graph = builder.compile(Wrapper(saver) if how == "wrapped" else saver)
    run = graph.ainvoke if how == "ainvoke" else graph.invoke
    result = run({"value": copy.deepcopy(given)}, thread, durability="sync")
    if how == "ainvoke":
        asyncio.run(result)
    history = list(graph.get_state_history(thread))[1:-1]
    assert {it.next[0]: it.values for it in history} == seen


@pytest.fixture
def saver(client, monkeypatch):
    """It stores nothing until the test allows it."""
    saver, write = ShardkeepSaver(client), Hold.write
    saver.may_store = threading.Event()

    def stalled(*arguments, **options):
        assert saver.may_store.wait(120)
        write(*arguments, **options)

    monkeypatch.setattr(Hold, "write", stalled)
    return saver


@pytest.mark.parametrize("how", ["invoke", "ainvoke", "wrapped"])
@pytest.mark.parametrize("kind", ["topic", "reducer"])
def test_that_of_a_topic_or_a_reducer_has_it_however_late_it_is_stored(saver, kind, how):
    (channel, given, add), seen, results = KINDS[kind], {}, {}
    thread = new_thread()

    def step(word):
        def node(state):
            seen[word] = copy.deepcopy(state)
            results[word] = copy.deepcopy(result := add(state, word))
            if word == "d":
                saver.may_store.set()
            return result

        return node

    builder = chain(TypedDict("State", {"value": channel}), **{it: step(it) for it in "abcd"})
    graph = builder.compile(Wrapper(saver) if how == "wrapped" else saver)
    arguments = {"value": copy.deepcopy(given)}, thread | {"max_concurrency": 32}
    asyncio.run(graph.ainvoke(*arguments)) if how == "ainvoke" else graph.invoke(*arguments)
    history = list(graph.get_state_history(thread))[1:-1]
    assert {it.next[0]: it.values for it in history} == seen
    assert {it.next[0]: it.tasks[0].result for it in history} == results


@pytest.mark.parametrize("durability", ["sync", "async", "exit"])
def test_a_topic_gets_a_write_once_if_its_neighbour_asks(client, durability):
    class Orders(TypedDict):
        value: Annotated[list, Topic(str, accumulate=True)]

    builder = chain(Orders, charge=lambda _: {"value": ["charge"]})
    builder.add_node("ask", lambda _: interrupt("go on?") and None).add_edge(START, "ask")
    graph, thread = builder.compile(ShardkeepSaver(client)), new_thread()
    graph.invoke({"value": ["order"]}, thread, durability=durability)
    assert graph.invoke(Command(resume="yes"), thread) == {"value": ["order", "charge"]}


def test_a_subclass_may_replace_a_value_that_cannot_be_serialised(client):
    class Redacting(ShardkeepSaver):
        def put(self, config, checkpoint, *more):
            checkpoint["channel_values"]["log"] = ["redacted"]
            return super().put(config, checkpoint, *more)

    graph = chain(step=lambda _: {"log": [threading.Lock()]}).compile(Redacting(client))
    graph.invoke({"log": []}, thread := new_thread(), durability="exit")
    assert graph.get_state(thread).values == {"log": ["redacted"]}


class Profile(TypedDict):
    user: dict


@pytest.mark.parametrize("case", ["in place", "control"])
def test_a_secret_that_a_subclass_removes_is_not_stored(client, case):
    def clean(channel, value):
        if channel == "user":
            value = value if case == "in place" else dict(value)
            value.pop("token", None)
        return value

    class Redacting(ShardkeepSaver):
        def put(self, config, checkpoint, *more):
            values = {k: clean(k, v) for k, v in checkpoint["channel_values"].items()}
            assert "SECRET" not in repr(values)
            return super().put(config, checkpoint | {"channel_values": values}, *more)

        def put_writes(self, config, writes, task_id, task_path=""):
            super().put_writes(config, [(k, clean(k, v)) for k, v in writes], task_id, task_path)

    builder = chain(Profile, login=lambda _: {"user": {"name": "n", "token": "SECRET"}})
    graph, thread = builder.compile(Redacting(client)), new_thread()
    graph.invoke({"user": {}}, thread, durability="sync")
    assert "SECRET" not in repr(list(ShardkeepSaver(client).list(thread)))


@pytest.mark.parametrize("case", ["key of the thread", "control"])
def test_a_serialiser_runs_with_the_key_that_a_subclass_has_chosen(client, case):
    key = ContextVar("key", default="shared")

    class Cipher:
        def encrypt(self, plain):
            return "mock", key.get().encode() + b":" + plain

        def decrypt(self, name, data):
            used, _, plain = data.partition(b":")
            assert used.decode() == key.get(), "encrypted with another key"
            return plain

    def keyed(name):
        def method(self, config, *more):
            token = key.set("shared" if case == "control" else id_of(config))
            try:
                return getattr(ShardkeepSaver, name)(self, config, *more)
            finally:
                key.reset(token)

        return method

    class Keyed(ShardkeepSaver):
        put, put_writes, get_tuple = map(keyed, ("put", "put_writes", "get_tuple"))

    saver, thread = Keyed(client, serde=EncryptedSerializer(Cipher())), new_thread()
    graph = chain(work=lambda _: {"log": ["x"]}).compile(saver)
    graph.invoke({"log": []}, thread)
    assert graph.get_state(thread).values == {"log": ["x"]}


def test_a_wrapper_gets_the_error_that_a_node_has_raised(client):
    class Refused(Exception):
        def __init__(self, code):
            super().__init__(f"HTTP {code}")

    def work(_):
        raise Refused(429)

    graph, thread = chain(work=work).compile(Wrapper(ShardkeepSaver(client))), new_thread()
    with pytest.raises(Refused):
        graph.invoke({"log": []}, thread)
    assert graph.get_state(thread).tasks[0].error == "Refused('HTTP 429')"


@pytest.mark.parametrize("is_new", [True, False], ids=["new thread", "another worker's"])
def test_no_save_waits_for_its_session_to_be_created_or_resumed(client, monkeypatch, is_new):
    """The checkpoints that queued behind it would get the values of later steps."""
    builder, thread, calls = chain(step=lambda _: None), new_thread(), []
    if not is_new:
        builder.compile(ShardkeepSaver(client)).invoke({"log": []}, thread)

    def noting(owner, name):
        real = getattr(owner, name)
        monkeypatch.setattr(
            owner, name, lambda *it, **more: calls.append(name) or real(*it, **more)
        )

    noting(shardkeep.Client, "create")
    noting(shardkeep.Client, "resume")
    noting(ShardkeepSaver, "put")
    builder.compile(ShardkeepSaver(client)).invoke({"log": []}, thread)
    assert set(calls[calls.index("put") :]) == {"put"}
