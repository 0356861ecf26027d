"""The checkpointer as a chat service uses it: retention, cancelled requests and long threads."""

import asyncio
import collections
import contextlib
import operator
import time
from typing import Annotated, TypedDict

import pytest
import shardkeep
from langgraph.channels import DeltaChannel
from langgraph.graph import START, StateGraph
from langgraph.types import Send
from rig import until
from shardkeep.langgraph import ShardkeepSaver

THREAD = {"configurable": {"thread_id": "chat"}}


class State(TypedDict):
    log: Annotated[list, operator.add]


@pytest.fixture
def client():
    with shardkeep.LocalCluster(racks=14, memory="32MiB") as cluster, cluster.connect() as client:
        yield client


def one_step(saver, step=lambda _: {"log": ["answer"]}, state=State):
    return StateGraph(state).add_node("step", step).add_edge(START, "step").compile(saver)


@pytest.mark.takes(45)
@pytest.mark.parametrize("new_ttl", [3600, None], ids=["raised", "removed"])
def test_a_thread_is_kept_as_long_as_the_saver_that_last_wrote_it_says(client, new_ttl):
    one_step(ShardkeepSaver(client, ttl=5)).invoke({"log": []}, THREAD)
    graph = one_step(ShardkeepSaver(client, ttl=new_ttl))
    graph.invoke({"log": []}, THREAD)
    time.sleep(40)
    assert graph.get_state(THREAD).values == {"log": ["answer", "answer"]}


@pytest.mark.takes(45)
@pytest.mark.parametrize("old_ttl", [None, 5], ids=["added", "control"])
def test_an_older_thread_expires_once_a_saver_with_a_ttl_has_written_it(client, old_ttl):
    one_step(ShardkeepSaver(client, ttl=old_ttl)).invoke({"log": []}, THREAD)
    one_step(ShardkeepSaver(client, ttl=5)).invoke({"log": []}, THREAD)
    time.sleep(40)
    assert client.sessions() == []


@pytest.mark.takes(40)
def test_a_longer_ttl_counts_from_the_start_of_a_run(client):
    def outlast_the_old_ttl(_):
        client.create("witness", ttl=5)
        until(lambda: not client.sessions("witness"))
        time.sleep(10)
        return {"log": ["answer"]}

    one_step(ShardkeepSaver(client, ttl=5)).invoke({"log": []}, THREAD)
    graph = one_step(ShardkeepSaver(client), outlast_the_old_ttl)
    assert graph.invoke({"log": []}, THREAD, durability="exit") == {"log": ["answer", "answer"]}


def test_runs_updates_and_copies_set_the_ttl_and_erasures_leave_it(client):
    def ttl_after(call, *arguments, thread="chat"):
        call(*arguments)
        return client.open(f"langgraph/{thread}").options.ttl

    short, long, janitor = (ShardkeepSaver(client, ttl=ttl) for ttl in (1000.0005, 2000, None))
    named = THREAD | {"metadata": {"run_id": "run"}}
    assert ttl_after(one_step(short).invoke, {"log": []}, named) == 1000.001
    assert ttl_after(one_step(long).update_state, THREAD, {"log": []}) == 2000
    assert ttl_after(janitor.delete_for_runs, ["run"]) == 2000
    assert ttl_after(one_step(short).invoke, {"log": []}, THREAD) == 1000.001
    assert ttl_after(janitor.prune, ["chat"]) == 1000.001
    assert ttl_after(one_step(long).get_state, THREAD) == 1000.001
    client.create("langgraph/copy", ttl=50)  # As a copy that failed leaves it.
    assert ttl_after(long.copy_thread, "chat", "copy", thread="copy") == 2000


def parallel_tools(client):
    async def tool(_):
        return {"log": ["result"]}

    async def model(_):
        await asyncio.sleep(0.02)
        return {"log": ["answer"]}

    builder = StateGraph(State).add_node(tool).add_node(model).add_edge("tool", "model")
    builder.add_conditional_edges(START, lambda _: [Send("tool", i) for i in range(8)])
    return builder.compile(ShardkeepSaver(client))


@pytest.mark.parametrize("pause_s", [0, 1], ids=["at_once", "control"])
@pytest.mark.parametrize("durability", ["sync", "exit"])
def test_a_stream_that_was_left_does_not_fence_the_next_run(client, durability, pause_s):
    async def main():
        async for _ in graph.astream({"log": ["q1"]}, THREAD, durability=durability):
            break
        if pause_s:
            await asyncio.sleep(pause_s)
        return await graph.ainvoke({"log": ["q2"]}, THREAD, durability=durability)

    graph = parallel_tools(client)
    assert "q2" in asyncio.run(main())["log"]


@pytest.mark.parametrize("then", ["invoke", "update_state"])
@pytest.mark.parametrize("durability", ["sync", "async", "exit"])
@pytest.mark.parametrize("how", ["break", "events", "cancel"])
def test_a_stream_does_not_fence_the_next_run_however_it_ends(client, how, durability, then):
    async def leave(thread):
        given, shown = {"log": ["q1"]}, asyncio.Event()

        async def consume():
            async for _ in graph.astream(given, thread, durability=durability):
                shown.set()
                if how == "break":
                    break

        if how == "events":
            async for event in graph.astream_events(given, thread, durability=durability):
                if (event["event"], event["name"]) == ("on_chain_end", "tool"):
                    break
        else:
            request = asyncio.create_task(consume())
            await shown.wait()
            request.cancel()

    async def main():
        for thread in ({"configurable": {"thread_id": number}} for number in range(10)):
            await leave(thread)
            if then == "invoke":
                await graph.ainvoke({"log": ["q2"]}, thread, durability=durability)
            else:
                await graph.aupdate_state(thread, {"log": ["q2"]}, "model")
            assert (await graph.aget_state(thread)).values["log"].count("q2") == 1

    graph = parallel_tools(client)
    asyncio.run(main())


