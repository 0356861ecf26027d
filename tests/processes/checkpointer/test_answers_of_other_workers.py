"""Another worker's answer waits for the question that a stream has shown, and a dead one costs no answer."""

import asyncio
import os
import signal
import subprocess
import sys
import threading
from typing import Any

import pytest
import shardkeep
from graph_parts import asked, chain, id_of, new_thread
from langgraph.func import entrypoint
from langgraph.types import Command, interrupt
from shardkeep.langgraph import ShardkeepSaver, _answers, ask, reply

SHAPES = ["node", "steps", "node in a subgraph", "steps in a subgraph"]
ANSWERED = {"log": ["a=A", "b=B", "c=C"]}


def form(saver: Any, shape: str, asker: Any = interrupt) -> Any:
    def asking(questions: str) -> Any:
        return lambda _: {"log": [f"{it}={asker(it)}" for it in questions]}

    builder = chain(**{it: asking(it) for it in (["abc"] if shape.startswith("node") else "abc")})
    return (chain(inner=builder.compile()) if shape.endswith("subgraph") else builder).compile(
        saver
    )


@pytest.fixture
def cluster():
    with shardkeep.LocalCluster(racks=9, memory="32MiB") as cluster:
        yield cluster


@pytest.fixture
def client(cluster):
    return cluster.connect(timeout=60)


@pytest.fixture
def thread():
    return new_thread()


@pytest.fixture
def is_waiting(monkeypatch):
    """It is set once a run waits for another worker, which it then does for as long as it takes."""
    event, check = threading.Event(), _answers.Wait.check

    def telling(*arguments: Any) -> None:
        try:
            check(*arguments)
        except _answers.TooEarly:
            event.set()
            raise

    monkeypatch.setattr(_answers, "_LONGEST_WAIT_S", 600)
    monkeypatch.setattr(_answers.Wait, "check", telling)
    return event


def first_question(stream: Any) -> Any:
    return next(it["__interrupt__"][0] for it in stream if "__interrupt__" in it)


@pytest.mark.parametrize("is_async", [False, True], ids=["sync", "async"])
@pytest.mark.parametrize("shape", ["node", "steps"])
def test_an_early_answer_waits_for_its_question(client, thread, shape, is_async, is_waiting):
    has_question = threading.Event()

    class Stalled(ShardkeepSaver):
        def put(self, *arguments):
            assert has_question.wait(120)
            return super().put(*arguments)

        def put_writes(self, config, writes, *arguments):
            assert is_waiting.wait(120)
            super().put_writes(config, writes, *arguments)
            if writes[0][0] == "__interrupt__":
                has_question.set()

    other = form(ShardkeepSaver(client), shape)
    (first,) = other.invoke({"log": []}, thread)["__interrupt__"]
    stream = form(Stalled(client), shape).stream(Command(resume={first.id: "A"}), thread)
    assert first_question(stream).value == "b"
    answer = Command(resume="B"), thread
    assert asked(asyncio.run(other.ainvoke(*answer)) if is_async else other.invoke(*answer)) == [
        "c"
    ]
    list(stream)
    assert other.invoke(Command(resume="C"), thread) == ANSWERED


@pytest.mark.parametrize("shape", SHAPES)
def test_workers_that_take_turns_do_not_wait(client, thread, shape, is_waiting):
    for given in ({"log": []}, *(Command(resume=it) for it in "ABC")):
        state = form(ShardkeepSaver(client), shape).invoke(given, thread)
    assert (state, is_waiting.is_set()) == (ANSWERED, False)


def test_nor_does_the_repeat_of_an_answer_whose_node_has_failed(client, thread, is_waiting):
    failures = [OSError()]

    def pay(_):
        answer = interrupt("?")
        if failures:
            raise failures.pop()
        return {"log": [answer]}

    first, other = (chain(pay=pay).compile(ShardkeepSaver(client)) for _ in range(2))
    other.invoke({"log": []}, thread)
    with pytest.raises(OSError):
        list(first.stream(Command(resume="yes"), thread))
    assert other.invoke(Command(resume="yes"), thread) == {"log": ["yes"]}
    assert not is_waiting.is_set()


def show_b_and_die(seeds: str, thread_id: str, shape: str) -> None:
    graph = form(ShardkeepSaver(shardkeep.connect(seeds, timeout=60)), shape, ask)
    thread = {"configurable": {"thread_id": thread_id}}
    (first,) = graph.get_state(thread).interrupts
    stream = graph.stream(Command(resume=reply(first, "A")), thread, durability="exit")
    assert first_question(stream).value == "b"
    os.kill(os.getpid(), signal.SIGKILL)


@pytest.mark.parametrize("shape", SHAPES)
def test_a_thread_goes_on_after_its_worker_showed_a_question_and_died(
    cluster, client, thread, shape
):
    graph = form(ShardkeepSaver(client), shape, ask)
    graph.invoke({"log": []}, thread)
    command = [sys.executable, __file__, cluster.seeds, id_of(thread), shape]
    assert subprocess.run(command, timeout=300).returncode == -signal.SIGKILL

    graph.checkpointer.prune([id_of(thread)])
    state = graph.invoke(Command(resume={"question": "b", "answer": "B"}), thread)
    while asked(state):
        (question,) = state["__interrupt__"]
        state = graph.invoke(Command(resume=reply(question, question.value.upper())), thread)
    assert state == ANSWERED


@pytest.mark.parametrize("is_named", [False, True], ids=["bare", "named"])
@pytest.mark.parametrize("how", ["invoke", "ainvoke", "stream", "stream on the same saver"])
def test_an_answer_may_be_repeated_beside_a_stalled_run(client, thread, how, is_named):
    results = []

    def work(_):
        if not results:
            results.append("stalled")
            retry = threading.Thread(target=lambda: results.append(other.invoke(answer, thread)))
            retry.start()
            retry.join()
        return {"log": ["done"]}

    builder = chain(ask=lambda _: {"log": [interrupt("?")]}, work=work)
    first = builder.compile(ShardkeepSaver(client))
    other = first if how.endswith("saver") else builder.compile(ShardkeepSaver(client))
    (question,) = other.invoke({"log": []}, thread)["__interrupt__"]
    answer = Command(resume={question.id: "yes"} if is_named else "yes")
    with pytest.raises(shardkeep.Fenced):
        if how == "ainvoke":
            asyncio.run(first.ainvoke(answer, thread, durability="sync"))
        else:
            list(getattr(first, how.split()[0])(answer, thread, durability="sync"))
    assert results == ["stalled", {"log": ["yes", "done"]}]


@pytest.mark.parametrize("durability", ["sync", "exit"])
@pytest.mark.parametrize("shape", SHAPES)
def test_a_bare_answer_that_was_taken_does_not_go_to_the_next_question(
    client, thread, shape, durability
):
    graph = form(ShardkeepSaver(client), shape)
    graph.invoke({"log": []}, thread)
    graph.invoke(Command(resume="A"), thread, durability=durability)
    state = graph.invoke(None, thread)
    for word in "bc":
        assert asked(state) == [word]
        state = graph.invoke(Command(resume={state["__interrupt__"][0].id: word.upper()}), thread)
    assert state == ANSWERED


def test_nor_to_a_question_of_the_next_turn(client, thread):
    graph = entrypoint(ShardkeepSaver(client))(lambda _: [*map(interrupt, "ab")])
    for given in ("first turn", Command(resume="A")):
        graph.invoke(given, thread)
    assert asked(graph.invoke("next turn", thread)) == ["a"]


if __name__ == "__main__":
    show_b_and_die(*sys.argv[1:])
