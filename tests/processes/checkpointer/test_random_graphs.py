"""Random graphs and random uses of them give the same answers with our saver as with LangGraph's.

SEEDS=first:count chooses the graphs (default 0:30).
"""

import asyncio
import copy
import operator
import os
import random
import re
import time
import uuid
from collections import Counter
from types import SimpleNamespace
from typing import Annotated, TypedDict

import pytest
import shardkeep
from langchain_core.messages import AIMessage, BaseMessage
from langgraph.channels.delta import DeltaChannel
from langgraph.checkpoint.base import BaseCheckpointSaver
from langgraph.checkpoint.memory import InMemorySaver
from langgraph.func import entrypoint, task
from langgraph.graph import END, START, StateGraph, add_messages
from langgraph.pregel import _executor
from langgraph.types import Command, Interrupt, Send, StateSnapshot, interrupt
from shardkeep.langgraph import ShardkeepSaver

FIRST, COUNT = map(int, os.environ.get("SEEDS", "0:30").split(":"))
ADDRESS = ("thread_id", "checkpoint_ns", "checkpoint_id")


class State(TypedDict):
    log: Annotated[list, operator.add]
    in_place: Annotated[list, operator.iadd]
    delta: Annotated[
        list, DeltaChannel(lambda log, writes: sum(writes, log or []), snapshot_frequency=4)
    ]
    messages: Annotated[list, add_messages]
    large: Annotated[str, lambda old, new: new]


def update(rng, word):
    values = {
        "in_place": [word],
        "delta": [word],
        "large": word.ljust(20_000),
        "messages": [AIMessage(word, id=str(rng.randrange(4)))],
    }
    return {"log": [word]} | {key: value for key, value in values.items() if rng.random() < 0.4}


