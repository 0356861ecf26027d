import asyncio
import operator
import random
from concurrent.futures import ThreadPoolExecutor
from typing import Annotated, TypedDict

import pytest
import shardkeep
from langgraph.channels.delta import DeltaChannel
from langgraph.checkpoint.conformance import checkpointer_test, validate
from langgraph.graph import END, START, StateGraph
from langgraph.types import Command, interrupt
from shardkeep.langgraph import ShardkeepSaver

THREAD = {"configurable": {"thread_id": "t"}}


def concatenate(notes, writes):
    return [*(notes or []), *(note for write in writes for note in write)]


class State(TypedDict):
    notes: Annotated[list, operator.add]
    brief: bytes
    draft: bytes


class DeltaState(TypedDict):
    notes: Annotated[list, DeltaChannel(concatenate, snapshot_frequency=5)]
    brief: bytes
    draft: bytes


def large(seed, size=50_000):
    return random.Random(seed).randbytes(size)


def writer(saver, state_type=State, on_step=lambda step: None):
    """Each run takes three steps, and each step adds a note and replaces the draft."""

    def write(state):
        step = len(state["notes"])
        on_step(step)
        return {"notes": [step], "draft": large(step)}

    graph = StateGraph(state_type).add_node(write).add_edge(START, "write")
    graph.add_conditional_edges("write", lambda s: "write" if len(s["notes"]) % 3 else END)
    return graph.compile(checkpointer=saver)


@pytest.fixture
def worker(name, new_client):
    return lambda **options: ShardkeepSaver(new_client(), prefix=name, **options)


def stored_bytes(client, name, critical):
    return sum(info.size for info in client.open(name + "t").list() if info.critical == critical)


def test_it_passes_the_whole_conformance_suite(worker):
    @checkpointer_test(name="ShardkeepSaver")
    async def saver():
        yield worker()

    results = asyncio.run(validate(saver)).results
    print({capability: result.tests_passed for capability, result in results.items()})
    assert [failure for result in results.values() for failure in result.failures] == []
    assert all(result.passed and result.tests_passed > 0 for result in results.values())


def test_a_value_may_be_larger_than_any_block(worker):
    brief = large("brief", shardkeep.MAX_BLOCK_BYTES + 1)
    writer(worker()).invoke({"notes": [], "brief": brief}, THREAD)
    assert writer(worker()).get_state(THREAD).values["brief"] == brief


def test_only_the_latest_state_is_critical_and_an_unchanged_value_is_stored_once(
    worker, client, name
):
    writer(worker()).invoke({"notes": [], "brief": large("brief", 1_000_000)}, THREAD)
    history = stored_bytes(client, name, critical=False)
    writer(worker()).invoke({"notes": []}, THREAD)
    assert 1_050_000 < stored_bytes(client, name, critical=True) < 1_060_000
    assert 0 < stored_bytes(client, name, critical=False) - history < 400_000


def test_workers_take_turns_with_a_thread(worker):
    graphs = [writer(worker()), writer(worker())]
    for run in range(1, 5):
        state = asyncio.run(graphs[run % 2].ainvoke({"notes": []}, THREAD))
        assert state["notes"] == list(range(3 * run))


def test_a_forked_worker_continues_a_thread_that_its_parent_has_used(script, cluster, name):
    source = """
    import os, sys, shardkeep
    from langgraph.checkpoint.base import empty_checkpoint
    from shardkeep.langgraph import ShardkeepSaver

    saver = ShardkeepSaver(shardkeep.connect(sys.argv[1]), prefix=sys.argv[2])
    thread = {"configurable": {"thread_id": "t"}}
    first = saver.put(thread, empty_checkpoint(), {}, {})
    if not (child := os.fork()):
        saver.put(first, empty_checkpoint(), {}, {})
        os._exit(0)
    print(os.waitpid(child, 0)[1], len(list(saver.list(thread))))
    """
    assert script(source, cluster.seeds, name) == "0 2\n"


def test_reading_a_thread_does_not_take_it_over(worker, client, name):
    writer(worker()).invoke({"notes": []}, THREAD)
    owner = client.resume(name + "t")
    assert len(list(writer(worker()).get_state_history(THREAD))) == 5
    owner.refresh()


