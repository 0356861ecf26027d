"""Updates of the state that roll a thread back by accident. No fault in the cluster is needed."""

import asyncio
import operator
import threading
import time
import uuid
from concurrent.futures import ThreadPoolExecutor
from contextlib import nullcontext, suppress
from typing import Annotated, TypedDict

import pytest
import shardkeep
from langgraph.channels.delta import DeltaChannel
from langgraph.graph import START, StateGraph
from langgraph.types import StateUpdate
from shardkeep.langgraph import ShardkeepSaver


def thread(name):
    return {"configurable": {"thread_id": name}}


def elsewhere(action):
    with ThreadPoolExecutor() as pool:
        return pool.submit(action).result()


class State(TypedDict):
    log: Annotated[list, operator.add]


@pytest.fixture(scope="module")
def cluster():
    with shardkeep.LocalCluster(racks=14, memory="32MiB") as cluster:
        yield cluster


def graph(saver):
    builder = StateGraph(State).add_node("step", lambda _: {"log": ["answer"]})
    return builder.add_edge(START, "step").compile(checkpointer=saver)


class Pausing(ShardkeepSaver):
    """Unchanged, except that its process stalls once, as under SIGSTOP, before or after its first put."""

    before = after = None

    def put(self, *arguments):
        before, after, self.before, self.after = self.before, self.after, None, None
        before and elsewhere(before)
        stored = super().put(*arguments)
        after and elsewhere(after)
        return stored


@pytest.mark.parametrize("bulk", [True, False], ids=["bulk_update_state", "control"])
def test_an_update_of_two_steps_does_not_undo_a_turn_between_them(cluster, bulk):
    config, saver = thread(uuid.uuid4().hex), Pausing(cluster.connect())
    other, steps = (
        graph(ShardkeepSaver(cluster.connect())),
        [[StateUpdate({"log": [w]}, "step")] for w in "ab"],
    )
    other.invoke({"log": ["first"]}, config)
    saver.after = lambda: other.invoke({"log": ["second"]}, config, durability="sync")
    with suppress(shardkeep.Fenced, shardkeep.InDoubt):
        for some in [steps] if bulk else [[step] for step in steps]:
            graph(saver).bulk_update_state(config, some)  # No checkpoint is named.
    assert "second" in other.get_state(config).values["log"]


@pytest.mark.parametrize("as_node", ["__input__", "step"], ids=["as input", "control"])
def test_the_first_update_of_a_thread_does_not_erase_turns_that_overtook_it(cluster, as_node):
    config, saver = thread(uuid.uuid4().hex), Pausing(cluster.connect())
    other = graph(ShardkeepSaver(cluster.connect()))
    saver.before = lambda: [
        other.invoke({"log": [word]}, config, durability="sync") for word in ("first", "second")
    ]
    with suppress(shardkeep.Fenced):
        graph(saver).update_state(config, {"log": ["seed"]}, as_node=as_node)
    assert "second" in other.get_state(config).values["log"]


@pytest.mark.parametrize("as_node", ["__copy__", "step"], ids=["as copy", "control"])
def test_a_copy_of_the_latest_checkpoint_does_not_undo_turns_that_overtook_it(cluster, as_node):
    config, saver = thread(uuid.uuid4().hex), Pausing(cluster.connect())
    other = graph(ShardkeepSaver(cluster.connect()))
    other.invoke({"log": ["first"]}, config)
    saver.before = lambda: other.invoke({"log": ["second"]}, config, durability="sync")
    with suppress(shardkeep.Fenced):
        graph(saver).update_state(config, None, as_node=as_node)  # No checkpoint is named.
    assert "second" in other.get_state(config).values["log"]


