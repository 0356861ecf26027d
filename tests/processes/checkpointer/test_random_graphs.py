"""Random graphs and random uses of them give the same answers with our saver as with LangGraph's.

SEEDS=first:count chooses the graphs (default 0:30).
"""

import asyncio
import os
import random
import re
import uuid
from collections import defaultdict
from contextlib import nullcontext

import pytest
import shardkeep
from langchain_core.messages import BaseMessage
from langgraph.graph import END
from langgraph.types import Command, Interrupt, StateSnapshot
from random_graphs import Past, is_crowded, random_function, random_graph, update
from reference_saver import Reference, without_langgraphs_own_faults
from shardkeep.langgraph import ShardkeepSaver

FIRST, COUNT = map(int, os.environ.get("SEEDS", "0:30").split(":"))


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


def story(seed, savers, is_wide):
    """Yields what a user does and sees. Each call goes to one of the workers.

    A wide story also streams, deletes runs, repeats an answer after an error, and leaves out the id
    of a lone question, unless that has taken another answer. The reference always gets the id, which
    says what the answer was meant for.
    """
    rng, nodes, thread = (
        random.Random(seed),
        Past(),
        {"configurable": {"thread_id": uuid.uuid4().hex}},
    )
    make = random_function if seed % 5 == 4 else random_graph
    workers = [make(random.Random(seed), nodes, saver, is_wide) for saver in savers]

    def call(method, *arguments, **options):
        async def asynchronously():
            result = getattr(worker, "a" + method)(*arguments, **options)
            return [item async for item in result] if is_listing else await result

        worker, is_listing = rng.choice(workers), method in ("get_state_history", "stream")
        result = (
            asyncio.run(asynchronously())
            if rng.random() < 0.3
            else getattr(worker, method)(*arguments, **options)
        )
        return list(result) if is_listing else result

    def taken_by(id_):
        return {answer for _, answer in sent[id_] & nodes.answers}

    def answer(method, given, *arguments, **options):
        """Our saver refuses some ids of questions that no longer wait. The reference ignores them."""
        draws = rng.getstate()
        try:
            return call(method, given, *arguments, **options)
        except shardkeep.Invalid as error:
            named, is_old, _ = str(error).partition("have been answered")
            if not is_old or not all(map(taken_by, re.findall("[0-9a-f]{32}", named))):
                raise
        rng.setstate(draws)
        resume = {id_: it for id_, it in given.resume.items() if id_ not in named} | {"0" * 32: ""}
        return answer(method, Command(update=given.update, resume=resume), *arguments, **options)

    state, history, sent = call("get_state", thread), [], defaultdict(set)
    is_ours, failed, edited = isinstance(savers[0], ShardkeepSaver), None, set()
    runs = [f"{seed}.{turn}" for turn in range(20 if is_wide else 15)]
    for turn, run in enumerate(runs):
        prunes = turn >= 12  # Pruning keeps what is critical, and that must be enough to go on.
        if is_wide and 12 <= turn < 17:
            savers[turn % 2].delete_for_runs(rng.sample(runs[:turn], 2))
            yield "after a deletion", plain(state := call("get_state", thread, subgraphs=True))
            yield (
                "runs",
                [past.metadata.get("run_id") for past in call("get_state_history", thread)],
            )
            failed = None
        elif prunes and is_ours:
            savers[turn % 2].prune([thread["configurable"]["thread_id"]])
        named = [("head", state), ("past", rng.choice(history or [state]))]
        named += [("subgraph", t.state) for t in state.tasks if t.state and t.state.metadata]
        where, at = rng.choice([("thread", state)] * 4 + named * (not prunes))
        config = (thread if where == "thread" else at.config) | {
            "metadata": {"turn": turn} | ({"run_id": run} if is_wide else {}),
            "recursion_limit": rng.choice([3, 40, 40, 40]),
        }
        what = rng.choice(
            ["input"]
            + ["go on"] * 6 * bool(at.tasks)
            + ["command", "update", "copy"] * (turn > 0 and make is random_graph)
        )
        if is_wide and (what, where) == ("update", "subgraph"):
            what = "copy"
        if is_wide and any(is_crowded(workers[0], it) for it in (at, state)):
            what = "input"  # To go on would be a race.
        values, durability = (
            update(rng, f"user{turn}", is_wide),
            rng.choice(["sync", "async", "async", "exit"]),
        )
        answers = {asked.id: f"={turn}" for asked in at.interrupts}
        if is_wide and where == "past":
            answers = {}  # The reference keeps a task's first result, even if it now has another.
        if failed and where == "thread":
            what, answers = "go on", failed
        for asked in at.interrupts:
            sent[asked.id].add((asked.value, answers.get(asked.id)))
        resume, failed = answers or None, None
        head = state.config["configurable"].get("checkpoint_id")
        is_lone = len(answers) == 1 and where == "thread" and not prunes and head not in edited
        is_open = all(taken_by(id_) <= {it} for id_, it in answers.items())
        if is_wide and is_lone and rng.random() < 0.7 and is_ours and is_open:
            (resume,) = answers.values()
        if what in ("update", "copy", "command") or where == "subgraph":
            edited.add(head)  # An id and a bare answer differ after these.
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
                go_on = Command(resume=resume) if answers else None
                given = {
                    "input": values,
                    "go on": go_on,
                    "command": Command(update=values, resume=resume),
                }[what]
                method = rng.choice(["invoke", "stream"]) if is_wide else "invoke"
                result = answer(method, given, config, durability=durability)
                if method == "stream":
                    result = sorted(q.value for it in result for q in it.get("__interrupt__", ()))
        except Exception as error:
            if is_wide and (what, where, type(error)) == ("go on", "thread", ZeroDivisionError):
                failed = answers
            result = repr(error) if isinstance(error, shardkeep.Error) else type(error).__name__
        if not result or (isinstance(result, dict) and not result.get("__interrupt__")):
            edited.add(
                head
            )  # Also at a subgraph's breakpoint, where the state has an old question.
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


@pytest.fixture(scope="module", params=["shardkeep", "control"])
def savers(request):
    """The control is the reference, made slow and uneven."""
    if request.param == "control":
        yield [Reference(delay=0.006)] * 2
        return
    with shardkeep.LocalCluster(racks=14, memory="128MiB") as cluster:
        yield [ShardkeepSaver(cluster.connect()) for _ in range(2)]


@pytest.mark.parametrize("seed", range(FIRST, FIRST + COUNT))
@pytest.mark.parametrize("is_wide", [False, True], ids=["narrow", "wide"])
def test_a_random_graph_behaves_as_with_langgraphs_own_saver(savers, is_wide, seed):
    with without_langgraphs_own_faults():
        reference = list(story(seed, [Reference()] * 2, is_wide))
    with without_langgraphs_own_faults() if isinstance(savers[0], Reference) else nullcontext():
        tested = list(story(seed, savers, is_wide))
    done = []
    for (what, expected), (_, found) in zip(reference, tested, strict=True):
        done += [what] * what.startswith("turn")
        assert found == expected, "\n".join(
            [*done, f"{what} is", str(found), "and not", str(expected)]
        )
