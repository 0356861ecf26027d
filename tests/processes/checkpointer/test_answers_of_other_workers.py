"""An answer goes to its question or is refused, whatever became of the worker that asked."""

import asyncio
import contextlib
import operator
import os
import signal
import subprocess
import sys
import threading
import uuid
from typing import Annotated, TypedDict

import pytest
import shardkeep
from langgraph.graph import START, StateGraph
from langgraph.types import Command, interrupt
from shardkeep.langgraph import ShardkeepSaver, _answers

SHAPES = ["node", "steps", "node in a subgraph", "steps in a subgraph"]
ANSWERED = {"log": ["a=A", "b=B", "c=C"]}


class State(TypedDict):
    log: Annotated[list, operator.add]


def form(saver, shape):
    def asking(questions):
        return questions, lambda _: {"log": [f"{it}={interrupt(it)}" for it in questions]}

    steps = [asking("abc")] if shape.startswith("node") else [*map(asking, "abc")]
    builder = StateGraph(State).add_sequence(steps).add_edge(START, steps[0][0])
    if shape.endswith("subgraph"):
        builder = StateGraph(State).add_node("inner", builder.compile()).add_edge(START, "inner")
    return builder.compile(saver)


@pytest.fixture(scope="module")
def cluster():
    with shardkeep.LocalCluster(racks=9, memory="32MiB") as cluster:
        yield cluster


@pytest.fixture(scope="module")
def client(cluster):
    return cluster.connect(timeout=60)


@pytest.fixture
def thread():
    return {"configurable": {"thread_id": uuid.uuid4().hex}}


def refused():
    return pytest.raises(shardkeep.Unavailable, match="may have shown a question")


def first_question(stream):
    return next(it["__interrupt__"][0] for it in stream if "__interrupt__" in it)


def go_on_as_the_error_says(graph, thread):
    state = graph.invoke(None, thread)
    while "__interrupt__" in state:
        (asked,) = state["__interrupt__"]
        state = graph.invoke(Command(resume={asked.id: asked.value.upper()}), thread)
    return state


def show_b_and_die(seeds, thread_id, shape, stored):
    has_answer = threading.Event()

    class Stalled(ShardkeepSaver):
        def put_writes(self, config, writes, *arguments):
            if writes[0][0] == "__interrupt__" and not config["configurable"]["checkpoint_ns"]:
                threading.Event().wait()
            super().put_writes(config, writes, *arguments)
            if list(writes) == [("__resume__", "A")]:
                has_answer.set()

    graph = form(Stalled(shardkeep.connect(seeds, timeout=60)), shape)
    thread, durability = {"configurable": {"thread_id": thread_id}}, "sync" if stored else "exit"
    stream = graph.stream(Command(resume="A"), thread, durability=durability)
    print(first_question(stream).id, flush=True)
    assert not stored or has_answer.wait(120)
    os.kill(os.getpid(), signal.SIGKILL)


@pytest.mark.parametrize("stored", ["", "all but the question"])
@pytest.mark.parametrize("shape", SHAPES)
def test_a_thread_goes_on_after_its_worker_showed_a_question_and_died(
    cluster, client, thread, shape, stored, monkeypatch
):
    monkeypatch.setattr(_answers, "_LONGEST_WAIT_S", 0.05)
    graph = form(ShardkeepSaver(client), shape)
    thread_id = thread["configurable"]["thread_id"]
    (first,) = graph.invoke({"log": []}, thread)["__interrupt__"]
    command = [sys.executable, __file__, cluster.seeds, thread_id, shape, stored]
    worker = subprocess.run(command, stdout=subprocess.PIPE, text=True, timeout=300, check=False)
    assert worker.returncode == -signal.SIGKILL

    graph.checkpointer.prune([thread_id])
    for answer in ("B", {worker.stdout.strip(): "B"}):
        with refused():
            list(graph.stream(Command(resume=answer), thread))
        with refused():
            asyncio.run(graph.ainvoke(Command(resume=answer), thread))
    if shape == "node in a subgraph":  # It has stored "b", which the top graph has not.
        with pytest.raises(shardkeep.Invalid, match="have been answered"):
            graph.invoke(Command(resume={first.id: "A"}), thread)
    has_a = stored or shape.endswith("subgraph")  # A subgraph stores at its own exit.
    assert graph.invoke(None, thread)["__interrupt__"][0].value == ("b" if has_a else "a")
    with contextlib.nullcontext() if has_a else refused():
        graph.invoke(Command(resume="B"), thread)
    assert go_on_as_the_error_says(graph, thread) == ANSWERED


@pytest.mark.parametrize("given", [{"log": []}, Command(resume="A")], ids=["first", "second"])
@pytest.mark.parametrize("shape", ["node", "steps"])
def test_an_answer_waits_for_its_question_and_not_for_the_stream(
    client, thread, shape, given, monkeypatch
):
    is_waiting = threading.Event()

    class Stalled(ShardkeepSaver):
        def put_writes(self, config, writes, *arguments):
            assert writes[0][0] != "__interrupt__" or is_waiting.wait(120)
            super().put_writes(config, writes, *arguments)

    monkeypatch.setattr(_answers.Answer, "may_wait", lambda _: is_waiting.set() or True)
    other = form(ShardkeepSaver(client), shape)
    if isinstance(given, Command):
        given = Command(resume={other.invoke({"log": []}, thread)["__interrupt__"][0].id: "A"})
    stream = form(Stalled(client), shape).stream(given, thread, durability="sync")
    asked = first_question(stream).value
    (next_one,) = other.invoke(Command(resume=asked.upper()), thread)["__interrupt__"]
    assert asked + next_one.value in ("ab", "bc")
    list(stream)
    assert go_on_as_the_error_says(other, thread) == ANSWERED


