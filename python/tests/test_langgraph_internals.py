"""The saver refuses a LangGraph that lacks something which it relies on."""

import re
import shutil
from importlib import metadata
from pathlib import Path

import langgraph.types
import pytest

IMPORT = """
try:
    import shardkeep.langgraph
except ImportError as error:
    print(error)
"""


@pytest.mark.parametrize(
    "private",
    [
        "_checkpointer_put_after_previous",
        "_first",
        "_interrupt_id",
        "_suppress_interrupt",
        "after_tick",
        "checkpoint_pending_writes",
        "get_null_resume",
        "interrupt_counter",
        "subgraph_counter",
        "submit",
        "a_control",
    ],
)
def test_a_renamed_private_name_is_an_error_at_import(script, tmp_path, private):
    installed, skipped = Path(langgraph.types.__file__).parent, shutil.ignore_patterns("*.pyc")
    for file in shutil.copytree(installed, tmp_path / "langgraph", ignore=skipped).rglob("*.py"):
        file.write_text(re.sub(rf"\b{private}\b", f"{private}_renamed", file.read_text()))
    refusal = script(IMPORT)
    assert refusal == "" if private == "a_control" else f"{private} in " in refusal


@pytest.mark.parametrize(
    "name, bound", [("langgraph", "=="), ("langgraph-prebuilt", "=="), ("langchain-core", "~=")]
)
def test_the_package_asks_for_the_release_that_is_tested(name, bound):
    wanted = [it.partition(";")[0].strip() for it in metadata.requires("shardkeep")]
    assert f"{name}{bound}{metadata.version(name)}" in wanted
