"""What a run has stored before it ended, or while it was in doubt, harms no other step."""

import asyncio
import multiprocessing
import os
import signal
import threading
from typing import Annotated, TypedDict

import pytest
import shardkeep
from langgraph.channels import DeltaChannel
from langgraph.graph import END, START, StateGraph
from langgraph.types import Command, interrupt
from shardkeep.langgraph import ShardkeepSaver

THREAD = {"configurable": {"thread_id": "t"}}


def concatenate(log, writes):
    return sum(writes, log or [])


class State(TypedDict):
    title: str
    notes: Annotated[list, DeltaChannel(concatenate)]
    log: Annotated[list, DeltaChannel(concatenate)]


class Plain(TypedDict):
    title: str


def ask(_):
    return interrupt("what shall I write?")


def graph(saver, node=ask, state=State):
    builder = StateGraph(state).add_node("step", node)
    return builder.add_edge(START, "step").compile(checkpointer=saver)


@pytest.fixture
def cluster():
    with shardkeep.LocalCluster(racks=9, memory="32MiB") as cluster:
        yield cluster


def die_before_the_checkpoint(cluster, command, config, durability):
    """Runs a worker that is killed when it has stored its writes."""

    class Dying(ShardkeepSaver):
        def put(self, *_):
            os.kill(os.getpid(), signal.SIGKILL)

    def work():
        graph(Dying(cluster.connect())).invoke(command, config, durability=durability)

    worker = multiprocessing.get_context("fork").Process(target=work)
    worker.start()
    worker.join()
    assert worker.exitcode == -signal.SIGKILL


@pytest.mark.parametrize("case", ["update", "answer", "control"])
def test_a_dead_runs_writes_hide_none_of_the_next_run(cluster, case):
    def command(values):
        if case == "answer":
            return Command(resume=values)
        return Command(update=values, resume={"title": "done"})

    agent = graph(ShardkeepSaver(cluster.connect()))
    agent.invoke({"log": ["first"]}, THREAD, durability="sync")
    if case != "control":
        die_before_the_checkpoint(cluster, command({"notes": ["dead"]}), THREAD, "exit")
    returned = agent.invoke(command({"log": ["second"]}), THREAD, durability="exit")["log"]
    assert returned == ["first", "second"]
    stored = agent.get_state(THREAD).values["log"]
    assert stored == returned


@pytest.mark.parametrize("as_node", ["step", START], ids=["same task", "control"])
def test_an_update_hides_no_later_answer_to_the_question_that_it_skipped(cluster, as_node):
    agent = graph(ShardkeepSaver(cluster.connect()))
    agent.invoke({"log": ["first"]}, THREAD, durability="sync")
    asked = agent.get_state(THREAD).config
    agent.update_state(THREAD, {"notes": ["edit"], "title": "edited"}, as_node)
    returned = agent.invoke(Command(resume={"log": ["second"]}), asked, durability="sync")["log"]
    assert returned == ["first", "second"]
    stored = agent.get_state(THREAD).values["log"]
    assert stored == returned


@pytest.mark.parametrize("second", ["refuse", "pay"], ids=["other route", "control"])
def test_a_task_that_ran_twice_leads_to_one_route(cluster, second):
    routes, taken = iter(["pay", second]), []
    builder = StateGraph(Plain).add_node("ask", ask).add_edge(START, "ask")
    builder.add_node("decide", lambda _: Command(goto=next(routes))).add_edge(START, "decide")
    for name in ("pay", "refuse"):
        builder.add_node(name, lambda _, name=name: taken.append(name))
    agent = builder.compile(checkpointer=ShardkeepSaver(cluster.connect()))
    edited = agent.update_state(THREAD, {"title": "edited"}, START)
    for _ in range(2):  # LangGraph makes no fork of an update, and runs its tasks again.
        agent.invoke(None, edited)
    agent.invoke(Command(resume={"title": "done"}), THREAD)
    assert len(taken) == 1


