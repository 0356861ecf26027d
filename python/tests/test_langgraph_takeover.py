"""A run stalls, another takes its thread further, and then the first goes on."""

import asyncio
import copy
import json
import operator
import pickle
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from typing import Annotated, TypedDict

import pytest
import shardkeep
from langgraph.channels.delta import DeltaChannel
from langgraph.checkpoint.base import empty_checkpoint
from langgraph.checkpoint.base import id as checkpoint_ids
from langgraph.checkpoint.serde.jsonplus import JsonPlusSerializer
from langgraph.graph import END, START, StateGraph
from langgraph.runtime import RunControl
from langgraph.types import Command, Send, StateUpdate, interrupt
from shardkeep.langgraph import ShardkeepSaver
from shardkeep.langgraph._log import Log

THREAD = {"configurable": {"thread_id": "t"}}
DURABILITIES = ["sync", "async", "exit"]


class State(TypedDict):
    log: Annotated[list, operator.add]


class DeltaState(TypedDict):
    log: Annotated[list, DeltaChannel(lambda log, writes: sum(writes, log or []))]


class Memory(TypedDict):
    callers: Annotated[list, operator.add]


def graph(saver, label, on_step=lambda step: None, state_type=State, subgraph=None):
    """Each run goes on to a multiple of three steps, and each step logs who took it."""

    def step(state):
        number = len(state["log"])
        on_step(number)
        remembered = subgraph.invoke({"callers": [label]})["callers"] if subgraph else []
        return {"log": [f"{label}{number}" + "".join(remembered).lower()]}

    builder = StateGraph(state_type).add_node("step", step).add_edge(START, "step")
    builder.add_conditional_edges("step", lambda state: "step" if len(state["log"]) % 3 else END)
    return builder.compile(checkpointer=saver)


def subgraph(remembers):
    builder = StateGraph(Memory).add_node("inner", lambda _: {}).add_edge(START, "inner")
    return builder.compile(checkpointer=remembers or None)


def at_step(wanted, action):
    """Runs the action outside the context of the run, as another worker would."""

    def on_step(step):
        if step == wanted:
            with ThreadPoolExecutor() as elsewhere:
                elsewhere.submit(action).result()

    return on_step


def blocking(compiled, *arguments, **options):
    return compiled.invoke(*arguments, **options)


def asynchronous(compiled, *arguments, **options):
    return asyncio.run(compiled.ainvoke(*arguments, **options))


@pytest.fixture
def worker(name, new_client):
    return lambda **options: ShardkeepSaver(new_client(), prefix=name, **options)


@pytest.fixture
def log(worker):
    return lambda **options: graph(worker(), "", **options).get_state(THREAD).values["log"]


@pytest.mark.parametrize("invoke", [blocking, asynchronous])
@pytest.mark.parametrize("durability", DURABILITIES)
@pytest.mark.parametrize(
    "case",
    ["new thread", "old thread", "successor", "subgraph", "not kept open", "reads", "same saver"],
)
def test_a_stalled_run_cannot_roll_its_thread_back(worker, log, case, durability, invoke):
    stalled = worker(open_threads=0 if case == "not kept open" else 1024)
    inner = subgraph(remembers=False) if case == "subgraph" else None
    other = graph(stalled if case == "same saver" else worker(), "B", subgraph=inner)
    if case == "successor":
        with pytest.raises(ZeroDivisionError):
            graph(worker(), "Z", lambda step: 1 / (1 - step)).invoke({"log": []}, THREAD)
    elif case != "new thread":
        graph(worker(), "Z").invoke({"log": []}, THREAD)
    reached = []

    def overtake():
        while not reached:  # The stalled run's last checkpoint may be on its way, and win.
            try:
                reached.extend(other.invoke({"log": []}, THREAD)["log"])
            except shardkeep.Fenced:
                assert durability == "async"
        if case == "reads":
            stalled.get_tuple(THREAD)

    stall = at_step(1 if case in ("new thread", "successor") else 4, overtake)
    given = None if case == "successor" else {"log": []}
    with pytest.raises(shardkeep.Fenced):
        invoke(graph(stalled, "A", stall, subgraph=inner), given, THREAD, durability=durability)
    assert log() == reached
    assert graph(stalled, "A").invoke({"log": []}, THREAD)["log"][:-3] == reached


