"""A worker answers as soon as its stream shows a question, and LangGraph's thread for a save is late."""

import re
import threading
import time
from contextlib import closing, suppress

import pytest
from graph_parts import asking, chain, new_thread
from langgraph.types import Command, interrupt
from shardkeep import Fenced, LocalCluster
from shardkeep.langgraph import ShardkeepSaver, ask, reply

EVERY_SAVER = pytest.mark.parametrize(
    "new_saver", ["shardkeep", "postgres", "sqlite", "memory"], indirect=True
)


@pytest.fixture
def client():
    with LocalCluster(racks=9, memory="64MiB") as cluster:
        yield cluster.connect(timeout=60)


def answers(client, nodes, late):
    """The save of each question that matches `late` reaches the saver after the lull."""

    class LateSaver(ShardkeepSaver):
        def put_writes(self, config, writes, *rest, **named):
            time.sleep(0.5 * bool(re.search(f"value='{late}'", repr(writes))))
            super().put_writes(config, writes, *rest, **named)

    graph, thread = chain(**nodes).compile(LateSaver(client)), new_thread()
    given, streams = {"log": []}, []
    while given and len(streams) < 9:
        streams.append(graph.stream(given, thread, durability="sync"))
        shown = (
            event["__interrupt__"][0].value for event in streams[-1] if "__interrupt__" in event
        )
        given = next((Command(resume=question.upper()) for question in shown), None)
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