@pytest.mark.parametrize("second", ["refuse", "pay"], ids=["other route", "control"])
def test_an_update_adds_no_second_route_to_a_finished_task(cluster, second):
    taken = []
    builder = StateGraph(Plain).add_node("ask", ask).add_edge(START, "ask")
    builder.add_node("decide", lambda _: {"title": "pay"}).add_edge(START, "decide")
    for name in ("pay", "refuse"):
        builder.add_node(name, lambda _, name=name: taken.append(name))
    builder.add_conditional_edges("decide", lambda state: state["title"], ["pay", "refuse"])
    agent = builder.compile(checkpointer=ShardkeepSaver(cluster.connect()))
    agent.invoke({"title": "begun"}, THREAD, durability="sync")
    asked = agent.get_state(THREAD).config
    agent.update_state(THREAD, {"title": second}, "decide")
    agent.update_state(asked, None, END)  # This goes back, and skips the question.
    assert agent.invoke(None, THREAD)["title"] == "pay"
    assert taken == ["pay"]


@pytest.mark.parametrize("case", ["killed", "finished", "control"])
def test_an_answer_to_an_old_question_stays_out_of_the_other_branch(cluster, case):
    agent = graph(ShardkeepSaver(cluster.connect()))
    agent.invoke({"log": ["first"]}, THREAD, durability="sync")
    asked = agent.get_state(THREAD).config
    edited = agent.update_state(THREAD, {"log": ["edit"]}, START)
    answer = Command(resume={"log": ["answer"]})
    if case == "killed":
        die_before_the_checkpoint(cluster, answer, asked, "sync")
        assert agent.get_state(THREAD).config == edited
    else:
        agent.invoke(answer, asked, durability="exit" if case == "control" else "sync")
    assert agent.get_state(edited).values["log"] == ["first", "edit"]


def answer_a_skipped_question(agent):
    """Gives the configs of the question, and of the update that has skipped it."""
    agent.invoke({"log": ["first"]}, THREAD, durability="sync")
    asked = agent.get_state(THREAD).config
    edited = agent.update_state(THREAD, {"notes": ["edit"]}, START)
    answer = Command(resume={"log": ["answer"]})
    agent.invoke(answer, asked | {"metadata": {"run_id": "answer"}}, durability="sync")
    return asked, edited


def test_the_answer_stays_out_of_copies_of_the_other_branch(cluster):
    agent = graph(saver := ShardkeepSaver(cluster.connect()))
    _, edited = answer_a_skipped_question(agent)
    copied = agent.update_state(edited, None, "__copy__")
    asyncio.run(agent.aupdate_state(copied, None, "__copy__"))
    saver.copy_thread("t", "u")
    saver.prune(["u"])
    for config in (copied, THREAD, {"configurable": {"thread_id": "u"}}):
        assert agent.get_state(config).values == {"log": ["first"], "notes": ["edit"]}


def test_the_other_branch_does_not_keep_the_answer_of_a_deleted_run(cluster):
    agent = graph(saver := ShardkeepSaver(cluster.connect()))
    asked, edited = answer_a_skipped_question(agent)
    saver.delete_for_runs(["answer"])
    assert "answer" not in str(saver.get_tuple(asked).pending_writes)
    assert agent.get_state(edited).values == {"log": ["first"], "notes": ["edit"]}


def run_with_late_writes(cluster, before_them):
    """LangGraph stores a step's writes in the background, so they may follow its checkpoint."""
    is_stored = threading.Event()

    class Slow(ShardkeepSaver):
        def put(self, config, checkpoint, metadata, versions):
            try:
                return super().put(config, checkpoint, metadata, versions)
            finally:
                if metadata["step"] == 1:
                    is_stored.set()

        def put_writes(self, config, writes, *arguments):
            if ("title", "done") in writes:
                assert is_stored.wait(60)
                before_them()
            super().put_writes(config, writes, *arguments)

    agent = graph(Slow(cluster.connect()), lambda _: {"title": "done"}, Plain)
    assert agent.invoke({"title": "begun"}, THREAD)["title"] == "done"