@pytest.mark.parametrize("options", [{"state_type": DeltaState}, {"subgraph": subgraph(True)}])
def test_a_stalled_run_adds_nothing_to_what_the_next_run_rebuilds(worker, client, name, options):
    owners = []

    def overtake():
        graph(worker(), "B", **options).invoke({"log": []}, THREAD)
        owners.append(client.resume(name + "t"))

    stalled = graph(worker(), "A", at_step(1, overtake), **options)
    with pytest.raises(shardkeep.Fenced):
        stalled.invoke({"log": []}, THREAD, durability="sync")
    owners[0].refresh()  # The stalled run has not even taken the session.
    last = graph(worker(), "C", **options).invoke({"log": []}, THREAD)["log"]
    assert [entry[:2] for entry in last] == ["A0", "B1", "B2", "C3", "C4", "C5"]
    assert last[-1] == ("C5abbccc" if "subgraph" in options else "C5")


@pytest.mark.parametrize("has_history", [False, True])
def test_a_stalled_update_of_the_state_cannot_roll_its_thread_back(worker, log, has_history):
    stalled, other = worker(), graph(worker(), "B")
    if has_history:
        other.invoke({"log": []}, THREAD)
    put = stalled.put
    stalled.put = lambda *arguments: (other.invoke({"log": []}, THREAD), put(*arguments))[1]
    with pytest.raises(shardkeep.Fenced):
        graph(stalled, "A").update_state(THREAD, {"log": ["edit"]}, as_node="step")
    assert log() == [f"B{step}" for step in range(6 if has_history else 3)]


@pytest.mark.parametrize("durability", DURABILITIES)
def test_a_stalled_run_does_not_bring_a_deleted_thread_back(worker, durability):
    graph(worker(), "Z").invoke({"log": []}, THREAD)
    stalled = graph(worker(), "A", at_step(4, lambda: worker().delete_thread("t")))
    with pytest.raises(shardkeep.Fenced):
        stalled.invoke({"log": []}, THREAD, durability=durability)
    assert worker().get_tuple(THREAD) is None


def test_a_stalled_run_adds_nothing_to_a_subgraph_after_its_checkpoint_was_pruned(worker):
    def overtake():
        graph(worker(), "B", subgraph=subgraph(True)).invoke({"log": []}, THREAD)
        worker().prune(["t"])

    stalled = graph(worker(), "A", at_step(1, overtake), subgraph=subgraph(True))
    with pytest.raises(shardkeep.Fenced):
        stalled.invoke({"log": []}, THREAD, durability="sync")
    last = graph(worker(), "C", subgraph=subgraph(True)).invoke({"log": []}, THREAD)["log"]
    assert last[-1] == "C5abbccc"


@pytest.mark.parametrize("inner", [None, subgraph(True)])
@pytest.mark.parametrize("then", ["nothing", "another saver begins", "the same saver begins"])
def test_a_stalled_run_leaves_nothing_in_a_deleted_thread(worker, client, name, then, inner):
    saver, lengths = worker(open_threads=0), []

    def stored():
        return [len(client.open(found)) for found in client.sessions(name)]

    def delete():
        worker().delete_thread("t")
        if then != "nothing":
            graph(saver if "same" in then else worker(), "B").invoke({"log": []}, THREAD)
        lengths.extend(stored())

    with pytest.raises(shardkeep.Fenced):
        stalled = graph(saver, "A", at_step(1, delete), subgraph=inner)
        stalled.invoke({"log": []}, THREAD, durability="sync")
    assert stored() == lengths


class Interrupted(JsonPlusSerializer):
    """Runs `action` once, when it next decodes something."""

    action = None

    def loads_typed(self, data):
        action, self.action = self.action, None
        if action:
            at_step(0, action)(0)
        return super().loads_typed(data)


@pytest.mark.parametrize("other", ["takes a turn", "prunes", "deletes"])
def test_a_read_begins_again_if_another_worker_gets_in_between(worker, other):
    def act():
        graph(worker(), "B").invoke({"log": []}, THREAD)
        worker().prune(["t"] * (other == "prunes"))
        worker().prune(["t"] * (other == "deletes"), strategy="delete")

    serde, long = Interrupted(), "A" * 10_000  # The log is stored apart, and takes a second read.
    reader = graph(worker(serde=serde), long)
    reader.invoke({"log": []}, THREAD)
    serde.action = act
    assert len(reader.get_state(THREAD).values.get("log", [])) == (0 if other == "deletes" else 6)


