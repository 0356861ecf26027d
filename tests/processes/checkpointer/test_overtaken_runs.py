"""LangGraph runs that were overtaken. Each worker has a saver and a client of its own."""

import operator
import threading
import time
import uuid
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from typing import Annotated, TypedDict

import pytest
import shardkeep
from langgraph.channels.delta import DeltaChannel
from langgraph.graph import START, StateGraph
from langgraph.types import Command, interrupt
from shardkeep.langgraph import ShardkeepSaver


@pytest.fixture(scope="module")
def cluster():
    with shardkeep.LocalCluster(racks=14, memory="32MiB") as cluster:
        yield cluster


@pytest.fixture
def worker(cluster):
    return lambda: ShardkeepSaver(cluster.connect())


@pytest.fixture
def thread():
    return {"configurable": {"thread_id": uuid.uuid4().hex}}


class State(TypedDict):
    log: Annotated[list, operator.add]


class Deltas(TypedDict):
    log: Annotated[list, DeltaChannel(lambda log, writes: sum(writes, log or []))]


def chain(saver, *steps, state=State):
    builder = StateGraph(state).add_sequence([(f"step {n}", step) for n, step in enumerate(steps)])
    return builder.add_edge(START, "step 0").compile(checkpointer=saver)


def meanwhile(action):
    """Stalls the calling step while another worker acts."""
    time.sleep(0.2)  # What this run has handed to its saver is stored by now.
    with ThreadPoolExecutor() as elsewhere:
        return elsewhere.submit(action).result()


def questions(graph, thread):
    return [asked.value for asked in graph.get_state(thread).interrupts]


# ---- A run that was given the config of the latest checkpoint undoes nothing --------------------
# A checkpoint_id is not always a wish to go back: it may name the latest checkpoint.

names_the_latest = pytest.mark.parametrize("named", [True, False], ids=["named", "control"])


@names_the_latest
@pytest.mark.parametrize("ending", ["error", "interrupt"])
def test_an_overtaken_retry_does_not_undo_the_turns_of_another_worker(
    worker, thread, ending, named
):
    """With durability="exit", the run's fork is stored at its end, and a fork is never refused."""

    def stalls(_):
        meanwhile(
            lambda: [other.invoke(given, thread) for given in (None, {"log": []}, {"log": []})]
        )
        if ending == "error":
            raise TimeoutError
        interrupt("go on?")

    other, stalled = chain(worker(), lambda _: {"log": ["turn"]}), chain(worker(), stalls)
    with pytest.raises(ZeroDivisionError):
        chain(worker(), lambda _: 1 / 0).invoke({"log": []}, thread)
    with suppress(TimeoutError, shardkeep.Fenced):
        stalled.invoke(
            None, stalled.get_state(thread).config if named else thread, durability="exit"
        )
    assert other.get_state(thread).values["log"] == ["turn"] * 3


@names_the_latest
def test_an_overtaken_run_does_not_repeat_the_steps_of_an_ordinary_subgraph(worker, thread, named):
    """The guide admits late writes only for a subgraph with checkpointer=True. This one has
    none."""
    done = []

    def order(stall=lambda: None):
        steps = [
            lambda _: interrupt("pay?") and stall() and None,
            lambda _: done.append("paid"),
            lambda _: interrupt("ship?") and None,
            lambda _: done.append("shipped"),
            lambda _: interrupt("satisfied?") and None,
        ]
        return chain(worker(), chain(None, *steps))

    def answer(graph, config=thread):
        graph.invoke(Command(resume="yes"), config, durability="sync")

    other, stalled = order(), order(lambda: meanwhile(lambda: (answer(other), answer(other))))
    other.invoke({"log": []}, thread)
    with suppress(shardkeep.Fenced):
        answer(stalled, stalled.get_state(thread).config if named else thread)
    answer(other)
    assert done == ["paid", "shipped"]


@names_the_latest
def test_an_overtaken_run_does_not_erase_what_a_subgraph_remembers(worker, thread, named):
    """The guide admits that the loser's writes can be stored, but not that the winner's are
    gone."""

    def agent(label, stall=lambda: None):
        inner = chain(True, lambda _: stall() and None or {"log": [label]})
        return chain(worker(), lambda _: {"log": ["".join(inner.invoke({"log": []})["log"])]})

    other = agent("B")
    stalled = agent(
        "A", lambda: meanwhile(lambda: [other.invoke({"log": []}, thread) for _ in range(3)])
    )
    other.invoke({"log": []}, thread)
    with pytest.raises(shardkeep.Fenced):
        stalled.invoke(
            {"log": []}, stalled.get_state(thread).config if named else thread, durability="sync"
        )
    assert other.invoke({"log": []}, thread)["log"][-1].count("B") == 5


# ---- A late run leaves the answers that another worker has stored -------------------------------
# Answers within one step make no checkpoint. They are the task's writes, of which the last counts.
# With the functional API, the whole workflow is one step.


