"""The saver uses only LangGraph's public names, and wraps only four public methods."""

import ast
import subprocess
import sys
from pathlib import Path

import shardkeep.langgraph

CHANGES = """
import inspect, sys
import langgraph.func, langgraph.graph, langgraph.prebuilt

def everything():
    modules = [it for name, it in sys.modules.items() if name.startswith(("langgraph", "langchain"))]
    classes = [it for module in modules for it in vars(module).values() if inspect.isclass(it)]
    return {(id(it), name): value for it in modules + classes for name, value in vars(it).items()}

before = everything()

def changed():
    after = everything()
    return sorted(it.__qualname__ for key, it in before.items() if callable(it) and after[key] is not it)

import shardkeep, shardkeep.langgraph
assert not changed()
with shardkeep.LocalCluster(racks=3, memory="32MiB") as cluster:
    shardkeep.langgraph.ShardkeepSaver(cluster.connect())
print(changed())
"""


def test_an_import_replaces_nothing_and_a_saver_only_the_checkpoints_of_four_channels():
    kinds = "BinaryOperatorAggregate", "NamedBarrierValue", "NamedBarrierValueAfterFinish", "Topic"
    changed = subprocess.check_output([sys.executable, "-c", CHANGES], text=True)
    assert changed == f"{[f'{it}.checkpoint' for it in kinds]}\n"


def test_it_imports_no_private_name_and_reads_no_frame():
    for path in Path(shardkeep.langgraph.__file__).parent.glob("*.py"):
        for node in ast.walk(ast.parse(path.read_text())):
            if isinstance(node, ast.Import | ast.ImportFrom) and not getattr(node, "level", 0):
                names = [getattr(node, "module", ""), *(it.name for it in node.names)]
                parts = {part for name in names for part in name.split(".")} - {"__future__"}
                assert not [it for it in parts if it.startswith("_") or it == "inspect"], path
            if isinstance(node, ast.Attribute):
                assert node.attr not in ("_getframe", "f_locals", "__class__"), path
