"""A `copy_thread` that fails clears up its own work, and nobody else's."""

import operator
from typing import Annotated, TypedDict

import pytest
import shardkeep
from langgraph.graph import START, StateGraph
from shardkeep.langgraph import ShardkeepSaver


class State(TypedDict):
    log: Annotated[list, operator.add]


def graph(saver):
    builder = StateGraph(State).add_node("n", lambda _: {}).add_edge(START, "n")
    return builder.compile(checkpointer=saver)


def turn(saver, name, word):
    config = {"configurable": {"thread_id": name}}
    return graph(saver).invoke({"log": [word]}, config, durability="sync")["log"]


@pytest.fixture
def savers():
    with shardkeep.LocalCluster(racks=9, memory="32MiB") as cluster:
        copier, other = (ShardkeepSaver(cluster.connect()) for _ in range(2))
        turn(other, "source", "first")
        yield copier, other


def disturb_the_source(monkeypatch, at, meanwhile, ending):
    """The next copy finds that block lost or pruned, once `meanwhile` has run."""
    blocks = shardkeep.Session.blocks

    def disturbed(session, **options):
        monkeypatch.undo()
        for index, data in blocks(session, **options):
            if index == at:
                meanwhile()
                if ending == "unreadable":
                    raise shardkeep.Unavailable("the source's nodes are away")
                data = b""
            yield index, data

    monkeypatch.setattr(shardkeep.Session, "blocks", disturbed)


@pytest.mark.parametrize("ending", ["unreadable", "pruned"])
@pytest.mark.parametrize("at", [0, 2])
def test_a_failed_copy_spares_the_thread_of_another_worker(savers, monkeypatch, at, ending):
    copier, other = savers

    def meanwhile():
        if at > 0:  # This is what the guide says of a copy that is not complete.
            other.delete_thread("target")
        turn(other, "target", "important")

    disturb_the_source(monkeypatch, at, meanwhile, ending)
    with pytest.raises(shardkeep.Error):
        copier.copy_thread("source", "target")
    assert turn(other, "target", "next") == ["important", "next"]


@pytest.mark.parametrize("at", [0, 2])
def test_control_a_failed_copy_leaves_nothing_and_can_be_repeated(savers, monkeypatch, at):
    copier, other = savers
    disturb_the_source(monkeypatch, at, lambda: None, "unreadable")
    with pytest.raises(shardkeep.Unavailable, match="away"):
        copier.copy_thread("source", "target")
    assert other.get_tuple({"configurable": {"thread_id": "target"}}) is None
    disturb_the_source(monkeypatch, at, lambda: None, "pruned")
    copier.copy_thread("source", "target")
    assert turn(other, "target", "next") == ["first", "next"]