@pytest.mark.parametrize("one_step", [True, False], ids=["one step", "control"])
def test_an_overtaken_run_does_not_take_back_later_answers(worker, thread, one_step):
    def form(stall=lambda: None):
        steps = [lambda _: interrupt("name?") and stall() and None]
        steps += [
            lambda _, text=text: interrupt(text) and None
            for text in ("street?", "city?", "correct?")
        ]
        return chain(
            worker(),
            *([lambda state: [step(state) for step in steps] and None] if one_step else steps),
        )

    def answer(graph, *answers):
        for text in answers:
            graph.invoke(Command(resume=text), thread, durability="sync")

    other, stalled = (
        form(),
        form(lambda: meanwhile(lambda: answer(other, "Kim", "Main Street", "Oslo"))),
    )
    other.invoke({"log": []}, thread)
    with suppress(shardkeep.Fenced):
        answer(stalled, "Kim")
    assert questions(other, thread) == ["correct?"]


# ---- A DeltaChannel does not change under a run that has succeeded ------------------------------


@pytest.mark.parametrize("state", [Deltas, State], ids=["deltas", "control"])
def test_the_writes_of_the_run_that_wins_are_kept(worker, thread, state):
    """Both tasks have one id, and the first writes count. So the loser's replace the winner's."""
    loser_began, winner_began, winner_ended = (threading.Event() for _ in range(3))

    def graph(think, beside):
        builder = StateGraph(state).add_node("think", think).add_node("beside", beside)
        builder.add_edge(START, "think").add_edge(START, "beside")
        return builder.compile(checkpointer=worker(), interrupt_before=["think"])

    loser = graph(
        lambda _: loser_began.set() or winner_began.wait(120) and {"log": ["loser"]},
        lambda _: winner_ended.wait(120) and None,
    )
    winner = graph(
        lambda _: winner_began.set() or time.sleep(0.5) or {"log": ["winner"]}, lambda _: None
    )
    winner.invoke({"log": []}, thread)
    with ThreadPoolExecutor() as elsewhere:
        lost = elsewhere.submit(loser.invoke, None, thread, durability="sync")
        assert loser_began.wait(120)
        try:
            returned = winner.invoke(None, thread, durability="sync")
        except shardkeep.Fenced:
            return  # To refuse the second of the two is a cure.
        finally:
            winner_ended.set()
        assert isinstance(lost.exception(), shardkeep.Fenced)
    assert returned["log"] == ["winner"] and "winner" in winner.get_state(thread).values["log"]


@pytest.mark.parametrize("same", [True, False], ids=["the loser's worker", "control"])
def test_an_overtaken_run_adds_nothing_whichever_worker_takes_a_later_turn(worker, thread, same):
    """A late write is accepted whenever its saver has stored the latest checkpoint, of any run."""
    saver = worker()

    def turn(saver, word):
        chain(saver, lambda _: {"log": [word]}, state=Deltas).invoke({"log": []}, thread)

    def stalls(_):
        meanwhile(lambda: (turn(worker(), "overtakes"), turn(saver if same else worker(), "later")))
        return {"log": ["loser"]}

    stalled = chain(saver, stalls, state=Deltas)
    with pytest.raises(shardkeep.Fenced):
        stalled.invoke({"log": []}, thread, durability="sync")
    assert stalled.get_state(thread).values["log"] == ["overtakes", "later"]


def test_a_run_that_reads_while_a_large_result_is_half_stored_is_fenced_by_it(cluster, thread):
    half_stored, has_read, is_stored = (threading.Event() for _ in range(3))
    client = cluster.connect()

    def create(*arguments, **options):
        def extend_and_stall(*arguments, **options):
            del session.extend
            session.extend(*arguments, **options)
            half_stored.set()
            has_read.wait(60)

        session = shardkeep.Client.create(client, *arguments, **options)
        session.extend = extend_and_stall
        return session

    class First(ShardkeepSaver):
        def put_writes(self, *arguments):
            super().put_writes(*arguments)
            if half_stored.is_set():
                is_stored.set()

    def graph(saver, fetch, think):
        builder = StateGraph(Deltas).add_node("fetch", fetch).add_node("think", think)
        return builder.add_edge(START, "fetch").add_edge(START, "think").compile(saver)

    def late(_):
        has_read.set()
        is_stored.wait(60)
        return {"log": ["second"]}

    client.create, ended = create, threading.Event()
    first = graph(
        First(client), lambda _: {"log": ["x" * 3_000_000]}, lambda _: ended.wait(60) and None
    )
    with ThreadPoolExecutor() as elsewhere:
        elsewhere.submit(first.invoke, {"log": []}, thread, durability="sync")
        assert half_stored.wait(60)
        try:
            with pytest.raises(shardkeep.Fenced):
                graph(ShardkeepSaver(cluster.connect()), late, late).invoke(None, thread)
        finally:
            ended.set()
