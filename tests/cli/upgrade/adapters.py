"""Uses LangGraph's saver and the KV cache, of whichever release Python finds.

`store` leaves threads and chunks in the cluster. `check` finds them whole, and goes on with them.
"""

import itertools
import operator
import random
import sys
import threading
import time
from typing import Annotated, TypedDict

import shardkeep
from langchain_core.messages import AIMessage
from langgraph.channels.delta import DeltaChannel
from langgraph.checkpoint.memory import InMemorySaver
from langgraph.graph import START, MessagesState, StateGraph
from langgraph.prebuilt import ToolNode
from langgraph.types import Command, interrupt
from shardkeep import aio
from shardkeep.kvcache import Chunk, Key, KvStore, Lookup
from shardkeep.langgraph import ShardkeepSaver

ROW_BYTES = 64 << 10
THREADS = {"finished": 6, "asking": 7}  # How many calls each gets before the upgrade.
TEXTS = ["abcdef", "abcxyz"]  # Each letter is a chunk, and the second text branches off.


class State(TypedDict):
    notes: Annotated[list, DeltaChannel(lambda log, new: sum(new, log or []), snapshot_frequency=5)]
    answers: Annotated[list, operator.add]
    draft: bytes


def chat(saver):
    def write(state):
        step = len(state["notes"])
        return {"notes": [step], "draft": random.Random(step).randbytes(3 << 20)}

    class Question(TypedDict):
        answers: list

    inner = StateGraph(Question).add_node("ask", lambda _: {"answers": [interrupt("Go on?")]})
    graph = StateGraph(State).add_node(write)
    graph.add_node("inner", inner.add_edge(START, "ask").compile())
    return graph.add_edge(START, "write").add_edge("write", "inner").compile(checkpointer=saver)


def config_of(thread):
    return {"configurable": {"thread_id": thread}}


def talk(graph, thread, calls):
    """Even calls begin a turn, which stops at the subgraph's question. Odd ones answer it."""
    for call in calls:
        given = Command(resume=f"answer {call}") if call % 2 else {"notes": [f"turn {call}"]}
        graph.invoke(given, config_of(thread), durability="sync")


def history(graph, thread):
    return [
        (state.values, state.next, [question.value for question in state.interrupts])
        for state in graph.get_state_history(config_of(thread))
    ]


def check_threads(graph):
    reference = chat(InMemorySaver())
    for thread, calls in THREADS.items():
        talk(reference, thread, range(calls))
        assert history(graph, thread) == history(reference, thread), thread
        for each in (graph, reference):
            talk(each, thread, range(calls, calls + 5))
        assert history(graph, thread) == history(reference, thread), thread


def reviews(saver):
    """Graphs whose question shows the notes, with their threads and their edits by each release."""
    graph = StateGraph(State).add_node("first", lambda _: None).add_edge(START, "first")
    graph.add_node("review", lambda it: {"answers": [interrupt(it["notes"])]})
    graph.add_edge("first", "review")
    for stop in ({}, {"interrupt_before": ["review"]}, {"interrupt_after": ["first"]}):
        for edits in itertools.product(range(3), range(2)):
            yield graph.compile(saver, **stop), config_of(f"{[*stop]} {edits}"), edits


def tools(saver, has_paid):
    """Two tool calls side by side. The first asks only after `has_paid`, which the second sets."""

    def act(word: str):
        """Asks first."""
        assert word == "pay" or has_paid.wait(120)
        try:
            return interrupt(word)
        finally:
            has_paid.set()

    graph = StateGraph(MessagesState).add_node("tools", ToolNode([act]))
    return graph.add_edge(START, "tools").compile(saver)


def team(saver):
    """Its subgraph remembers, and has a breakpoint between two questions."""
    nodes = [(it, lambda _, it=it: {"answers": [interrupt(it)]}) for it in "ab"]
    agent = StateGraph(State).add_sequence(nodes).add_edge(START, "a")
    graph = StateGraph(State).add_node("agent", agent.compile(True, interrupt_before=["b"]))
    return graph.add_edge(START, "agent").compile(saver)


def leave_waiting(saver):
    for given in ({"answers": []}, Command(resume="A")):
        team(saver).invoke(given, config_of("team"))
    (at_once := threading.Event()).set()
    calls = [{"name": "act", "args": {"word": it}, "id": it} for it in ("look", "pay")]
    for given in ({"messages": [AIMessage("", tool_calls=calls)]}, Command(resume="to look")):
        tools(saver, at_once).invoke(given, config_of("tools") | {"max_concurrency": 1})
    for graph, thread, (edits, _) in reviews(saver):
        graph.invoke({"notes": []}, thread)
        for _ in range(edits):
            graph.update_state(thread, {"notes": ["edit"]}, "first")


def answer_waiting(saver):
    (at_once := threading.Event()).set()
    in_turn = config_of("tools") | {"max_concurrency": 1}  # LangGraph knows calls by their order.
    done = tools(saver, at_once).invoke(Command(resume="to pay"), in_turn)
    assert [it.content for it in done["messages"][1:]] == ["to look", "to pay"]
    team(saver).update_state(config_of("team"), None, "__copy__")
    assert team(saver).invoke(Command(resume="B"), config_of("team"))["answers"] == ["A", "B"]
    for graph, thread, (_, edits) in reviews(saver):
        for _ in range(edits):
            graph.update_state(thread, {"notes": ["edit"]}, "first")
        assert graph.invoke(Command(resume="yes"), thread)["answers"] == ["yes"], thread


def until(condition):
    deadline = time.monotonic() + 120
    while not (value := condition()):
        assert time.monotonic() < deadline
        time.sleep(0.002)
    return value


def serve(text):
    """One request of a new engine: it loads what it finds, and stores all. Returns the hits."""
    buffer = bytearray(len(text) * ROW_BYTES)
    store = KvStore(aio.connect(), buffer, ROW_BYTES, model="m", prefix="kv/", timeout=100)
    chunks = [Chunk(Key(text[: at + 1].encode()), at + 1, at) for at in range(len(text))]
    content = b"".join(random.Random(chunk.key.prefix).randbytes(ROW_BYTES) for chunk in chunks)
    store.begin("request", {chunk.key.prefix: chunk.end for chunk in chunks})
    until(lambda: store.lookup("request", Key(b"?")) != Lookup.RETRY)
    hits = [chunk for chunk in chunks if store.lookup("request", chunk.key) == Lookup.HIT]
    store.load(1, "request", hits)
    assert until(store.finished)[0].ok
    assert content.startswith(buffer[: len(hits) * ROW_BYTES])
    buffer[:] = content
    store.store(2, "request", chunks)
    assert until(store.finished)[0].ok
    store.end("request")
    store.close()
    return len(hits)


def main(step):
    graph = chat(ShardkeepSaver(shardkeep.connect(timeout=60)))
    if step == "store":
        for thread, calls in THREADS.items():
            talk(graph, thread, range(calls))
        leave_waiting(graph.checkpointer)
        assert [serve(text) for text in TEXTS] == [0, 3]
    else:
        check_threads(graph)
        answer_waiting(graph.checkpointer)
        assert [serve(text + "+") for text in TEXTS * 2] == [6, 6, 7, 7]


main(sys.argv[1])
