"""An answer that is given as soon as the stream shows a node's second question.

The write that stores a second interrupt also holds the node's earlier answers. A run that reads
without it would lose the first answer, and give the second to the first question.
"""

import asyncio
import collections
import contextlib
import itertools
import operator
import time
from typing import Annotated, TypedDict

import pytest
import shardkeep
from langgraph.graph import START, StateGraph
from langgraph.types import Command, interrupt
from rig import Site
from shardkeep.langgraph import ShardkeepSaver, _overlaps

CHATS = 300


class State(TypedDict):
    log: Annotated[list, operator.add]


def ask(_):
    return {"log": [f"{question}={interrupt(question)}" for question in "abc"]}


@pytest.mark.parametrize("at_once", [True, False], ids=["at once", "control drained"])
def test_each_answer_goes_to_the_question_that_was_shown(at_once):
    async def chat(graph, number):
        config, given = {"configurable": {"thread_id": str(number)}}, {"log": []}
        streams = []
        try:
            while given:
                streams.append(graph.astream(given, config, durability="sync"))
                given = None
                async for event in streams[-1]:
                    if "__interrupt__" in event:
                        given = Command(resume=event["__interrupt__"][0].value.upper())
                        if at_once:
                            break
            return " ".join((await graph.aget_state(config)).values["log"])
        except shardkeep.Fenced:
            return "the answer was fenced"
        finally:
            for stream in streams:
                with contextlib.suppress(shardkeep.Fenced):
                    [_ async for _ in stream]

    async def chats(graph):
        return collections.Counter([await chat(graph, number) for number in range(CHATS)])

    with Site(racks=9) as site:
        saver = ShardkeepSaver(site.connect(30))
        graph = StateGraph(State).add_node(ask).add_edge(START, "ask").compile(saver)
        assert dict(asyncio.run(chats(graph))) == {"a=A b=B c=C": CHATS}


def store_questions_slowly(monkeypatch, seconds):
    """Every question is shown before it is stored."""
    append = shardkeep.Session.append

    def slowly(session, data, **options):
        time.sleep(seconds * (b"__interrupt__" in bytes(data)))
        return append(session, data, **options)

    monkeypatch.setattr(shardkeep.Session, "append", slowly)


def form(saver, shape):
    def one(node):
        return StateGraph(State).add_node("ask", node).add_edge(START, "ask")

    inner = one(lambda _: {"log": [f"{it}={interrupt(it)}" for it in "bc"]}).compile()
    builders = {
        "node": one(ask),
        "subgraph": one(one(ask).compile()),
        "both": one(lambda _: {"log": [f"a={interrupt('a')}", *inner.invoke({"log": []})["log"]]}),
        "beside a task": one(ask).add_node("other", lambda _: None).add_edge(START, "other"),
    }
    return builders[shape].compile(saver)


def answer_to(event):
    if asked := event[1].get("__interrupt__"):
        return Command(resume=asked[0].value.upper())


DROPPED = "astream that is dropped"
THREAD = {"configurable": {"thread_id": "t"}}


EACH_WAY = pytest.mark.parametrize(
    "durability, how",
    [*itertools.product(["sync", "async"], ["stream", "astream", DROPPED]), ("exit", DROPPED)],
)


@EACH_WAY
@pytest.mark.known_bug("W1570", r"Fenced|a=B|b=C|len\(streams\) < 10|next\(tries")
def test_an_early_answer_goes_to_its_question(durability, how, monkeypatch):
    """On a busy machine a save may begin after the saver's lull of 3 ms."""
    store_questions_slowly(monkeypatch, 0.1)
    answer_early(durability, how)


@EACH_WAY
def test_it_always_does_if_each_save_begins_within_the_lull(durability, how, monkeypatch):
    monkeypatch.setattr(_overlaps, "_LOOKS_IN_A_LULL", 200)
    store_questions_slowly(monkeypatch, 0.6)
    answer_early(durability, how)


def answer_early(durability, how):
    """A stream with `durability="exit"` stores nothing while it is open."""

    def chat(graph, thread):
        given, streams = {"log": []}, []
        while given:
            assert len(streams) < 10
            streams.append(graph.stream(given, thread, durability=durability, subgraphs=True))
            given = next(filter(None, map(answer_to, streams[-1])), None)
        return [list(stream) for stream in streams]

    async def async_chat(graph, thread):
        given, streams = {"log": []}, []

        async def first_answer(stream):
            streams.extend([stream] * (how == "astream"))
            async for event in stream:
                if answer := answer_to(event):
                    return answer

        tries = iter(range(10))
        while given:
            assert next(tries, None) is not None
            options = {"durability": durability, "subgraphs": True}
            given = await first_answer(graph.astream(given, thread, **options))
        return [[_ async for _ in stream] for stream in streams]

    with Site(racks=9) as site:
        # LangGraph gives no saver what a cancelled subgraph's caller would have stored at its exit.
        is_cancelled = (durability, how) == ("exit", DROPPED)
        for shape in ["node", "beside a task"] + ["subgraph", "both"] * (not is_cancelled):
            graph, thread = (
                form(ShardkeepSaver(site.connect(30)), shape),
                {"configurable": {"thread_id": shape}},
            )
            chat(graph, thread) if how == "stream" else asyncio.run(async_chat(graph, thread))
            assert (shape, graph.get_state(thread).values["log"]) == (shape, ["a=A", "b=B", "c=C"])


def test_a_run_does_not_return_a_question_that_its_subgraph_failed_to_store(monkeypatch):
    append = shardkeep.Session.append

    def refusing_once(session, data, **options):
        if b"__interrupt__" not in bytes(data):
            return append(session, data, **options)
        monkeypatch.undo()
        raise shardkeep.Unavailable("the nodes are silent")

    with Site(racks=9) as site:
        graph = form(ShardkeepSaver(site.connect(30)), "subgraph")
        graph.invoke({"log": []}, THREAD)
        monkeypatch.setattr(shardkeep.Session, "append", refusing_once)
        with pytest.raises(shardkeep.Unavailable):
            graph.invoke(Command(resume="A"), THREAD)
        assert [asked.value for asked in graph.get_state(THREAD).interrupts] == ["a"]
        for answer in "ABC":
            state = graph.invoke(Command(resume=answer), THREAD)
        assert state == {"log": ["a=A", "b=B", "c=C"]}
