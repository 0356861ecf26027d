"""Makes random graphs. A wide one has every kind of channel, and nodes that fail between questions."""

import copy
import operator
import random
from typing import Annotated, TypedDict

from langchain_core.messages import AIMessage
from langgraph.channels import AnyValue, EphemeralValue, Topic, UntrackedValue
from langgraph.channels.delta import DeltaChannel
from langgraph.func import entrypoint, task
from langgraph.graph import END, START, StateGraph, add_messages
from langgraph.types import Command, Send, interrupt


class State(TypedDict):
    log: Annotated[list, operator.add]
    in_place: Annotated[list, operator.iadd]
    delta: Annotated[
        list, DeltaChannel(lambda log, writes: sum(writes, log or []), snapshot_frequency=4)
    ]
    messages: Annotated[list, add_messages]
    large: Annotated[str, lambda old, new: new]


def extend(log, writes):
    for write in writes:
        log.extend(write)
    return log


def file_in_place(folders, word):
    folders.setdefault(word[:2], []).append(word)
    return folders


class Wide(State):
    topic: Annotated[list, Topic(str, accumulate=True)]
    of_one_step: Annotated[list, Topic(str)]
    delta_in_place: Annotated[list, DeltaChannel(extend, snapshot_frequency=3)]
    folders: Annotated[dict, file_in_place]
    any_value: Annotated[list, AnyValue]
    ephemeral: Annotated[str, EphemeralValue(str, guard=False)]
    untracked: Annotated[str, UntrackedValue(str, guard=False)]
    changed_by_nodes: list


def update(rng, word, is_wide):
    values = {
        "in_place": [word],
        "delta": [word],
        "large": word.ljust(20_000),
        "messages": [AIMessage(word, id=str(rng.randrange(4)))],
    }
    if is_wide:
        values |= {key: [word] for key in ("topic", "of_one_step", "delta_in_place", "any_value")}
        values |= dict.fromkeys(("folders", "ephemeral", "untracked"), word)
    return {"log": [word]} | {key: value for key, value in values.items() if rng.random() < 0.4}


class Past:
    """What the nodes of a story have done, whichever worker ran them."""

    def __init__(self):
        self.answers, self._failures = set(), set()

    def ask(self, question):
        self.answers.add((question, answer := interrupt(question)))
        return answer

    def fail_once(self, word):
        if word not in self._failures:
            self._failures.add(word)
            raise ZeroDivisionError


def random_graph(rng, past, saver, is_wide, depth=0, alone=True):
    """A chain of stages. Only a node that runs `alone` may fail, since that cancels its
    neighbours."""
    builder = StateGraph(Wide if is_wide else State)

    def node(alone, then=None):
        name, kind, seed = f"n{depth}{len(builder.nodes)}", rng.random(), rng.random()
        inner = None
        if (
            kind < 0.25 and depth < 2
        ):  # LangGraph lets a subgraph remember only if its calls take turns.
            inner = random_graph(
                rng, past, rng.choice([None, alone or None]), is_wide, depth + 1, alone
            )

        def run(state):
            word = f"{name}.{len(state['log'])}.{len(state['in_place'])}.{len(state['delta'])}"
            if inner:
                word += str(
                    [
                        len(value)
                        for value in inner.invoke({"log": [name]}, {"recursion_limit": 40}).values()
                    ]
                )
            for question in range((kind > 0.75) + (kind > (0.82 if is_wide else 0.92))):
                if is_wide and alone and (question or kind > 0.95):
                    past.fail_once(word)
                word += past.ask(f"{word} asks {question}")
            if alone and 0.65 < kind < 0.78:
                past.fail_once(word)
            values = update(random.Random(f"{seed}{word}"), word, is_wide)
            if is_wide and alone:
                values["changed_by_nodes"] = extend(state.get("changed_by_nodes", []), [[word]])
            return Command(update=values, goto=then) if then else values

        builder.add_node(
            name, run, metadata={"alone": alone}, defer=not alone and rng.random() < 0.1
        )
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


def is_crowded(graph, state):
    """Whether an update has made a node that should run alone due beside another."""
    nodes = [graph.nodes[it.name] for it in state.tasks if it.name in graph.nodes]
    return len(nodes) > 1 and any((it.metadata or {}).get("alone") for it in nodes)


def random_function(rng, past, saver, is_wide):
    rounds = [(rng.randint(1, 3), rng.random()) for _ in range(rng.randint(1, 4))]
    inner = random_graph(rng, past, rng.choice([None, True]), is_wide, depth=1)

    @task
    def work(word):
        return word.ljust(20_000 * (len(word) % 2))

    @entrypoint(checkpointer=saver)
    def main(given, previous=None):
        log = (previous or []) + given["log"]
        for width, kind in rounds:
            log += [done.result() for done in [work(f"{len(log)}" + "." * n) for n in range(width)]]
            log += (
                [past.ask(f"after {len(log)}")]
                if kind < 0.5
                else inner.invoke({"log": []}, {"recursion_limit": 40})["log"]
                if kind < 0.7
                else []
            )
        return entrypoint.final(value={"log": log}, save=log[-3:])

    return main