@pytest.mark.parametrize("durability", ["sync", "exit"])
def test_a_stream_that_is_closed_during_the_next_run_does_not_fence_it(client, durability):
    def step(state):
        if state["log"][-1] == "q2":
            left.close()
        return {"log": ["answer"]}

    graph = one_step(ShardkeepSaver(client), step)
    left = graph.stream({"log": ["q1"]}, THREAD, durability="exit", stream_mode="values")
    next(left)
    returned = graph.invoke({"log": ["q2"]}, THREAD, durability=durability)
    assert graph.get_state(THREAD).values == returned == {"log": ["q2", "answer"]}


def test_of_two_requests_at_once_the_first_to_store_wins(client):
    """Were it the later one, two requests that retry could fence each other for ever. The first
    gives way only for the client's timeout."""

    async def main():
        has_begun = {word: asyncio.Event() for word in ("q1", "q2")}

        async def step(state):
            has_begun[word := state["log"][-1]].set()
            await (has_begun["q2"].wait() if word == "q1" else asyncio.wait([first]))

        graph = one_step(ShardkeepSaver(client), step)
        first = asyncio.create_task(graph.ainvoke({"log": ["q1"]}, THREAD, durability="exit"))
        await has_begun["q1"].wait()
        with pytest.raises(shardkeep.Fenced):
            await graph.ainvoke({"log": ["q2"]}, THREAD, durability="exit")
        assert await first == {"log": ["q1"]}

    asyncio.run(main())


def joined(old, batches):
    return [*old, *(item for batch in batches for item in batch)]


class Agent(TypedDict):
    """As in LangChain's deep agents, where `files` is seldom written and so seldom snapshotted."""

    messages: Annotated[list, DeltaChannel(joined, snapshot_frequency=50)]
    files: Annotated[list, DeltaChannel(joined, snapshot_frequency=50)]


def test_a_turn_does_not_get_slower_with_every_step_that_its_thread_has_made(client, monkeypatch):
    """Only the one early write to `files` tells the two threads apart. This counts round trips."""
    builder = StateGraph(Agent).add_node("step", lambda _: {"messages": ["m"]})
    builder.add_edge(START, "step")
    builder.add_conditional_edges("step", lambda s: "step" if len(s["messages"]) < 1025 else [])
    graph, calls = builder.compile(ShardkeepSaver(client)), collections.Counter()

    def count(name):
        def counted(session, *arguments, **options):
            calls["trips"] += 1
            calls["blocks"] += len(arguments[0]) if name == "read_batch" else 1
            return real(session, *arguments, **options)

        real = getattr(shardkeep.Session, name)
        monkeypatch.setattr(shardkeep.Session, name, counted)

    def costs(thread, **files):
        """Of a turn on the same worker, and of one on a new worker."""
        config = {"configurable": {"thread_id": thread}, "recursion_limit": 2000}
        graph.invoke({"messages": [], **files}, config, durability="sync")
        for worker in (graph, builder.compile(ShardkeepSaver(client))):
            calls.clear()
            state = worker.invoke({"messages": []}, config, durability="sync")
            assert (len(state["messages"]) > 1025, state["files"]) == (True, files.get("files", []))
            yield calls.copy()

    for name in ("read", "read_into", "read_batch", "view", "refresh", "write", "append", "demote"):
        count(name)
    (warm, cold), (warm_with_a_file, cold_with_a_file) = costs("a"), costs("b", files=["notes"])
    assert max(it["trips"] for it in (warm, cold, warm_with_a_file, cold_with_a_file)) < 30
    assert warm_with_a_file["blocks"] < warm["blocks"] + 5


class Sparse(TypedDict):
    turn: int
    files: Annotated[list, DeltaChannel(joined, snapshot_frequency=5)]


@pytest.mark.parametrize("written", [[], [45], range(50)], ids=["never", "late", "control"])
def test_an_unused_delta_channel_does_not_pin_the_whole_history(client, written):
    graph = one_step(ShardkeepSaver(client), lambda _: {}, Sparse)
    for turn in range(50):
        graph.invoke({"turn": turn} | ({"files": [turn]} if turn in written else {}), THREAD)
    assert sum(block.critical for block in client.open("langgraph/chat").list()) < 40
    graph.checkpointer.prune(["chat"])
    assert len(list(graph.checkpointer.list(THREAD))) < 20
    assert graph.get_state(THREAD).values["files"] == list(written)


@pytest.mark.parametrize("ids", ["42", ["42"]], ids=["a string", "control"])
def test_a_prune_of_one_thread_deletes_no_others(client, ids):
    graph = one_step(ShardkeepSaver(client))
    for name in ("4", "2", "42"):
        graph.invoke({"log": []}, {"configurable": {"thread_id": name}})
    with pytest.raises(shardkeep.Invalid) if ids == "42" else contextlib.nullcontext():
        graph.checkpointer.prune(ids, strategy="delete")
    assert {"langgraph/2", "langgraph/4"} <= set(client.sessions())
