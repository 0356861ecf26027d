"""Every checkpoint that an erasure leaves can be read, and has the values that it had."""

import itertools
from typing import Annotated, TypedDict

import pytest
import shardkeep
from graph_parts import Wrapper, chain, id_of, new_thread
from langgraph.channels import DeltaChannel
from shardkeep.langgraph import ShardkeepSaver


def joined(old, batches):
    return [*old, *itertools.chain(*batches)]


class State(TypedDict):
    turn: int
    often: Annotated[list, DeltaChannel(joined, snapshot_frequency=3)]
    seldom: Annotated[list, DeltaChannel(joined, snapshot_frequency=7)]
    large: str


@pytest.fixture(scope="module")
def client():
    with shardkeep.LocalCluster(racks=9, memory="64MiB") as cluster:
        yield cluster.connect(timeout=60)


class Chat:
    def __init__(self, client, durability="sync", on_step=lambda turn: None):
        def note(state):
            on_step(turn := state["turn"])
            return {"often": [turn], "seldom": [turn], "large": f"<{turn}>" * 9000}

        self.thread, self.durability = new_thread(), durability
        self.session = id_of(self.thread) * 2
        self.saver = ShardkeepSaver(client, prefix=id_of(self.thread))
        self.graph = chain(State, note=note).compile(self.saver)

    def take(self, turns):
        for turn in turns:
            config = self.thread | {"metadata": {"run_id": str(turn)}}
            state = self.graph.invoke({"turn": turn}, config, durability=self.durability)
        return state["seldom"]

    def history(self):
        states = self.graph.get_state_history(self.thread)
        return [(it.metadata["run_id"], it.config, it.values) for it in states]


@pytest.mark.parametrize("durability", ["sync", "async", "exit"])
@pytest.mark.parametrize("order", ["0123", "2031", "3210"])
def test_deleting_older_runs_changes_no_other_checkpoint(client, order, durability):
    chat = Chat(client, durability)
    chat.take(range(5))
    history = chat.history()
    for run in order:
        chat.saver.delete_for_runs([run])
        assert not any(chat.saver.get_tuple(config) for of, config, _ in history if of == run)
        assert chat.history() == (history := [it for it in history if it[0] != run])
    wrapped = chat.graph.builder.compile(Wrapper(chat.saver))
    assert wrapped.get_state(chat.thread).values == history[0][2]
    chat.saver.copy_thread(id_of(chat.thread), "copy")
    assert chat.graph.get_state({"configurable": {"thread_id": "copy"}}).values == history[0][2]
    chat.saver.prune([id_of(chat.thread)])
    assert {run for run, *_ in chat.history()} == {"4"}
    assert chat.take([5]) == list(range(6))


def test_a_deleted_run_does_not_come_back_when_the_later_ones_go(client):
    chat = Chat(client)
    chat.take(range(3))
    for run in "12":
        chat.saver.delete_for_runs([run])
    assert chat.take([3]) == [0, 3]


@pytest.mark.parametrize("then", ["prune", "delete the rest"])
def test_what_was_spared_is_freed_once_nothing_needs_it(client, then):
    chat = Chat(client)
    chat.take(range(9))
    chat.saver.delete_for_runs(["1"])
    if then == "prune":
        chat.saver.prune([id_of(chat.thread)])
    else:
        chat.saver.delete_for_runs([*"23456"])
    assert not any(b"<1>" in bytes(data) for _, data in client.open(chat.session).blocks())
    assert chat.take([9]) == list(range(10))


def test_the_history_can_be_read_after_a_prune_between_two_channels_snapshots(client):
    chat = Chat(client)
    chat.take(range(8))
    before = chat.history()
    chat.saver.prune([id_of(chat.thread)])
    assert (after := chat.history()) and after == before[: len(after)]


def test_deleting_a_run_that_the_head_is_rebuilt_from_fences_nobody(client):
    chat = Chat(client, on_step=lambda turn: janitor.delete_for_runs(["0", "1"] * (turn == 2)))
    janitor = ShardkeepSaver(client, prefix=id_of(chat.thread))
    assert chat.take(range(4)) == list(range(4))


@pytest.mark.parametrize("durability", ["sync", "exit"])
@pytest.mark.parametrize("size", [1, 9000, 1_000_000], ids=["small", "apart", "many blocks"])
def test_a_deleted_run_keeps_only_what_rebuilds_a_delta_channel(client, size, durability):
    def note(state):
        return {"seldom": [turn := state["turn"]], "large": f"<{turn}>" * size}

    chat = Chat(client, durability)
    chat.graph = chain(State, note=note).compile(chat.saver)
    chat.take([0])
    config = chat.thread | {"metadata": {"run_id": "1", "user": "<1>"}}
    chat.graph.invoke({"turn": 1, "large": "<1>"}, config, durability=durability)
    chat.graph.invoke({"turn": 2}, chat.thread, durability="exit")  # Its one checkpoint has "<2>".
    chat.saver.delete_for_runs(["1"])

    assert not any(b"<1>" in bytes(data) for _, data in client.open(chat.session).blocks())
    parent = chat.saver.get_tuple(chat.thread).parent_config
    assert (spared := chat.saver.get_tuple(parent)) and "<1>" not in repr(spared)
    owner = client.resume(chat.session)
    chat.saver.delete_for_runs(["1"])
    owner.refresh()  # The repeat has found nothing to do, and has not taken the thread over.
    chat.graph.update_state(chat.thread, None, "__copy__")
    wrapped = chat.graph.builder.compile(Wrapper(ShardkeepSaver(client, prefix=id_of(chat.thread))))
    assert wrapped.get_state(chat.thread).values["seldom"] == [0, 1, 2]
    assert chat.take([3]) == [0, 1, 2, 3]
