"""A worker answers as soon as its stream shows a question, and LangGraph's thread for a save is late."""

import re
import threading
import time
from contextlib import closing, suppress

import pytest
from graph_parts import State, asking, chain, new_thread
from langgraph.graph import START, StateGraph
from langgraph.types import Command, interrupt
from shardkeep import Fenced, LocalCluster
from shardkeep.langgraph import ShardkeepSaver, _overlaps, ask, reply

EVERY_SAVER = pytest.mark.parametrize(
    "new_saver", ["shardkeep", "postgres", "sqlite", "memory"], indirect=True
)


@pytest.fixture
def cluster():
    with LocalCluster(racks=9, memory="64MiB") as cluster:
        yield cluster


@pytest.fixture
def client(cluster):
    return cluster.connect(timeout=60)


def answers(client, nodes, late):
    """The save of each question that matches `late` reaches the saver after the lull.

    The first question is stored before it is answered, since only the lull would cover that one.
    """
    has_a_question = threading.Event()

    class LateSaver(ShardkeepSaver):
        def put_writes(self, config, writes, *rest, **named):
            time.sleep(0.5 * bool(re.search(f"value='{late}'", repr(writes))))
            super().put_writes(config, writes, *rest, **named)
            if writes[0][0] == "__interrupt__":
                has_a_question.set()

    graph, thread = chain(**nodes).compile(LateSaver(client)), new_thread()
    given, streams = {"log": []}, []
    while given and len(streams) < 9:
        streams.append(graph.stream(given, thread, durability="sync"))
        shown = (
            event["__interrupt__"][0].value for event in streams[-1] if "__interrupt__" in event
        )
        given = next((Command(resume=question.upper()) for question in shown), None)
        assert has_a_question.wait(120)
    for stream in streams:
        with suppress(Fenced), closing(stream):
            list(stream)
    return graph.get_state(thread).values["log"]


def test_the_next_run_waits_for_a_task_that_has_got_its_answer(client):
    assert answers(client, {"ask": asking(*"abc")}, late="b") == ["a=A", "b=B", "c=C"]


@pytest.mark.known_bug("W1570", "AssertionError|Fenced")
def test_the_next_run_waits_for_a_later_tasks_question(client):
    nodes = {"first": asking("a"), "then": asking(*"bcd")}
    assert answers(client, nodes, late="[bc]") == ["a=A", "b=B", "c=C", "d=D"]


@pytest.mark.parametrize("durability", ["exit", "sync", "async"])
@pytest.mark.parametrize("given", [Command(resume="yes"), {"log": []}], ids=["answer", "new_input"])
def test_no_run_waits_for_a_task_that_the_last_has_passed(cluster, monkeypatch, given, durability):
    """LangGraph may store nothing of that task, so such a wait would last for its whole limit."""
    monkeypatch.setattr(_overlaps, "_SHORT_WAIT_S", 3600)
    kept = []  # A run is waited for only while its config is alive.

    def node(_, config):
        kept.append(config)
        interrupt("go on?")

    def chat():
        for turn in [{"log": []}, given, given]:
            graph.invoke(turn, thread, durability=durability)

    saver = ShardkeepSaver(cluster.connect(timeout=3600))
    graph, thread = chain(a=node, b=node, c=node).compile(saver), new_thread()
    chatting = threading.Thread(target=chat, daemon=True)
    chatting.start()
    chatting.join(120)
    assert not chatting.is_alive() and len(kept) == (3 if given == {"log": []} else 5)


@pytest.mark.known_bug("W1570", "assert taken == .* -> AssertionError.*'a', 'B'")
def test_the_next_run_waits_for_a_question_that_is_queued_behind_tools(client):
    """With `max_concurrency`, LangGraph's saves wait for a thread of the pool that runs the nodes."""
    taken = set()

    def node(_):
        time.sleep(0.1)
        for question in "ab":
            taken.add((question, interrupt(question)))

    builder = StateGraph(State).add_node("ask", node).add_edge(START, "ask")
    for i in range(3):
        builder.add_node(f"tool{i}", lambda _: time.sleep(0.5)).add_edge(START, f"tool{i}")
    graph, thread = builder.compile(ShardkeepSaver(client)), new_thread() | {"max_concurrency": 2}
    given, streams = {"log": []}, []
    while given and len(streams) < 4:
        streams.append(graph.stream(given, thread))
        shown = (it["__interrupt__"][0].value for it in streams[-1] if "__interrupt__" in it)
        given = next((Command(resume=question.upper()) for question in shown), None)
    for stream in streams:
        with suppress(Fenced), closing(stream):
            list(stream)
    assert taken == {("a", "A"), ("b", "B")}


def taken_before_any_question_is_stored(saver, asker, answer_to):
    """Two questions of one node are shown and answered. Gives what each call was answered with."""
    taken, may_store, put_writes = set(), threading.Event(), saver.put_writes

    def late_put_writes(config, writes, *rest, **named):
        if any(channel == "__interrupt__" for channel, _ in writes):
            may_store.wait()
        put_writes(config, writes, *rest, **named)

    def node(_):
        for question in "ab":
            taken.add((question, asker(question)))

    saver.put_writes = late_put_writes
    graph, thread = chain(node=node).compile(saver), new_thread()
    given, streams = {"log": []}, []
    try:
        for _ in range(3):
            streams.append(graph.stream(given, thread, durability="sync"))
            asked = next(it["__interrupt__"][0] for it in streams[-1] if "__interrupt__" in it)
            given = Command(resume=answer_to(asked))
    finally:
        may_store.set()
        for stream in streams:
            with suppress(Fenced), closing(stream):
                list(stream)
    return taken


@EVERY_SAVER
def test_every_saver_gives_an_early_answer_to_the_first_question(saver):
    taken = taken_before_any_question_is_stored(saver, interrupt, lambda it: it.value.upper())
    assert taken == {("a", "A"), ("a", "B")}


@EVERY_SAVER
def test_an_early_reply_reaches_no_other_question_with_any_saver(saver):
    taken = taken_before_any_question_is_stored(saver, ask, lambda it: reply(it, it.value.upper()))
    assert taken <= {("a", "A"), ("b", "B")}  # The graph may ask again instead.
