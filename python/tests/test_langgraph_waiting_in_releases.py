"""Threads that an earlier release left at a question go on, wherever that question was asked.

langgraph_waiting_in_releases.json.gz has their blocks. To add a release, run this file with its
package on PYTHONPATH, and its name as the argument.
"""

import asyncio
import base64
import gzip
import json
import operator
import sys
from pathlib import Path
from typing import Annotated, Any, TypedDict

import pytest
import shardkeep
from langchain_core.messages import AIMessage
from langchain_core.tools import tool
from langgraph.func import task
from langgraph.graph import START, StateGraph
from langgraph.prebuilt import ToolNode
from langgraph.types import Command, interrupt
from shardkeep.langgraph import ShardkeepSaver

FILE = Path(__file__).with_name("langgraph_waiting_in_releases.json.gz")
THREAD = {"configurable": {"thread_id": "t"}}
done: list[str] = []


class State(TypedDict):
    log: Annotated[list, operator.add]
    messages: Annotated[list, operator.add]


def graph_of(*nodes: Any) -> Any:
    named = [(f"n{number}", it) for number, it in enumerate(nodes)]
    return StateGraph(State).add_sequence(named).add_edge(START, "n0")


def asking(*words: str) -> Any:
    return lambda _: {"log": [f"{it}={interrupt(it)}" for it in words]}


def work(_: Any) -> None:
    done.append("work")


AGENT = graph_of(work, asking("a", "b")).compile()


async def with_a_time_limit(_: Any) -> Any:
    return await asyncio.wait_for(AGENT.ainvoke({"log": []}), 600)


def after_a_task(state: Any) -> Any:
    task(work)(None).result()
    return asking("a", "b")(state)


async def twins(_: Any) -> Any:
    async def one(word: str) -> str:
        return f"{word}={interrupt('sure?')}"

    results = await asyncio.gather(one("a"), one("b"), return_exceptions=True)
    for error in (it for it in results if isinstance(it, BaseException)):
        raise error
    return {"log": results}


@tool
def act() -> str:
    """Asks twice."""
    return " ".join(asking("a", "b")(None)["log"])


def tools() -> Any:
    message = AIMessage("", tool_calls=[{"name": "act", "args": {}, "id": "0"}])
    return graph_of(
        lambda _: {"messages": [message]},
        ToolNode([act]),
        lambda it: {"log": it["messages"][-1].content.split()},
    )


SHAPES = {
    "node": graph_of(work, asking("a", "b")),
    "after a task": graph_of(after_a_task),
    "subgraph": graph_of(AGENT),
    "subgraph with a claim": graph_of(with_a_time_limit),
    "remembering subgraph": graph_of(graph_of(work, asking("a", "b")).compile(True)),
    "tool": tools(),
    "twins": graph_of(twins),
}
# How the last run has ended, and how many answers the thread has had.
ENDINGS = {"asking": 0, "half answered": 1, "in an open stream": 1}


def answer_to(question: Any, *, is_named: bool) -> Command[Any]:
    answer = question.value.upper()
    return Command(resume={question.id: answer} if is_named else answer)


@pytest.mark.parametrize("is_named", [False, True], ids=["bare", "named"])
@pytest.mark.parametrize("shape", SHAPES)
@pytest.mark.parametrize("release", ["0_2", "0_3", "39d4699b"])
def test_a_waiting_thread_goes_on_and_repeats_no_work(client, name, release, shape, is_named):
    recorded = json.loads(gzip.decompress(FILE.read_bytes()))[release][shape]
    for ending, answers in ENDINGS.items():
        with client.create(f"{name}{ending}t") as session:
            for block_name, is_critical, data in recorded[ending]:
                session.append(base64.b64decode(data), critical=is_critical, name=block_name)
        graph = SHAPES[shape].compile(ShardkeepSaver(client, prefix=name + ending))
        done.clear()
        # One that 39d4699b has asked under an id of its own is asked once more.
        for _ in range(2 - answers + (is_named and release == "39d4699b")):
            if waiting := graph.get_state(THREAD).interrupts:
                asyncio.run(graph.ainvoke(answer_to(waiting[0], is_named=is_named), THREAD))
        log = ["a=SURE?", "b=SURE?"] if shape == "twins" else ["a=A", "b=B"]
        assert (ending, graph.get_state(THREAD).values["log"], done) == (ending, log, [])
        graph.checkpointer.prune(["t"])
        assert graph.get_state(THREAD).values["log"] == log


async def leave(client: Any, shape: str, ending: str) -> list[Any]:
    graph = SHAPES[shape].compile(ShardkeepSaver(client, prefix=shape + ending))
    question = (await graph.ainvoke({"log": []}, THREAD, durability="sync"))["__interrupt__"][0]
    stream = graph.astream(answer_to(question, is_named=False), THREAD, durability="sync")
    if ending == "half answered":
        [_ async for _ in stream]
    elif ending == "in an open stream":
        while "__interrupt__" not in await anext(stream):
            pass
        await asyncio.sleep(1)
    session = client.open(f"{shape}{ending}t")
    return [
        (info.name, info.critical, base64.b64encode(data).decode())
        for info, (_, data) in zip(session.list(), session.blocks())
    ]


def record(release: str) -> None:
    recorded = json.loads(gzip.decompress(FILE.read_bytes())) if FILE.exists() else {}
    with shardkeep.LocalCluster(racks=9) as cluster, cluster.connect() as client:
        recorded[release] = {
            shape: {it: asyncio.run(leave(client, shape, it)) for it in ENDINGS} for shape in SHAPES
        }
    FILE.write_bytes(gzip.compress(json.dumps(recorded).encode(), mtime=0))


if __name__ == "__main__":
    record(sys.argv[1])
