"""Small workloads for the lab's tests."""

import os
from pathlib import Path

from lab.scenario.scenario import Scenario

PROJECT = Path(__file__).resolve().parents[2]
BUILD = Path(os.environ.get("SHARDKEEP_BUILD", PROJECT / "build"))


def document(*events, cluster=None, **group):
    return {
        "name": "draft",
        "duration": "60s",
        "cluster": {"racks": 12, "nodes_per_rack": 2, "node_memory": "64MiB"} | (cluster or {}),
        "group": [{"name": "g", "sessions": 48, "size": "4MiB"} | group],
        "event": list(events),
    }


def scenario(*events, seed=1, **keys):
    return Scenario(document(*events, **keys), seed)


def event(at_s, do, for_s=None, **keys):
    return {"at": f"{at_s}s", "do": do} | ({"for": f"{for_s}s"} if for_s else {}) | keys