@pytest.mark.parametrize("bulk", [True, False], ids=["bulk_update_state", "control"])
def test_updates_that_race_with_turns_lose_none_of_them(cluster, bulk):
    """The same without any stall: two plain workers."""
    config, done, ended = thread(uuid.uuid4().hex), [], time.monotonic() + 15
    updater, runner = (graph(ShardkeepSaver(cluster.connect())) for _ in range(2))
    runner.invoke({"log": []}, config)

    def repeat(write):
        while time.monotonic() < ended:
            with suppress(shardkeep.Fenced, shardkeep.InDoubt):
                write()

    def update(words):
        steps = [[StateUpdate({"log": [word]}, "step")] for word in words]
        for some in [steps] if bulk else [[step] for step in steps]:
            (updater if len(words) > 1 else runner).bulk_update_state(config, some)
        done.extend(words)

    with ThreadPoolExecutor() as pool:
        for work in [
            pool.submit(repeat, lambda n=n: update([uuid.uuid4().hex[:8] for _ in range(n)]))
            for n in (1, 4)
        ]:
            work.result()
    log = runner.get_state(config).values["log"]
    assert sum(word not in log for word in done) == 0, f"of {len(done)} acknowledged updates"


@pytest.mark.parametrize("rival", [True, False], ids=["overtaken", "control"])
def test_an_update_whose_writes_were_in_doubt_is_not_called_fenced(cluster, monkeypatch, rival):
    """The append of its values takes effect, but the answer is lost. A run then applies them."""
    config, append, lost = thread(uuid.uuid4().hex), shardkeep.Session.append, []
    updater, other = (graph(ShardkeepSaver(cluster.connect())) for _ in range(2))
    other.invoke({"log": ["first"]}, config, interrupt_before=["step"])

    def losing_the_answer(session, *arguments, **options):
        index = append(session, *arguments, **options)
        if lost:
            return index
        lost.append(index)
        if rival:
            elsewhere(lambda: other.invoke(None, config, durability="sync"))
        raise shardkeep.InDoubt("the answer is lost")

    monkeypatch.setattr(shardkeep.Session, "append", losing_the_answer)
    with pytest.raises(shardkeep.InDoubt) if rival else nullcontext():
        updater.update_state(config, {"log": ["edit"]}, "step")
    assert lost and other.get_state(config).values["log"].count("edit") == 1


class Deltas(TypedDict):
    log: Annotated[list, DeltaChannel(lambda log, writes: sum(writes, log or []))]


@pytest.mark.parametrize("is_async", [False, True])
def test_of_two_updates_at_once_a_delta_channel_shows_the_one_that_succeeds(cluster, is_async):
    """Both store their values under one task's id, of which the first count."""
    config, succeeded = thread(uuid.uuid4().hex), []
    first_wrote, second_read, second_ended = (threading.Event() for _ in range(3))
    first, second = (ShardkeepSaver(cluster.connect()) for _ in range(2))

    def deltas(saver):
        builder = StateGraph(Deltas).add_node("step", lambda _: None)
        return builder.add_edge(START, "step").compile(checkpointer=saver)

    def stall(saver, method, tell, wait_for):
        call = getattr(saver, method)
        setattr(saver, method, lambda *a, **k: (tell.set(), wait_for.wait(60), call(*a, **k))[2])

    def update(saver, word):
        arguments = config, {"log": [word]}, "step"
        with suppress(shardkeep.Fenced):
            if is_async:
                asyncio.run(deltas(saver).aupdate_state(*arguments))
            else:
                deltas(saver).update_state(*arguments)
            succeeded.append(word)

    deltas(first).invoke({"log": []}, config)
    stall(second, "put_writes", second_read, first_wrote)
    stall(first, "put", first_wrote, second_ended)
    with ThreadPoolExecutor() as pool:
        late = pool.submit(update, second, "second")
        late.add_done_callback(lambda _: second_ended.set())
        second_read.wait(60)
        update(first, "first")
        late.result()
    assert succeeded and deltas(first).get_state(config).values["log"] == succeeded


def test_an_update_may_go_back_on_purpose_to_what_an_earlier_one_returned(cluster):
    config, worker = thread(uuid.uuid4().hex), graph(ShardkeepSaver(cluster.connect()))
    edited = worker.update_state(config, {"log": ["edit"]}, as_node="step")
    worker.invoke({"log": ["turn"]}, config)
    worker.bulk_update_state(edited, [[StateUpdate({"log": [word]}, "step")] for word in "ab"])
    assert worker.get_state(config).values["log"] == ["edit", "a", "b"]