@pytest.mark.parametrize("is_async", [False, True])
def test_a_delta_channel_whose_ancestor_is_gone_is_not_rebuilt_without_it(
    worker, client, name, is_async
):
    """Release 0.3.0 left such threads, since its `delete_for_runs` spared no checkpoint."""
    compiled = graph(worker(), "A", state_type=DeltaState)
    for run in ("first", "second"):
        compiled.invoke({"log": []}, {**THREAD, "metadata": {"run_id": run}})
    ids = tuple(it.checkpoint["id"] for it in worker().list(THREAD, filter={"run_id": "first"}))
    stored = Log(client.resume(name + "t"))
    stored.erase(
        {at for at, key in stored.key_of.items() if key.endswith(ids)}, set(), is_inert=False
    )
    with pytest.raises(shardkeep.NotFound, match="pruned or deleted"):
        asyncio.run(compiled.aget_state(THREAD)) if is_async else compiled.get_state(THREAD)


def test_a_delta_channel_may_be_added_to_a_thread_that_was_pruned(worker):
    class Wider(State):
        added: DeltaState.__annotations__["log"]

    graph(worker(), "A").invoke({"log": []}, THREAD)
    worker().prune(["t"])
    wider = graph(worker(), "B", state_type=Wider)
    wider.invoke({"log": [], "added": ["new"]}, THREAD)
    assert wider.get_state(THREAD).values["added"] == ["new"]


def test_a_run_goes_on_if_another_worker_took_its_session_but_no_step(worker, client, name, log):
    running = graph(worker(), "A", lambda step: client.resume(name + "t").close())
    running.invoke({"log": []}, THREAD, durability="sync")
    assert log() == ["A0", "A1", "A2"]


def test_a_write_outlasts_a_rival_that_takes_the_session_several_times(new_client, name, log):
    client, rival, rounds = new_client(), new_client(), iter(range(3))
    graph(ShardkeepSaver(rival, prefix=name), "A").invoke({"log": []}, THREAD)
    resume = client.resume

    def resume_and_lose(session_name):
        session = resume(session_name)
        if next(rounds, None) is not None:
            rival.resume(session_name)
        return session

    client.resume = resume_and_lose
    graph(ShardkeepSaver(client, prefix=name), "B").invoke({"log": []}, THREAD, durability="sync")
    assert log() == ["A0", "A1", "A2", "B3", "B4", "B5"]


def test_the_steps_of_a_worker_whose_clock_is_behind_count(worker, log, monkeypatch):
    with monkeypatch.context() as ahead:
        ahead.setattr(checkpoint_ids, "_last_v6_timestamp", 2**60 - 10**6)
        graph(worker(), "A").invoke({"log": []}, THREAD)
    graph(worker(), "B").invoke({"log": []}, THREAD)
    assert log() == ["A0", "A1", "A2", "B3", "B4", "B5"]


@pytest.mark.parametrize("invoke", [blocking, asynchronous])
@pytest.mark.parametrize("durability", DURABILITIES)
@pytest.mark.parametrize("given", [None, {"log": []}])
@pytest.mark.parametrize("inner", [None, subgraph(False), subgraph(True)])
def test_any_worker_may_go_back_on_purpose(worker, log, inner, given, durability, invoke):
    first = graph(worker(), "A", subgraph=inner)
    first.invoke({"log": []}, THREAD)
    past = next(s for s in first.get_state_history(THREAD) if len(s.values["log"]) == 1)
    invoke(graph(worker(), "B", subgraph=inner), given, past.config, durability=durability)
    assert [entry[:2] for entry in log()] == ["A0", "B1", "B2"]


@pytest.mark.parametrize("durability", DURABILITIES)
@pytest.mark.parametrize("nested", [False, True])
def test_any_worker_may_answer_an_old_interrupt_anew(worker, nested, durability):
    def build():
        def ask(state):
            return {"log": [interrupt("what?")]}

        inner = StateGraph(State).add_node(ask).add_edge(START, "ask").compile()
        builder = StateGraph(State).add_node("ask", inner if nested else ask)
        return builder.add_edge(START, "ask").compile(checkpointer=worker())

    build().invoke({"log": []}, THREAD)
    asked = build().get_state(THREAD).config
    build().invoke(Command(resume="first"), THREAD)
    answered = build().invoke(Command(resume="second"), asked, durability=durability)
    assert build().get_state(THREAD).values == answered