def prune(cluster):
    ShardkeepSaver(cluster.connect()).prune(["t"])


def lose_an_answer(monkeypatch, is_chosen, then=lambda: None):
    """One append takes effect and ends in doubt, as when a prune takes the thread over meanwhile."""
    append, lost = shardkeep.Session.append, []

    def losing(session, data, **options):
        index = append(session, data, **options)
        if lost or not is_chosen(options.get("name") or "", bytes(data)):
            return index
        lost.append(index)
        then()
        raise shardkeep.InDoubt("the answer is lost")

    monkeypatch.setattr(shardkeep.Session, "append", losing)
    return lost


@pytest.mark.parametrize("doubts", [True, False], ids=["in doubt", "control"])
def test_a_prune_does_not_fence_a_run_whose_checkpoint_was_in_doubt(cluster, monkeypatch, doubts):
    lost = lose_an_answer(
        monkeypatch, lambda name, data: doubts and " c " in name and b"done" in data
    )
    run_with_late_writes(cluster, lambda: prune(cluster))
    assert bool(lost) == doubts


def during_the_next_try(monkeypatch, action):
    """Acts when the worker has found that it may write, and is about to take its session back."""
    resume = shardkeep.Client.resume

    def act_and_resume(*arguments):
        monkeypatch.setattr(shardkeep.Client, "resume", resume)
        action()
        return resume(*arguments)

    monkeypatch.setattr(shardkeep.Client, "resume", act_and_resume)


@pytest.mark.parametrize("meanwhile", [True, False], ids=["during the next try", "control"])
def test_a_prune_does_not_end_a_run_whose_writes_were_in_doubt(cluster, monkeypatch, meanwhile):
    def then():
        if meanwhile:
            during_the_next_try(monkeypatch, lambda: prune(cluster))
        else:
            prune(cluster)

    lost = lose_an_answer(monkeypatch, lambda name, data: " w " in name and b"done" in data, then)
    run_with_late_writes(cluster, lambda: None)
    assert lost and len(list(ShardkeepSaver(cluster.connect()).list(THREAD))) == 1


def test_the_next_try_does_not_bring_back_a_deleted_thread(cluster, monkeypatch):
    other = ShardkeepSaver(cluster.connect())
    lose_an_answer(
        monkeypatch,
        lambda name, data: " w " in name and b"done" in data,
        lambda: during_the_next_try(monkeypatch, lambda: other.delete_thread("t")),
    )
    run_with_late_writes(cluster, lambda: None)  # Its last checkpoint was stored before that.
    assert not cluster.connect().sessions("langgraph/")


def test_a_write_that_is_older_than_a_deleted_thread_does_not_bring_it_back(cluster, monkeypatch):
    from shardkeep.langgraph._runs import Run

    has_begun, is_deleted = threading.Event(), threading.Event()
    condition_for_writes = Run.condition_for_writes

    def waiting(*arguments):
        condition = condition_for_writes(*arguments)
        has_begun.set()
        assert is_deleted.wait(60)
        return condition

    class Deleted(ShardkeepSaver):
        def put(self, config, checkpoint, metadata, versions):
            assert has_begun.wait(60)
            stored = super().put(config, checkpoint, metadata, versions)
            if metadata["step"] == 1:
                ShardkeepSaver(cluster.connect()).delete_thread("t")
                is_deleted.set()
            return stored

    monkeypatch.setattr(Run, "condition_for_writes", waiting)
    agent = graph(Deleted(cluster.connect()), lambda _: {"title": "done"}, Plain)
    agent.invoke({"title": "begun"}, THREAD | {"max_concurrency": 16})
    assert not cluster.connect().sessions("langgraph/")
