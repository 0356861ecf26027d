"""Random uses of random graphs."""

import asyncio
import random
import re
import uuid

import shardkeep
from langchain_core.messages import BaseMessage
from langgraph.graph import END
from langgraph.types import Command, Interrupt, StateSnapshot
from random_graphs import Past, is_crowded, random_function, random_graph, update
from shardkeep.langgraph import ShardkeepSaver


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


def story(seed, savers, is_wide, *, deletes=False):
    """Yields what a user does and sees. Each call goes to one of the workers.

    A wide story also streams, repeats an answer after an error, and leaves out the id of a lone
    question. LangGraph would hand such an answer out again, so only another like it may follow on
    the same checkpoint. A function would even get it together with new input.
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

    state, history = call("get_state", thread), []
    is_ours, failed, with_bare_answers = isinstance(savers[0], ShardkeepSaver), None, set()
    runs = [f"{seed}.{turn}" for turn in range(20 if is_wide else 15)]
    for turn, run in enumerate(runs):
        prunes = turn >= 12  # Pruning keeps what is critical, and that must be enough to go on.
        if deletes and 12 <= turn < 17:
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
        resume, failed = answers or None, None
        head = state.config["configurable"].get("checkpoint_id")
        is_lone = len(answers) == 1 and where == "thread" and what in ("go on", "command")
        is_lone &= make is random_graph
        if is_wide and is_lone and (rng.random() < 0.7 or head in with_bare_answers):
            (resume,) = answers.values()
            with_bare_answers.add(head)
        elif head in with_bare_answers and what in ("go on", "command") and where != "past":
            what = "input"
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
                result = call(method, given, config, durability=durability)
                if method == "stream":
                    result = sorted(q.value for it in result for q in it.get("__interrupt__", ()))
        except Exception as error:
            if is_wide and (what, where, type(error)) == ("go on", "thread", ZeroDivisionError):
                failed = answers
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
