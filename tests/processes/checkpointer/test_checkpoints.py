"""What the checkpointer for LangGraph stores, copies, prunes and deletes."""

import operator
import os
import signal
import threading
import time
import uuid
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from typing import Annotated, TypedDict

import pytest
import shardkeep
from langgraph.channels.delta import DeltaChannel
from langgraph.checkpoint.memory import InMemorySaver
from langgraph.graph import START, StateGraph
from langgraph.types import Command, interrupt
from rig import Site
from shardkeep.langgraph import ShardkeepSaver


def thread(name):
    return {"configurable": {"thread_id": name}}


class State(TypedDict):
    log: Annotated[list, operator.add]


def counter(saver):
    builder = StateGraph(State).add_node("step", lambda state: {"log": [len(state["log"])]})
    return builder.add_edge(START, "step").compile(checkpointer=saver)


@pytest.fixture
def cluster():
    with shardkeep.LocalCluster(racks=14, memory="48MiB") as cluster:
        yield cluster


# ---- A checkpoint has the values of its own step ------------------------------------------------
# The saver must not serialise a channel anew that is not in `new_versions`, since it works
# in the background, while LangGraph changes such objects in place. No fault is needed.


@pytest.fixture(params=["shardkeep", "control"])
def saver(request):
    """The control is LangGraph's own saver, made slower than ours."""
    if request.param == "shardkeep":
        return ShardkeepSaver(request.getfixturevalue("cluster").connect())

    class Slow(InMemorySaver):
        def put(self, *arguments):
            time.sleep(0.02)
            return super().put(*arguments)

    return Slow()


def ask_beside_a_branch(saver, state_type):
    """START -> early;  START -> think -> think more -> (late, ask);  early and late -> join."""

    def think(_):
        time.sleep(0.2)  # As a call of a model would.

    builder = StateGraph(state_type).add_sequence([("think", think), ("think more", think)])
    for name in ("early", "late", "join"):
        builder.add_node(name, lambda _, name=name: {"log": [name]})
    builder.add_node("ask", lambda _: interrupt("go on?") and None)
    builder.add_edge(START, "early").add_edge(START, "think")
    builder.add_edge("think more", "late").add_edge("think more", "ask")
    graph = builder.add_edge(["early", "late"], "join").compile(checkpointer=saver)
    graph.invoke({"log": []}, thread("t"))
    return graph.invoke(Command(resume="yes"), thread("t"))["log"]


def test_a_join_runs_after_an_interrupt(saver):
    assert ask_beside_a_branch(saver, State) == ["early", "late", "join"]


def test_a_reducer_that_works_in_place_gets_each_write_once(saver):
    class InPlace(TypedDict):
        log: Annotated[list, operator.iadd]

    assert ask_beside_a_branch(saver, InPlace).count("late") == 1


@pytest.mark.parametrize("reducer", [operator.add, operator.iadd])
def test_checkpoints_that_wait_for_a_slow_save_keep_the_values_of_their_steps(cluster, reducer):
    class Log(TypedDict):
        log: Annotated[list, reducer]

    has_joined = threading.Event()

    class Stalled(ShardkeepSaver):
        def put(self, *arguments):
            assert has_joined.wait(120)
            return super().put(*arguments)

    builder = StateGraph(Log)
    for name in ("early", "late"):
        builder.add_node(name, lambda _, name=name: {"log": [name]})
    builder.add_node("join", lambda _: has_joined.set() or {"log": ["join"]})
    builder.add_edge(START, "early").add_edge("early", "late").add_edge(["early", "late"], "join")
    graph = builder.compile(checkpointer=Stalled(cluster.connect()))
    graph.invoke({"log": []}, thread("t") | {"max_concurrency": 32})

    (middle,) = (it for it in graph.get_state_history(thread("t")) if it.metadata["step"] == 1)
    assert (middle.values["log"], middle.next) == (["early"], ("late",))
    assert graph.invoke(None, middle.config)["log"] == ["early", "late", "join"]


# ---- skip_lost_history hides no loss from a subgraph --------------------------------------------


