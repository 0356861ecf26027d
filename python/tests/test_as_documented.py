import re
import subprocess
import sys
from pathlib import Path

ROOT = Path(__file__).resolve().parents[2]


def test_the_example_in_the_readme_prints_what_it_says(script):
    source = re.search(r"```python\n(.*?)```", (ROOT / "README.md").read_text(), re.DOTALL)[1]
    promised = re.findall(r"print\(.*\)  +# (.*)", source)
    assert script(source).splitlines() == promised != []


def test_the_langgraph_example_repeats_no_step():
    command = [sys.executable, ROOT / "examples/langgraph_power_event.py"]
    output = subprocess.check_output(command, text=True, timeout=600)
    workers = ["first"] * 6 + ["second"] * 4
    assert re.findall(r"(\w+) worker: did step (\d+)", output) == [
        (worker, str(step)) for step, worker in enumerate(workers, 1)
    ]


def test_the_program_comes_with_the_package(cluster):
    command = [Path(sys.executable).with_name("shardkeep"), "status", "--seeds", cluster.seeds]
    assert b"14" in subprocess.check_output(command)


def test_the_type_hints_are_installed_and_consistent(tmp_path):
    command = [sys.executable, "-m", "mypy", "--strict", "--package", "shardkeep"]
    subprocess.check_call(command, cwd=tmp_path)
