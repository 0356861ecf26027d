"""A breakpoint's answer must not go to a second question."""

import pytest
import shardkeep
from graph_parts import asked, asking, chain, new_thread
from langgraph.types import Command
from shardkeep.langgraph import ShardkeepSaver


@pytest.mark.parametrize("case", ["breakpoint", "control"])
def test_an_answer_goes_to_the_waiting_question_and_not_behind_a_siblings_breakpoint(case):
    with shardkeep.LocalCluster(racks=9, memory="32MiB") as cluster:
        agent = chain(pay=asking("pay?")).compile(interrupt_before=["pay"])
        builder = chain(first=lambda _: None, agent=agent)
        builder.add_node("look", asking("look?")).add_edge("first", "look")
        graph = builder.compile(ShardkeepSaver(cluster.connect()))
        thread = new_thread() | {"max_concurrency": 1}
        (question,) = graph.invoke({"log": []}, thread)["__interrupt__"]
        assert question.value == "look?"
        answer = {question.id: "yes"} if case == "control" else "yes"
        result = graph.invoke(Command(resume=answer), thread)
        assert asked(result) == ["pay?"], result
