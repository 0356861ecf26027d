"""A bare answer reaches the waiting question when values are encrypted too."""

import os

import pytest
import shardkeep
from graph_parts import asked, asking, chain, new_thread, routed
from langgraph.checkpoint.memory import InMemorySaver
from langgraph.checkpoint.serde.encrypted import EncryptedSerializer
from langgraph.types import Command, RetryPolicy, Send
from shardkeep.langgraph import ShardkeepSaver


@pytest.fixture
def cluster():
    with shardkeep.LocalCluster(racks=9, memory="32MiB") as cluster:
        yield cluster


class Cipher:
    """Like the AES of `from_pycryptodome_aes`, it has a new nonce for each value."""

    def encrypt(self, plaintext):
        return "nonce", os.urandom(16) + plaintext

    def decrypt(self, ciphername, ciphertext):
        return ciphertext[16:]


@pytest.fixture(params=["encrypted", "control-plain", "control-in-memory"])
def saver(request, cluster):
    serde = None if "plain" in request.param else EncryptedSerializer(Cipher())
    if "memory" in request.param:
        return InMemorySaver(serde=serde)
    return ShardkeepSaver(cluster.connect(), serde=serde)


def test_a_send_is_answered_after_an_update(saver):
    builder = routed(lambda _: [Send("tool", "pay?")], tool=lambda call: asking(call)(None))
    graph, thread = builder.compile(saver), new_thread()
    assert asked(graph.invoke({"log": []}, thread)) == ["pay?"]
    graph.update_state(thread, {"log": ["note"]})
    assert graph.invoke(Command(resume="yes"), thread)["log"] == ["note", "pay?=yes"]


def test_a_retried_subgraph_is_answered(saver):
    failures = [ConnectionError()]

    def model(_):
        if failures:
            raise failures.pop()

    agent = chain(model=model, pay=asking("pay?")).compile()
    builder = chain(first=lambda _: None).add_edge("first", "agent")
    builder.add_node("agent", agent, retry_policy=RetryPolicy(initial_interval=0, jitter=False))
    graph, thread = builder.compile(saver), new_thread()
    assert asked(graph.invoke({"log": []}, thread)) == ["pay?"]
    assert graph.invoke(Command(resume="yes"), thread)["log"] == ["pay?=yes"]