def random_graph(rng, failures, saver, depth=0, alone=True):
    """A chain of stages. Only a node that runs `alone` may fail, since that cancels its
    neighbours."""
    builder = StateGraph(State)

    def node(alone, then=None):
        name, kind, seed = f"n{depth}{len(builder.nodes)}", rng.random(), rng.random()
        inner = None
        if (
            kind < 0.25 and depth < 2
        ):  # LangGraph lets a subgraph remember only if its calls take turns.
            inner = random_graph(rng, failures, rng.choice([None, alone or None]), depth + 1, alone)

        def run(state):
            word = f"{name}.{len(state['log'])}.{len(state['in_place'])}.{len(state['delta'])}"
            if inner:
                word += str(
                    [
                        len(value)
                        for value in inner.invoke({"log": [name]}, {"recursion_limit": 40}).values()
                    ]
                )
            for question in range((kind > 0.75) + (kind > 0.92)):
                word += interrupt(f"{word} asks {question}")
            if alone and 0.65 < kind < 0.78 and word not in failures:
                failures.add(word)
                raise ZeroDivisionError
            values = update(random.Random(f"{seed}{word}"), word)
            return Command(update=values, goto=then) if then else values

        builder.add_node(name, run, defer=not alone and rng.random() < 0.1)
        return name

    last = START
    for _ in range(rng.randint(1, 3 - depth)):
        shape, end = rng.choice(["step", "fork", "fork", "send", "loop", "goto"]), node(alone)
        if shape == "fork":
            branches = [
                [node(False) for _ in range(rng.randint(1, 3))]
                for _ in range(rng.randint(2, 3 - depth // 2))
            ]
            for branch in branches:
                for edge in zip([last, *branch], branch):
                    builder.add_edge(*edge)
            builder.add_edge([branch[-1] for branch in branches], end)
        elif shape == "send":
            each = node(False)
            builder.add_conditional_edges(
                last,
                lambda s, each=each: [
                    Send(each, copy.deepcopy(s) | {"log": [0] * n}) for n in (1, 2)
                ],
            )
            builder.add_edge(each, end)
        elif shape == "loop":
            builder.add_edge(last, body := node(alone))
            builder.add_conditional_edges(
                body, lambda s, ways=(end, body, body): ways[len(s["log"]) % 3]
            )
        else:
            builder.add_edge(last, node(alone, then=end) if shape == "goto" else end)
        last = end
    before, after = ([name for name in builder.nodes if rng.random() < 0.08] for _ in range(2))
    return builder.add_edge(last, END).compile(
        checkpointer=saver, interrupt_before=before, interrupt_after=after
    )


def random_function(rng, failures, saver):
    rounds = [(rng.randint(1, 3), rng.random()) for _ in range(rng.randint(1, 4))]
    inner = random_graph(rng, failures, rng.choice([None, True]), depth=1)

    @task
    def work(word):
        return word.ljust(20_000 * (len(word) % 2))

    @entrypoint(checkpointer=saver)
    def main(given, previous=None):
        log = (previous or []) + given["log"]
        for width, kind in rounds:
            log += [done.result() for done in [work(f"{len(log)}" + "." * n) for n in range(width)]]
            log += (
                [interrupt(f"after {len(log)}")]
                if kind < 0.5
                else inner.invoke({"log": []}, {"recursion_limit": 40})["log"]
                if kind < 0.7
                else []
            )
        return entrypoint.final(value={"log": log}, save=log[-3:])

    return main


def plain(value):
    """Without ids and times, and with the order of whatever ran side by side made definite."""
    if isinstance(value, StateSnapshot):
        tasks = [
            (
                t.name,
                t.result,
                sorted(plain(t.interrupts)),
                bool(t.error),
                isinstance(t.state, StateSnapshot) and t.state,
            )
            for t in value.tasks
        ]
        return plain(
            [
                value.values,
                value.next,
                tasks,
                value.metadata and value.metadata | {"parents": 0},
                bool(value.parent_config),
            ]
        )
    if isinstance(value, dict):
        return {
            k: sorted(plain(v)) if k == "__interrupt__" else plain(v)
            for k, v in sorted(value.items())
        }
    if isinstance(value, list | tuple):
        return [plain(item) for item in value]
    if isinstance(value, BaseMessage | Interrupt):
        return value.value if isinstance(value, Interrupt) else f"{value.id}: {value.content}"
    return re.sub(" {9,}", "...", value) if isinstance(value, str) else value


def story(seed, savers):
    """Yields what a user does and sees. Each call goes to one of the workers."""
    rng, failures, thread = (
        random.Random(seed),
        set(),
        {"configurable": {"thread_id": uuid.uuid4().hex}},
    )
    make = random_function if seed % 5 == 4 else random_graph
    workers = [make(random.Random(seed), failures, saver) for saver in savers]

    def call(method, *arguments, **options):
        async def asynchronously():
            result = getattr(worker, "a" + method)(*arguments, **options)
            return [item async for item in result] if "history" in method else await result

        worker = rng.choice(workers)
        result = (
            asyncio.run(asynchronously())
            if rng.random() < 0.3
            else getattr(worker, method)(*arguments, **options)
        )
        return list(result) if "history" in method else result

    state, history = call("get_state", thread), []
    for turn in range(15):
        prunes = turn >= 12  # Pruning keeps what is critical, and that must be enough to go on.
        if prunes and isinstance(savers[0], ShardkeepSaver):
            savers[turn % 2].prune([thread["configurable"]["thread_id"]])
        named = [("head", state), ("past", rng.choice(history or [state]))]
        named += [("subgraph", t.state) for t in state.tasks if t.state and t.state.metadata]
        where, at = rng.choice([("thread", state)] * 4 + named * (not prunes))
        config = (thread if where == "thread" else at.config) | {
            "metadata": {"turn": turn},
            "recursion_limit": rng.choice([3, 40, 40, 40]),
        }
        what = rng.choice(
            ["input"]
            + ["go on"] * 6 * bool(at.tasks)
            + ["command", "update", "copy"] * (turn > 0 and make is random_graph)
        )
        values, durability = (
            update(rng, f"user{turn}"),
            rng.choice(["sync", "async", "async", "exit"]),
        )
        answers = {asked.id: f"={turn}" for asked in at.interrupts}
        try:
            if what in ("update", "copy"):
                as_node = (
                    rng.choice([*at.next, END] if at.next else ["n00"])
                    if what == "update"
                    else "__copy__"
                )
                result = bool(
                    call(
                        "update_state",
                        config,
                        None if as_node in (END, "__copy__") else values,
                        as_node,
                    )
                )
            else:
                go_on = Command(resume=answers) if answers else None
                given = {
                    "input": values,
                    "go on": go_on,
                    "command": Command(update=values, resume=answers or None),
                }[what]
                result = call("invoke", given, config, durability=durability)
        except Exception as error:
            result = repr(error) if isinstance(error, shardkeep.Error) else type(error).__name__
        yield f"turn {turn}: {what} at {where}, {durability}", plain(result)
        yield "state", plain(state := call("get_state", thread, subgraphs=True))
        if turn not in (1, 5, 11):
            continue
        history = call("get_state_history", thread)
        ids = [None, *(past.config["configurable"]["checkpoint_id"] for past in history)]
        yield (
            "parents",
            [
                ids.index((past.parent_config or thread)["configurable"].get("checkpoint_id"))
                for past in history
            ],
        )
        for age, past in enumerate(history):
            yield f"history[{age}]", plain(past)
        options = {
            "filter": rng.choice([None, {"source": "loop"}, {"turn": turn // 2}]),
            "limit": rng.choice([None, 1, 3]),
            "before": rng.choice([None, *(past.config for past in history)]),
        }
        yield "selection", plain(call("get_state_history", thread, **options))
    savers[0].delete_thread(thread["configurable"]["thread_id"])


class Reference(InMemorySaver):
    """Where LangGraph's savers disagree, this follows SqliteSaver: a checkpoint has only the values
    that it was stored with, and its config has only its address.

    All of them let a later write change an older checkpoint. Here one is rebuilt only from the
    writes that its parent had when it was stored, or for a copy, when its original was.
    """

    def __init__(self, delay=0):
        super().__init__()
        self.delay, self.channels, self.built_on, self.originals = delay, {}, {}, {}

    def put(self, config, checkpoint, *more):
        time.sleep(random.uniform(0, self.delay))
        self.channels[checkpoint["id"]] = list(checkpoint["channel_values"])
        parent = tuple(map(config["configurable"].get, ADDRESS))
        writes = Counter(write[:2] for write in self.writes.get(parent, {}).copy().values())
        state = parent, frozenset(checkpoint["channel_versions"].items())  # A copy has the same.
        self.built_on[checkpoint["id"]] = self.originals.setdefault(state, writes)
        return super().put(config, checkpoint, *more)

    def get_delta_channel_history(self, **options):
        left = Counter()

        def get_tuple(config):
            nonlocal left
            if not (found := self.get_tuple(config)):
                return None
            writes = []
            for write in found.pending_writes:
                left[write[:2]] -= 1
                writes += [write] * (left[write[:2]] >= 0)
            left = self.built_on[found.checkpoint["id"]].copy()
            return found._replace(pending_writes=writes)

        walker = SimpleNamespace(get_tuple=get_tuple)
        return BaseCheckpointSaver.get_delta_channel_history(walker, **options)

    def get_tuple(self, config):
        return next(
            self.list({"configurable": {"checkpoint_ns": ""} | config["configurable"]}, limit=1),
            None,
        )

    def list(self, *arguments, **options):
        for found in super().list(*arguments, **options):
            values = found.checkpoint["channel_values"]
            found.checkpoint["channel_values"] = {
                key: values[key] for key in self.channels[found.checkpoint["id"]] if key in values
            }
            yield found


@pytest.fixture(autouse=True)
def without_langgraphs_own_race(monkeypatch):
    """LangGraph may change a value while any saver is storing it. That is ruled out for the values
    that a saver is asked to store, which are those of `new_versions`."""
    for executor in (_executor.BackgroundExecutor, _executor.AsyncBackgroundExecutor):

        def submit(self, function, *arguments, submit=executor.submit, **options):
            if "put_checkpoint" in getattr(function, "__name__", ""):
                values, new_versions = arguments[3]["channel_values"], arguments[5]
                values.update(
                    {key: copy.deepcopy(values[key]) for key in new_versions if key in values}
                )
            return submit(self, function, *arguments, **options)

        monkeypatch.setattr(executor, "submit", submit)


@pytest.fixture(scope="module", params=["shardkeep", "control"])
def savers(request):
    """The control is the reference, made slow and uneven."""
    if request.param == "control":
        yield [Reference(delay=0.006)] * 2
        return
    with shardkeep.LocalCluster(racks=14, memory="128MiB") as cluster:
        yield [ShardkeepSaver(cluster.connect()) for _ in range(2)]


@pytest.mark.parametrize("seed", range(FIRST, FIRST + COUNT))
def test_a_random_graph_behaves_as_with_langgraphs_own_saver(savers, seed):
    done = []
    for (what, expected), (_, found) in zip(
        story(seed, [Reference()] * 2), story(seed, savers), strict=True
    ):
        done += [what] * what.startswith("turn")
        assert found == expected, "\n".join(
            [*done, f"{what} is", str(found), "and not", str(expected)]
        )
