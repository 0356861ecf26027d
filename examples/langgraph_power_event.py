"""A LangGraph run is killed together with three racks, and another process finishes it.

    pip install '.[langgraph]' && python examples/langgraph_power_event.py

If a bulk block is lost: what the next step needs is critical, so the run goes on regardless. Older
checkpoints are bulk, and three racks can take them. Then they are left out of the thread's history,
and one cannot go back to them. The example says how many are left.
"""

import operator
import random
import subprocess
import sys
import time
from typing import Annotated, TypedDict

import shardkeep
from langgraph.graph import END, START, StateGraph
from shardkeep.langgraph import ShardkeepSaver

STEPS = 10
KILLED_IN_STEP = 7
THREAD = {"configurable": {"thread_id": "report"}}


class State(TypedDict):
    findings: Annotated[list[bytes], operator.add]


def finding(step):
    """Stands for the answer of a model or a tool: large, and expensive to get again."""
    return random.Random(step).randbytes(300_000)


def build(saver, hang_in_step=None):
    def research(state):
        step = len(state["findings"]) + 1
        if step == hang_in_step:
            print(f"in the middle of step {step}", flush=True)
            sys.stdin.read()
            sys.exit()
        print(f"did step {step}", flush=True)
        return {"findings": [finding(step)]}

    graph = StateGraph(State).add_node(research).add_edge(START, "research")
    graph.add_conditional_edges(
        "research", lambda s: "research" if len(s["findings"]) < STEPS else END
    )
    return graph.compile(checkpointer=saver)


def first_worker(seeds):
    graph = build(ShardkeepSaver(shardkeep.connect(seeds)), hang_in_step=KILLED_IN_STEP)
    # With "sync", a step begins only when the one before it is stored.
    graph.invoke({"findings": []}, THREAD, durability="sync")


def second_worker(seeds):
    graph = build(ShardkeepSaver(shardkeep.connect(seeds), skip_lost_history=True))
    began = time.monotonic()
    state = graph.invoke(None, THREAD, durability="sync")
    print(f"finished in {time.monotonic() - began:.2f} s")
    if state["findings"] != [finding(step + 1) for step in range(STEPS)]:
        sys.exit("the findings are wrong")
    left = len(list(graph.get_state_history(THREAD)))
    print(f"{left} of {STEPS + 2} checkpoints are left in the history")


def run(role, cluster, last_line=None):
    """Starts a worker and follows it up to `last_line`. Returns it, and the steps that it did."""
    command = [sys.executable, __file__, role, cluster.seeds]
    worker = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
    steps = []
    for line in worker.stdout:
        print(f"{role} worker: {line}", end="")
        if line.startswith("did step"):
            steps.append(int(line.split()[-1]))
        if last_line and line.startswith(last_line):
            break
    return worker, steps


def main():
    # A session takes 14 racks, so here any three hold a part of it.
    with shardkeep.LocalCluster(racks=14) as cluster:
        first, before = run("first", cluster, last_line="in the middle")
        racks = random.sample(cluster.racks, 3)
        first.kill()
        cluster.kill_racks(racks)
        first.wait()
        print(f"Killed the first worker, and {', '.join(racks)}.")
        second, after = run("second", cluster)
        if second.wait() != 0 or before + after != list(range(1, STEPS + 1)):
            sys.exit(f"Something went wrong: the steps were {before}, then {after}.")
        print("Every step was done exactly once, and every finding is right.")


if __name__ == "__main__":
    if len(sys.argv) == 1:
        main()
    else:
        {"first": first_worker, "second": second_worker}[sys.argv[1]](sys.argv[2])
