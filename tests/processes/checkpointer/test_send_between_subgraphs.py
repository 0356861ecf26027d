"""A bare answer must not go to a question that nobody saw."""

import pytest
import shardkeep
from graph_parts import asked, asked_instead, asking, chain, new_thread, routed
from langgraph.types import Send
from shardkeep.langgraph import ShardkeepSaver


@pytest.fixture
def cluster():
    with shardkeep.LocalCluster(racks=9, memory="32MiB") as cluster:
        yield cluster


@pytest.mark.parametrize("case", ["nested", "control-plain-tool", "control-top-graph"])
def test_an_answer_does_not_go_to_another_send_to_a_subgraph(cluster, case):
    def approve(state):
        return asking(state["log"][0])(None)

    tool = approve if "plain" in case else chain(approve=approve).compile()
    builder = routed(lambda it: [Send("tool", {"log": it["log"][-1:]})], tool=tool)
    if "top" not in case:
        builder = chain(first=lambda _: None, agent=builder.compile())
    graph, thread = builder.compile(ShardkeepSaver(cluster.connect())), new_thread()
    assert asked(graph.invoke({"log": ["look?"]}, thread)) == ["look?"]
    graph.update_state(thread, {"log": ["pay?"]})
    assert asked_instead(graph, "yes", thread) == ["pay?"]