@pytest.mark.parametrize("durability", DURABILITIES)
def test_an_answer_at_an_old_checkpoint_may_lead_into_a_subgraph(worker, log, durability):
    """LangGraph makes no fork for it, so the subgraph runs under a superseded checkpoint."""
    first = graph(worker(), "A", subgraph=subgraph(True))
    first.invoke({"log": []}, THREAD)
    past = next(s for s in first.get_state_history(THREAD) if len(s.values["log"]) == 1)
    second = graph(worker(), "B", subgraph=subgraph(True))
    second.invoke(Command(resume="answer"), past.config, durability=durability)
    assert [entry[:2] for entry in log()] == ["A0", "B1", "B2"]


def test_racing_runs_lose_no_step_of_one_that_succeeded(worker, log):
    def run(label):
        saver, finished = worker(), []
        for turn in range(10):
            try:
                compiled = graph(saver, f"{label}{turn}:")
                finished.append(compiled.invoke({"log": []}, THREAD)["log"])
            except (shardkeep.Fenced, shardkeep.InDoubt):
                pass
        return finished

    with ThreadPoolExecutor(3) as pool:
        results = [result for finished in pool.map(run, "ABC") for result in finished]
    results.append(graph(worker(), "D").invoke({"log": []}, THREAD)["log"])
    final = log()
    assert all(final[: len(result)] == result for result in results)


@pytest.mark.parametrize("took_effect", [False, True])
def test_a_create_that_ends_in_doubt_does_not_fail_the_run(client, name, log, took_effect):
    def create_in_doubt(*arguments, **options):
        del client.create
        if took_effect:
            client.create(*arguments, **options)
        raise shardkeep.InDoubt("no answer")

    client.create = create_in_doubt
    graph(ShardkeepSaver(client, prefix=name), "A").invoke({"log": []}, THREAD)
    assert log() == ["A0", "A1", "A2"]


def test_a_worker_sees_that_a_lost_thread_was_begun_again(own_cluster, wipe):
    first, second = (ShardkeepSaver(own_cluster.connect()) for _ in range(2))
    graph(first, "A").invoke({"log": []}, THREAD)
    wipe()
    with pytest.raises(shardkeep.Lost):
        graph(first, "A").invoke({"log": []}, THREAD)
    second.delete_thread("t")
    graph(second, "B").invoke({"log": []}, THREAD)
    assert graph(first, "A").invoke({"log": []}, THREAD)["log"][:4] == ["B0", "B1", "B2", "A3"]


@pytest.mark.parametrize("durability", DURABILITIES)
@pytest.mark.parametrize("thread_id", ["t", 7])
@pytest.mark.parametrize("same_saver", [False, True])
def test_a_stalled_run_adds_nothing_to_a_subgraph(worker, same_saver, thread_id, durability):
    config, saver = {"configurable": {"thread_id": thread_id}}, worker()
    other = graph(saver if same_saver else worker(), "B", subgraph=subgraph(True))
    other.invoke({"log": []}, config)

    def overtake():
        while True:  # The stalled run's first checkpoints may be on their way, and win.
            with suppress(shardkeep.Fenced):
                return other.invoke({"log": []}, config)

    stalled = graph(saver, "A", at_step(3, overtake), subgraph=subgraph(True))
    with pytest.raises(shardkeep.Fenced):
        stalled.invoke({"log": []}, config, durability=durability)
    assert other.invoke({"log": []}, config)["log"][-1] == "B8" + "b" * 9


@pytest.mark.parametrize("thread_id", ["t", 7])
def test_a_lone_run_is_not_fenced_by_its_own_calls_of_a_subgraph(worker, thread_id):
    inner = subgraph(True)

    def call(_):
        return {"log": inner.invoke({"callers": ["A"]})["callers"][:1]}

    builder = StateGraph(State).add_node(call)
    builder.add_conditional_edges(START, lambda _: [Send("call", {})] * 4)
    compiled = builder.compile(checkpointer=worker())
    for _ in range(5):
        done = compiled.invoke({"log": []}, {"configurable": {"thread_id": thread_id}})
    assert done["log"] == ["A"] * 20


