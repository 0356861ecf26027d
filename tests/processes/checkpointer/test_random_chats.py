"""In random chats with errors, repeats, updates and streams that are left, no answer goes astray.

Each answer is a `reply` with the text of the question that its sender saw last.
 SEEDS=first:count chooses the
chats (default 0:30).
"""

import asyncio
import contextvars
import os
import random
from contextlib import aclosing, suppress

import pytest
import shardkeep
from graph_parts import chain, new_thread
from langgraph.types import Command
from shardkeep.langgraph import ShardkeepSaver, _answers, ask, reply

FIRST, COUNT = map(int, os.environ.get("SEEDS", "0:30").split(":"))


class Chat:
    def __init__(self, client, seed):
        self.rng, self.thread = random.Random(seed), new_thread()
        self.mishaps, self.taken, self.seen = 8, set(), None
        builder = self.form("q")
        self.workers = [builder.compile(ShardkeepSaver(client)) for _ in range(2)]

    def form(self, name):
        nodes = {"begin": lambda _: None}
        for step in (f"{name}{n}" for n in range(self.rng.randint(1, 2))):
            is_nested = len(name) < 3 and self.rng.random() < 0.3
            nodes[step] = self.form(step).compile() if is_nested else self.node(step)
        return chain(**nodes)

    def node(self, name):
        questions = [f"{name}.{n}" for n in range(self.rng.randint(1, 3))]

        async def asking(_):
            for question in questions:
                await self.have_a_mishap()
                self.taken.add((question, ask(question)))

        return asking

    async def have_a_mishap(self, *, may_fail=True):
        if self.mishaps and self.rng.random() < 0.2:
            self.mishaps -= 1
            if may_fail and self.rng.random() < 0.5:
                raise ConnectionError
            update = self.rng.choice(self.workers).aupdate_state(self.thread, {"log": []}, "begin")
            with suppress(shardkeep.Fenced, shardkeep.InDoubt):
                await asyncio.create_task(update, context=contextvars.Context())

    async def send(self, given):
        """Whether the graph has asked something."""
        worker, durability = map(self.rng.choice, (self.workers, ["sync", "async", "exit"]))
        how, asked = self.rng.choice(["invoke", "stream", "leave"]), ()
        if how == "invoke":
            result = await worker.ainvoke(given, self.thread, durability=durability)
            (self.seen,) = (asked := result.get("__interrupt__")) or [None]
            return bool(asked)
        async with aclosing(worker.astream(given, self.thread, durability=durability)) as stream:
            async for chunk in stream:
                if "__interrupt__" in chunk:
                    (self.seen,) = asked = chunk["__interrupt__"]
                    await self.have_a_mishap(may_fail=False)
                    if how == "leave":
                        break
        return bool(asked)

    async def run(self):
        await self.workers[0].aupdate_state(self.thread, {"log": []}, "begin")
        for _ in range(300):
            named = self.seen and reply(self.seen, self.seen.value)
            answer = named and self.rng.choice([named, named[self.seen.id]])
            try:
                if not await self.send(answer and Command(resume=answer)):
                    return
            except ConnectionError:
                pass
            except shardkeep.Fenced:
                self.seen = self.rng.choice([self.seen, None])
        raise AssertionError("the chat does not end")


@pytest.mark.parametrize("seed", range(FIRST, FIRST + COUNT))
def test_each_answer_of_a_random_chat_reaches_its_own_question(seed, monkeypatch):
    monkeypatch.setattr(_answers, "_LONGEST_WAIT_S", 0.05)
    with shardkeep.LocalCluster(racks=9, memory="32MiB") as cluster:
        asyncio.run((chat := Chat(cluster.connect(timeout=60), seed)).run())
    assert chat.taken and [it for it in chat.taken if it[0] != it[1]] == []
