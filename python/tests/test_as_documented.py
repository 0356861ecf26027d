import doctest
import os
import re
import subprocess
import sys
from pathlib import Path

import pytest

ROOT = Path(__file__).resolve().parents[2]


def test_the_example_in_the_readme_prints_what_it_says(script):
    source = re.search(r"```python\n(.*?)```", (ROOT / "README.md").read_text(), re.DOTALL)[1]
    promised = re.findall(r"print\(.*\)  +# (.*)", source)
    assert script(source).splitlines() == promised != []


def test_every_step_of_the_tutorial_prints_what_it_says(tmp_path):
    page = (ROOT / "docs/getting-started.md").read_text()
    for name, source in re.findall(r'```python title="(.*?)"\n(.*?)```', page, re.DOTALL):
        (tmp_path / name).write_text(source)
    transcript = "".join(re.findall(r"```console\n(.*?)```", page, re.DOTALL))
    steps = [step.split("\n", 1) for step in re.split(r"^\$ ", transcript, flags=re.MULTILINE)[1:]]
    assert steps
    env = {"HOME": str(tmp_path), "PATH": f"{Path(sys.executable).parent}:{os.environ['PATH']}"}
    options = {"shell": True, "env": env, "cwd": tmp_path, "text": True, "timeout": 300}
    loosely = doctest.ELLIPSIS | doctest.NORMALIZE_WHITESPACE
    try:
        for command, promised in steps:
            output = subprocess.check_output(command, stderr=subprocess.STDOUT, **options)
            assert doctest.OutputChecker().check_output(promised, output, loosely), output
    finally:
        subprocess.run("shardkeep down", check=False, **options)


@pytest.mark.parametrize(
    "guide",
    [
        "python.md",
        "langgraph.md",
        "kvcache.md",
        "checkpoints.md",
        "failover.md",
        "following.md",
        "forks.md",
        "moving.md",
        "managing.md",
    ],
)
def test_the_examples_of_a_guide_run(guide, script, own_cluster, monkeypatch):
    page = (ROOT / "docs/guides" / guide).read_text()
    blocks = re.findall(r"```python\n(.*?)```", page, re.DOTALL)
    assert blocks
    monkeypatch.setenv("SHARDKEEP_SEEDS", own_cluster.seeds)
    script("\n".join(blocks))


def test_the_langgraph_example_repeats_no_step():
    command = [sys.executable, ROOT / "examples/langgraph_power_event.py"]
    output = subprocess.check_output(command, text=True, timeout=600)
    workers = ["first"] * 6 + ["second"] * 4
    assert re.findall(r"(\w+) worker: did step (\d+)", output) == [
        (worker, str(step)) for step, worker in enumerate(workers, 1)
    ]


def test_the_example_of_checkpoints_finds_none_torn():
    command = [sys.executable, ROOT / "examples/memory_checkpoints.py"]
    output = subprocess.check_output(command, text=True, timeout=600)
    steps = [int(step) for step in re.findall(r"exactly that of step (\d+)", output)]
    assert len(steps) == 8 and steps[-1] >= 24


def test_the_example_of_a_scheduler_moves_each_session_once():
    command = [sys.executable, ROOT / "examples/scheduler.py"]
    output = subprocess.check_output(command, text=True, timeout=600)
    first, second, frozen = map(int, re.findall(r"has (\d+) sessions", output))
    assert (first + second, frozen) == (15, 0)


def test_the_program_comes_with_the_package(cluster):
    command = [Path(sys.executable).with_name("shardkeep"), "status", "--seeds", cluster.seeds]
    assert b"14" in subprocess.check_output(command)


def test_the_type_hints_are_installed_and_consistent(tmp_path):
    command = [sys.executable, "-m", "mypy", "--strict", "--package", "shardkeep"]
    subprocess.check_call(command, cwd=tmp_path)