@pytest.mark.parametrize("durability", DURABILITIES)
@pytest.mark.parametrize("thread_id", ["t", 7])
def test_runs_that_share_a_saver_and_a_control_are_told_apart(worker, thread_id, durability):
    config, saver, control = {"configurable": {"thread_id": thread_id}}, worker(), RunControl()
    other = graph(saver, "B", subgraph=subgraph(True))

    def overtake():
        while True:
            with suppress(shardkeep.Fenced):
                return other.invoke({"log": []}, config, control=control)

    other.invoke({"log": []}, config)
    stalled = graph(saver, "A", at_step(3, overtake), subgraph=subgraph(True))
    with pytest.raises(shardkeep.Fenced):
        stalled.invoke({"log": []}, config, durability=durability, control=control)
    assert other.invoke({"log": []}, config)["log"][-1] == "B8" + "b" * 9


@pytest.mark.parametrize("has_history", [False, True])
@pytest.mark.parametrize("second", [({"log": ["b"]}, "step"), (None, "__copy__"), (None, END)])
def test_no_later_step_of_an_update_undoes_a_turn(worker, log, second, has_history):
    stalled, other, reached = worker(), graph(worker(), "B"), []
    if has_history:
        other.invoke({"log": []}, THREAD)

    def put_and_stall(*arguments):
        del stalled.put
        stored = stalled.put(*arguments)
        reached.extend(other.invoke({"log": []}, THREAD)["log"])
        return stored

    stalled.put, steps = put_and_stall, [({"log": ["a"]}, "step"), second]
    with pytest.raises(shardkeep.InDoubt):
        graph(stalled, "A").bulk_update_state(THREAD, [[StateUpdate(*step)] for step in steps])
    assert log() == reached


def test_configs_stay_plain_data(worker, log):
    compiled, given = graph(worker(), "A"), copy.deepcopy(THREAD)
    events = list(compiled.stream({"log": []}, given, stream_mode="checkpoints"))
    edited = compiled.update_state(given, {"log": ["edit"]}, "step")
    assert edited == compiled.get_state(given).config and given == THREAD
    for config in (edited, events[-1]["config"]):
        for sent in (json.loads(json.dumps(config)), pickle.loads(pickle.dumps(config)), config):
            compiled.update_state(sent, {"log": ["again"]}, "step")
            assert log() == [*compiled.get_state(config).values["log"], "again"]


def test_a_direct_put_goes_back_only_with_the_config_of_a_current_read(worker):
    saver, first = worker(), empty_checkpoint()
    old = saver.put(THREAD, first, {}, {})
    saver.put(old, empty_checkpoint(), {}, {})
    read = saver.get_tuple(old).config
    with pytest.raises(shardkeep.Fenced):
        saver.put(old, empty_checkpoint(), {}, {})
    branch = saver.put(read, empty_checkpoint(), {}, {})
    with pytest.raises(shardkeep.Fenced):
        saver.put(read, empty_checkpoint(), {}, {})
    assert saver.get_tuple(THREAD).config == branch


def test_a_write_is_not_fenced_by_its_own_runs_on_another_handle(worker, client, name, monkeypatch):
    """A saver that waits for the collector has two handles on a thread for a while."""
    saver = worker()
    hold = saver._hold("t")

    def write_twice(_, config):
        keys = config["configurable"]
        on_top = {"checkpoint_ns": "", "checkpoint_id": keys["checkpoint_map"][""]}
        config, resume = config | {"configurable": keys | on_top}, shardkeep.Client.resume

        def resume_and_be_overtaken(*arguments):
            monkeypatch.undo()
            session = resume(*arguments)
            hold._handle = hold._new_handle()
            saver.put_writes(config, [("log", ["second"])], "second")
            return session

        client.resume(name + "t").close()
        monkeypatch.setattr(shardkeep.Client, "resume", resume_and_be_overtaken)
        saver.put_writes(config, [("log", ["first"])], "first")
        return {"log": sorted(write[0] for write in saver.get_tuple(THREAD).pending_writes)}

    builder = StateGraph(State).add_node(write_twice).add_edge(START, "write_twice")
    done = builder.compile(checkpointer=saver).invoke({"log": []}, THREAD, durability="sync")
    assert done == {"log": ["first", "second"]}