def test_a_stalled_worker_cannot_spoil_a_thread_that_another_has_finished(worker):
    successor = writer(worker())

    def stall(step):
        if step == 1:
            with ThreadPoolExecutor() as elsewhere:
                elsewhere.submit(successor.invoke, None, THREAD).result()

    with pytest.raises(shardkeep.Fenced):
        writer(worker(), on_step=stall).invoke({"notes": []}, THREAD, durability="sync")
    history = list(successor.get_state_history(THREAD))
    assert (history[0].values["notes"], len(history)) == ([0, 1, 2], 5)


def test_a_fenced_worker_that_builds_on_the_newest_checkpoint_takes_the_thread_back(worker):
    first, second = worker(), worker()
    writer(first).invoke({"notes": []}, THREAD)
    writer(second).invoke({"notes": []}, THREAD)
    first.put_writes(second.get_tuple(THREAD).config, [("notes", [9])], "task")
    assert second.get_tuple(THREAD).pending_writes == [("task", "notes", [9])]


def test_a_record_that_was_cut_short_is_ignored_and_freed(worker, client, name):
    writer(worker()).invoke({"notes": []}, THREAD)
    client.resume(name + "t").extend(bytes(4 << 20), critical=True)
    assert writer(worker()).invoke({"notes": []}, THREAD)["notes"] == list(range(6))
    assert sum(info.size for info in client.open(name + "t").list()) < 1 << 20


def test_a_branch_from_an_old_checkpoint_is_critical_and_changes_no_history(worker, client, name):
    graph = writer(worker())
    graph.invoke({"notes": []}, THREAD)
    history = list(graph.get_state_history(THREAD))
    graph.update_state(history[2].config, {"brief": b"other"})
    assert writer(worker()).get_state(THREAD).values["draft"] == large(0)
    assert 50_000 < stored_bytes(client, name, critical=True) < 60_000
    assert [graph.get_state(old.config).values for old in history] == [h.values for h in history]


@pytest.mark.parametrize("state_type", [State, DeltaState])
def test_pruning_frees_history_and_keeps_the_state(worker, client, name, state_type):
    saver = worker(open_threads=0)
    for _ in range(3):
        writer(saver, state_type).invoke({"notes": []}, THREAD)
    watcher = writer(worker(), state_type)
    before = len(list(watcher.get_state_history(THREAD)))
    saver.prune(["t"])
    assert stored_bytes(client, name, critical=False) == 0
    assert len(list(watcher.get_state_history(THREAD))) < before
    assert watcher.invoke({"notes": []}, THREAD)["notes"] == list(range(12))


def test_an_interrupt_inside_a_subgraph_is_answered_on_another_worker(worker):
    def build():
        inner = StateGraph(State).add_node("ask", lambda _: {"brief": interrupt("what?")})
        outer = StateGraph(State).add_node("inner", inner.add_edge(START, "ask").compile())
        return outer.add_edge(START, "inner").compile(checkpointer=worker())

    assert "__interrupt__" in build().invoke({"notes": []}, THREAD)
    assert build().invoke(Command(resume=b"this"), THREAD)["brief"] == b"this"


def test_after_three_racks_every_thread_goes_on_and_lost_history_is_reported(own_cluster):
    client = own_cluster.connect()
    # Three racks take the history of a third of them.
    threads = [({"configurable": {"thread_id": n}}, (State, DeltaState)[n % 2]) for n in range(40)]
    for thread, state_type in threads:
        saver = ShardkeepSaver(client)
        for _ in range(2):
            writer(saver, state_type).invoke({"notes": []}, THREAD)
        # A demoted block keeps its extra parity for a while. Its copy never has any.
        saver.copy_thread("t", thread["configurable"]["thread_id"])
        saver.delete_thread("t")
    own_cluster.kill_racks(own_cluster.racks[:3])

    def goes_on_without_its_history(thread, state_type):
        saver = ShardkeepSaver(client)
        assert writer(saver, state_type).invoke({"notes": []}, thread)["notes"] == list(range(9))
        try:
            assert len(list(saver.list(thread))) == 15
        except shardkeep.LostForNow:
            return thread

    with ThreadPoolExecutor(len(threads)) as pool:
        damaged = list(filter(None, pool.map(goes_on_without_its_history, *zip(*threads))))
    assert 5 <= len(list(ShardkeepSaver(client, skip_lost_history=True).list(damaged[0]))) < 15