@pytest.mark.parametrize("skip_lost_history", [True, False], ids=["skipping", "control"])
@pytest.mark.takes(25)
def test_a_subgraph_whose_checkpoint_is_lost_does_not_forget_silently(cluster, skip_lost_history):
    """A run that names a checkpoint loads its subgraphs with `list(before=..., limit=1)`."""

    def agent(saver, dies=False):
        inner = StateGraph(State).add_node("work", lambda _: {"log": [1 // (not dies)]})
        inner = inner.add_edge(START, "work").compile(checkpointer=True)
        outer = StateGraph(State).add_node(
            "call", lambda _: {"log": [sum(inner.invoke({"log": []})["log"])]}
        )
        return outer.add_edge(START, "call").compile(checkpointer=saver)

    client, threads = cluster.connect(), [thread(number) for number in range(24)]
    first = ShardkeepSaver(client)
    for config in threads:
        for _ in range(3):
            agent(first).invoke({"log": []}, config)
        with pytest.raises(ZeroDivisionError):
            agent(first, dies=True).invoke({"log": []}, config)
    time.sleep(8)  # Demoted blocks keep their extra parity for a while.
    cluster.kill_racks(cluster.racks[:3])  # This takes the history of about a third of the threads.

    def retry(config):
        graph = agent(ShardkeepSaver(client, skip_lost_history=skip_lost_history))
        with suppress(shardkeep.LostForNow):  # An honest answer.
            return graph.invoke(None, graph.get_state(config).config)["log"]

    with ThreadPoolExecutor(len(threads)) as pool:
        assert [log for log in pool.map(retry, threads) if log not in (None, [1, 2, 3, 4])] == []


# ---- A copy has one state of its thread ---------------------------------------------------------


def copy_while(cluster, meanwhile):
    """Copies a thread of 200 turns, and calls `meanwhile` when the copy has begun."""
    owner, copier = ShardkeepSaver(cluster.connect()), cluster.connect()
    for _ in range(200):
        counter(owner).invoke({"log": []}, thread("t"), durability="sync")

    def create(*arguments, **options):
        def first_append(*arguments, **options):
            del session.append
            meanwhile(owner)
            time.sleep(1.2)  # A longer thread takes this long by itself: 1,000 blocks a second.
            return session.append(*arguments, **options)

        session = shardkeep.Client.create(copier, *arguments, **options)
        session.append = first_append
        return session

    copier.create = create
    ShardkeepSaver(copier).copy_thread("t", "copy")


def turn(saver):
    counter(saver).invoke({"log": []}, thread("t"), durability="sync")


def test_the_copy_of_a_thread_that_runs_and_is_pruned_has_its_state(cluster):
    try:
        copy_while(cluster, lambda owner: (turn(owner), owner.prune(["t"])))
    except shardkeep.Error:
        return  # To fail is honest.
    state = counter(ShardkeepSaver(cluster.connect())).get_state(thread("copy"))
    assert len(state.values.get("log", [])) in (200, 201)


def test_the_latest_checkpoint_of_a_copy_is_critical(cluster):
    copy_while(cluster, turn)
    client = cluster.connect()
    latest = ShardkeepSaver(client).get_tuple(thread("copy")).checkpoint["id"]
    blocks = client.open("langgraph/copy").list()
    assert [b.critical for b in blocks if " c " in b.name and b.name.endswith(latest)] == [True]


# ---- No checkpoint is accepted on top of ancestors that have been pruned ------------------------


def test_a_thread_stays_readable_if_it_is_pruned_while_a_run_goes_back(cluster):
    class Deltas(TypedDict):
        log: Annotated[
            list, DeltaChannel(lambda log, writes: sum(writes, log or []), snapshot_frequency=3)
        ]
        other: str

    def graph(step):
        return (
            StateGraph(Deltas)
            .add_node("step", step)
            .add_edge(START, "step")
            .compile(checkpointer=saver)
        )

    def prune_elsewhere(_):
        with ThreadPoolExecutor() as elsewhere:
            elsewhere.submit(ShardkeepSaver(cluster.connect()).prune, ["t"]).result()
        return {"other": "again"}

    saver, past = ShardkeepSaver(cluster.connect()), []
    usual = graph(lambda _: {"log": ["entry"]})
    for _ in range(8):
        usual.invoke({"other": ""}, thread("t"))
        past.append(usual.get_state(thread("t")).config)
    with suppress(shardkeep.Fenced, shardkeep.NotFound):  # To refuse the run is a cure.
        graph(prune_elsewhere).invoke({"other": ""}, past[1], durability="exit")
    assert len(usual.get_state(thread("t")).values["log"]) in (2, 8)  # Raises NotFound, for good.


# ---- An update that fails as Unavailable has taken no effect ------------------------------------


@pytest.mark.takes(45)
def test_an_update_that_fails_as_unavailable_did_not_happen(cluster):
    """Hold.write swallows InDoubt to try again, and then raises the error of that second try."""

    def signal_all(number):
        for node in cluster.nodes:
            os.kill(node["pid"], number)

    graph, applied = counter(ShardkeepSaver(cluster.connect(timeout=1))), []
    for _ in range(12):
        threading.Timer(0.3, signal_all, [signal.SIGSTOP]).start()
        try:
            while True:
                graph.update_state(
                    thread("t"), {"log": [entry := uuid.uuid4().hex]}, as_node="step"
                )
        except shardkeep.Error as error:
            failure = error
        finally:
            signal_all(signal.SIGCONT)
        time.sleep(1)
        log = counter(ShardkeepSaver(cluster.connect())).get_state(thread("t")).values["log"]
        if entry in log and not isinstance(failure, shardkeep.InDoubt):
            applied.append(failure)
    assert applied == []


@pytest.mark.takes(50)
def test_a_thread_that_langgraph_has_deleted_is_gone_for_every_worker():
    """`delete_thread` must not go ahead while the nodes may return, since it could fence nobody."""
    from langgraph.checkpoint.base import empty_checkpoint

    thread = {"configurable": {"thread_id": "42", "checkpoint_ns": ""}}
    with Site() as site:
        worker, other = ShardkeepSaver(site.connect(40)), ShardkeepSaver(site.connect(40))
        head = worker.put(thread, empty_checkpoint(), {}, {})
        stalled = [site.processes[i] for i in range(7)]
        for process in stalled:
            process.send_signal(signal.SIGSTOP)
        try:
            other.delete_thread("42")
        except (shardkeep.LostForNow, shardkeep.Unavailable, shardkeep.InDoubt):
            return  # A refusal is a right answer.
        site.processes["etcd"].send_signal(signal.SIGSTOP)  # Only to keep the window open.
        for process in stalled:
            process.send_signal(signal.SIGCONT)
        time.sleep(5)
        with pytest.raises(shardkeep.Error):
            worker.put(head, empty_checkpoint(), {}, {})
