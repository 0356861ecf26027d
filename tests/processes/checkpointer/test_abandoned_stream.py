"""The garbage collector closes an abandoned `graph.stream` in the middle of a call of the saver.

Closing the stream makes LangGraph wait for the run's last save, which another thread makes.
A stream is left to the collector whenever the exception that ended its consumer is kept in a variable.
"""

import subprocess
import sys

import pytest
from rig import Site

WORKER = """
import faulthandler, operator, sys
from typing import Annotated, TypedDict
import shardkeep, shardkeep.langgraph
from langgraph.checkpoint.memory import InMemorySaver
from langgraph.graph import START, StateGraph, add_messages

seeds, case = sys.argv[1:]

class State(TypedDict):
    messages: Annotated[list, add_messages]

saver = InMemorySaver() if "memory" in case else shardkeep.langgraph.ShardkeepSaver(shardkeep.connect(seeds, timeout=5))
steps = [(name, lambda _: {"messages": ["x"]}) for name in "ab"]
graph = StateGraph(State).add_sequence(steps).add_edge(START, "a").compile(saver)

def serve(config):
    events, failure = graph.stream({"messages": ["hello"]}, config, durability="exit"), None
    try:
        for event in events:
            raise ConnectionError("the browser has gone")
    except ConnectionError as error:
        failure = error
    if "closed" in case:
        events.close()
    return str(failure)

for number in range(60):
    faulthandler.dump_traceback_later(40, exit=True)
    print("chat", number, flush=True)
    config = {"configurable": {"thread_id": str(number)}}
    graph.invoke({"messages": ["earlier"] * 300}, config)
    serve(config)
    for poll in range(10):
        graph.get_state(config)
"""


@pytest.mark.parametrize("case", ["abandoned", "control closed", "control in memory"])
def test_an_abandoned_stream_does_not_hang_the_worker(case):
    with Site(racks=9) as site:
        assert subprocess.run([sys.executable, "-c", WORKER, site.seeds, case]).returncode == 0


COLLECTED_INSIDE = """
import faulthandler, gc, operator, sys
from typing import Annotated, TypedDict
import shardkeep, shardkeep.langgraph
from langgraph.graph import START, StateGraph

seeds, method = sys.argv[1:]

class State(TypedDict):
    log: Annotated[list, operator.add]

saver = shardkeep.langgraph.ShardkeepSaver(shardkeep.connect(seeds))
steps = [(name, lambda _: {"log": ["x"]}) for name in "ab"]
graph = StateGraph(State).add_sequence(steps).add_edge(START, "a").compile(saver)
config = {"configurable": {"thread_id": method}}
graph.invoke({"log": ["first"]}, config)
events = graph.stream({"log": ["left"]}, config, durability="exit")
next(events)
garbage, real = [events], getattr(shardkeep.Session, method)
garbage.append(garbage)
del events

def collecting(*arguments, **options):
    global garbage
    setattr(shardkeep.Session, method, real)
    garbage = None
    gc.collect()
    return real(*arguments, **options)

setattr(shardkeep.Session, method, collecting)
faulthandler.dump_traceback_later(60, exit=True)
graph.get_state(config) if method == "refresh" else saver.prune([method])
assert garbage is None
assert graph.invoke({"log": ["last"]}, config)["log"][3:5] == ["left", "x"]
"""


@pytest.mark.parametrize("method", ["refresh", "write"], ids=["in a read", "in a prune"])
def test_a_stream_that_is_collected_while_the_saver_is_busy_is_stored(method):
    with Site(racks=9) as site:
        subprocess.run([sys.executable, "-c", COLLECTED_INSIDE, site.seeds, method], check=True)
