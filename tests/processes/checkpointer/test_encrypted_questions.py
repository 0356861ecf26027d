"""A bare answer reaches the waiting question when values are encrypted too."""

import os

import pytest
from graph_parts import asked, asking, chain, new_thread, routed
from langgraph.checkpoint.serde.encrypted import EncryptedSerializer
from langgraph.types import Command, RetryPolicy, Send


class Cipher:
    """Like the AES of `from_pycryptodome_aes`, it has a new nonce for each value."""

    def encrypt(self, plaintext):
        return "nonce", os.urandom(16) + plaintext

    def decrypt(self, ciphername, ciphertext):
        return ciphertext[16:]


@pytest.fixture
def saver(new_saver):
    return new_saver(serde=EncryptedSerializer(Cipher()))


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
