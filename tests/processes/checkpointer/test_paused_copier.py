"""A worker that stalls in `copy_thread` must spare the thread that others have made since.

An append that is under way when its session is deleted ends as InDoubt, and not as Fenced.
"""

import operator
import signal
import subprocess
import sys
import time
from typing import Annotated, TypedDict

import pytest
import shardkeep
from langgraph.graph import START, StateGraph
from rig import Site, until
from shardkeep.langgraph import ShardkeepSaver

COPIER = """
import sys, shardkeep, shardkeep.langgraph
try:
    shardkeep.langgraph.ShardkeepSaver(shardkeep.connect(sys.argv[1])).copy_thread("source", sys.argv[2])
except shardkeep.Error as error:
    print(repr(error))
"""
TRIES = 6  # The pause has to fall late in an append. It did in 10 of 30 tries.


class State(TypedDict):
    log: Annotated[list, operator.add]


def thread(name):
    return {"configurable": {"thread_id": name}}


@pytest.mark.parametrize("fate", [signal.SIGCONT, signal.SIGKILL], ids=["wakes up", "control dies"])
def test_a_copier_that_was_taken_for_dead_deletes_nobodys_turns(fate):
    with Site(racks=9) as site:
        client = site.connect(30)
        saver = ShardkeepSaver(client)
        graph = StateGraph(State).add_node("a", lambda _: {}).add_edge(START, "a").compile(saver)
        for turn in range(60):
            graph.invoke({"log": [turn]}, thread("source"))

        last_words = []
        for target in (f"copy-{n}" for n in range(TRIES)):
            copier = subprocess.Popen([sys.executable, "-c", COPIER, site.seeds, target])
            name = f"langgraph/{target}"
            until(lambda: client.sessions(name) and len(client.open(name)) > 0)
            copier.send_signal(signal.SIGSTOP)
            time.sleep(1)

            with pytest.raises(shardkeep.Unavailable, match="delete the thread if the worker"):
                graph.get_state(thread(target))
            saver.delete_thread(target)
            saver.copy_thread("source", target)
            graph.invoke({"log": ["confirmed"]}, thread(target), durability="sync")
            assert graph.get_state(thread(target)).values["log"][-1] == "confirmed"

            copier.send_signal(fate)
            copier.wait()
            last_words.append(graph.get_state(thread(target)).values.get("log", ["GONE"])[-1])
        assert last_words == ["confirmed"] * TRIES


@pytest.mark.takes(50)
@pytest.mark.parametrize("returns", [True, False], ids=["returns", "control dies"])
def test_a_copier_that_was_cut_off_for_35_seconds_deletes_nobodys_turns(returns):
    """This needs no luck: the append times out, and the deletion waits for the network."""

    def nft(rules):  # In the test's own network namespace.
        subprocess.run(["nft", rules], check=True)

    with Site(racks=9) as site:
        client = site.connect(30)
        saver = ShardkeepSaver(client)
        graph = StateGraph(State).add_node("a", lambda _: {}).add_edge(START, "a").compile(saver)
        for turn in range(60):
            graph.invoke({"log": [turn]}, thread("source"))
        nft("add table inet t; add chain inet t out { type filter hook output priority 0; }")

        copier = subprocess.Popen([sys.executable, "-c", COPIER, site.seeds, "copy"], group=4242)
        until(lambda: client.sessions("langgraph/copy") and len(client.open("langgraph/copy")) > 0)
        nft("add rule inet t out meta skgid 4242 drop")
        cut_at = time.time()
        saver.delete_thread("copy")
        saver.copy_thread("source", "copy")
        graph.invoke({"log": ["confirmed"]}, thread("copy"), durability="sync")
        time.sleep(cut_at + 35 - time.time())

        if not returns:
            copier.kill()
        nft("delete table inet t")
        copier.wait()
        assert graph.get_state(thread("copy")).values.get("log", ["GONE"])[-1] == "confirmed"
