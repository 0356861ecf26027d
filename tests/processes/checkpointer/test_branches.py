"""Runs that name different checkpoints of a thread go on side by side, as with PostgresSaver."""

import threading
from concurrent.futures import ThreadPoolExecutor
from typing import Annotated, TypedDict

import pytest
import shardkeep
from graph_parts import chain, new_thread
from langgraph.channels import DeltaChannel


class Deltas(TypedDict):
    log: Annotated[list, DeltaChannel(lambda log, writes: sum(writes, log or []))]


def graph_with(saver, think):
    steps = {"a": lambda _: {"log": ["a"]}, "think": think, "z": lambda _: {"log": ["z"]}}
    return chain(Deltas, **steps).compile(saver, interrupt_before=["think"])


@pytest.mark.parametrize("durability", ["sync", "async", "exit"])
def test_several_branches_may_be_tried_at_once(saver, durability):
    all_have_begun, thread = threading.Barrier(3), new_thread()
    graph = graph_with(saver, lambda _: {"log": [all_have_begun.wait(120) * 0]})
    graph.invoke({"log": []}, thread)
    stop = graph.get_state(thread).config
    forks = [graph.update_state(stop, {"log": [it]}, "a") for it in "wxy"]
    with ThreadPoolExecutor(3) as pool:
        ends = list(pool.map(lambda it: graph.invoke(None, it, durability=durability), forks))
    assert ends == [{"log": ["a", it, 0, "z"]} for it in "wxy"]
    stored = [it.values for it in graph.get_state_history(thread) if not it.next]
    assert sorted(stored, key=str) == ends


@pytest.mark.parametrize("new_saver", ["shardkeep"], indirect=True)
@pytest.mark.parametrize("start", ["the same", "a later one"])
def test_a_run_that_continues_a_stalled_runs_branch_fences_it(saver, start):
    thread, stalls = new_thread(), [True]

    def last(_):
        if stalls and stalls.pop():
            named = stop if start == "the same" else saver.get_tuple(thread).config
            with ThreadPoolExecutor() as elsewhere:
                elsewhere.submit(graph.invoke, None, named).result()

    graph = chain(a=lambda _: None, b=lambda _: None, last=last).compile(saver)
    graph.invoke({"log": []}, thread, interrupt_before=["b"])
    stop = graph.get_state(thread).config
    with pytest.raises(shardkeep.Fenced):
        graph.invoke(None, stop, durability="sync")