def test_an_answer_to_a_new_turn_does_not_go_to_the_question_that_it_replaces(client, thread):
    first, other = (form(ShardkeepSaver(client), "steps") for _ in range(2))
    other.invoke({"log": []}, thread)
    other.invoke(Command(resume="old"), thread)
    stream = first.stream({"log": []}, thread, durability="exit")
    assert first_question(stream).value == "a"
    with refused():
        other.invoke(Command(resume="new"), thread)
    list(stream)
    assert other.invoke(Command(resume="new"), thread)["log"] == ["a=old", "a=new"]


def test_a_question_that_was_shown_and_failed_to_be_stored_keeps_its_answer_out(client, thread):
    class Failing(ShardkeepSaver):
        def put_writes(self, *_):
            raise shardkeep.Unavailable("the nodes are silent")

    other = form(ShardkeepSaver(client), "node")
    other.invoke({"log": []}, thread)
    with pytest.raises(shardkeep.Unavailable, match="silent"):
        list(form(Failing(client), "node").stream(Command(resume="A"), thread))
    with refused():
        other.invoke(Command(resume="B"), thread)
    other.checkpointer.copy_thread(thread["configurable"]["thread_id"], copy := uuid.uuid4().hex)
    state = other.invoke(Command(resume="A"), {"configurable": {"thread_id": copy}})
    assert state["__interrupt__"][0].value == "b"
    assert go_on_as_the_error_says(other, thread) == ANSWERED


@pytest.mark.parametrize("how", ["stream", "astream", "cancelled in its first read"])
def test_an_answer_may_be_repeated_after_a_stream_that_asked_nothing(client, thread, how):
    failures, has_read, is_cancelled = [OSError()], threading.Event(), threading.Event()

    def ask(_):
        answer = interrupt("?")
        if failures:
            raise failures.pop()
        return {"log": [answer]}

    class Slow(ShardkeepSaver):
        def get_tuple(self, config):
            found = super().get_tuple(config)
            has_read.set()
            assert "stream" in how or is_cancelled.wait(120)
            return found

    async def read():
        return [it async for it in first.astream(Command(resume="yes"), thread)]

    async def cancel():
        reader = asyncio.create_task(read())
        await asyncio.to_thread(has_read.wait, 120)
        reader.cancel()
        await asyncio.wait([reader])
        is_cancelled.set()
        await asyncio.gather(*asyncio.all_tasks() - {asyncio.current_task()})
        raise failures.pop()

    builder = StateGraph(State).add_node(ask).add_edge(START, "ask")
    first, other = builder.compile(Slow(client)), builder.compile(ShardkeepSaver(client))
    other.invoke({"log": []}, thread)
    with pytest.raises(OSError):
        if how == "stream":
            list(first.stream(Command(resume="yes"), thread))
        asyncio.run(read() if how == "astream" else cancel())
    assert other.invoke(Command(resume="yes"), thread) == {"log": ["yes"]}


@pytest.mark.parametrize("how", ["invoke", "ainvoke", "stream by id", "stream on the same saver"])
def test_an_answer_may_be_repeated_beside_a_stalled_run_where_that_is_safe(client, thread, how):
    results = []

    def work(_):
        if not results:
            results.append("stalled")
            retry = threading.Thread(target=lambda: results.append(other.invoke(answer, thread)))
            retry.start()
            retry.join()
        return {"log": ["done"]}

    steps = [("ask", lambda _: {"log": [interrupt("?")]}), ("work", work)]
    builder = StateGraph(State).add_sequence(steps).add_edge(START, "ask")
    first = builder.compile(ShardkeepSaver(client))
    other = first if how.endswith("saver") else builder.compile(ShardkeepSaver(client))
    (asked,) = other.invoke({"log": []}, thread)["__interrupt__"]
    answer = Command(resume={asked.id: "yes"} if how.endswith("id") else "yes")
    with pytest.raises(shardkeep.Fenced):
        if how == "ainvoke":
            asyncio.run(first.ainvoke(answer, thread, durability="sync"))
        else:
            list(getattr(first, how.split()[0])(answer, thread, durability="sync"))
    assert results == ["stalled", {"log": ["yes", "done"]}]


@pytest.mark.parametrize("durability", ["sync", "exit"])
@pytest.mark.parametrize("shape", SHAPES)
def test_one_answer_does_not_go_to_two_questions(client, thread, shape, durability):
    graph = form(ShardkeepSaver(client), shape)
    (asked,) = graph.invoke({"log": []}, thread)["__interrupt__"]
    graph.invoke(Command(resume="A"), thread, durability=durability)
    with contextlib.nullcontext() if "steps" in shape else pytest.raises(shardkeep.Invalid):
        graph.invoke(Command(resume={asked.id: "A"}), thread)
    assert go_on_as_the_error_says(graph, thread) == ANSWERED


if __name__ == "__main__":
    show_b_and_die(*sys.argv[1:])
