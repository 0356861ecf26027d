"""Only the first question behind a breakpoint gets a bare answer, however often it is sent."""

import os
import signal
import subprocess
import sys

import pytest
import shardkeep
from graph_parts import asked, asking, chain, id_of, new_thread
from langgraph.types import Command
from rig import until
from shardkeep.langgraph import ShardkeepSaver


def build(client, case, work=lambda _: None):
    agent = chain(look=asking("look?"), work=work, pay=asking("pay?")).compile()
    builder = chain(first=lambda _: None, agent=agent)
    if case == "sibling":
        builder.add_node("note", lambda _: {"log": ["note"]}).add_edge("first", "note")
    return builder.compile(ShardkeepSaver(client), interrupt_before=["agent"])


@pytest.mark.parametrize("case", ["sibling", "control"])
def test_an_answer_that_is_repeated_after_a_workers_death(case):
    with shardkeep.LocalCluster(racks=9, memory="32MiB") as cluster:
        graph, thread = build(cluster.connect(), case), new_thread()
        graph.invoke({"log": []}, thread)
        command = [sys.executable, "-B", __file__, cluster.seeds, case, id_of(thread)]
        env = os.environ | {"PYTHONPATH": ":".join(sys.path)}
        assert subprocess.run(command, env=env, timeout=300).returncode == -signal.SIGKILL
        result = graph.invoke(Command(resume="yes"), thread)
        assert asked(result) == ["pay?"], result


def die(_):
    def is_stored():
        saved = list(graph.checkpointer.list({"configurable": {"thread_id": thread_id}}))
        writes = [write[1:] for it in saved for write in it.pending_writes]
        awaited = [("__resume__", "yes"), ("log", ["look?=yes"])]
        return all(it in writes for it in awaited + [("log", ["note"])] * (case == "sibling"))

    until(is_stored)
    os.kill(os.getpid(), signal.SIGKILL)


if __name__ == "__main__":
    seeds, case, thread_id = sys.argv[1:]
    graph = build(shardkeep.connect(seeds, tls="off"), case, die)
    graph.invoke(
        Command(resume="yes"), {"configurable": {"thread_id": thread_id}}, durability="sync"
    )
