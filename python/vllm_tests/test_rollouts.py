"""The example of forks, on the model that `make vllm-tools` has downloaded."""

import re
import subprocess
import sys
from pathlib import Path

ROOT = Path(__file__).resolve().parents[2]


def test_rollouts_give_the_same_tokens_as_without_forks() -> None:
    command = [sys.executable, ROOT / "examples/rollouts.py", ROOT / "build/distilgpt2"]
    output = subprocess.check_output(command, text=True, timeout=900)
    assert len(set(re.findall(r"is as without forks: (.+)", output))) == 8
    prompt, forks = map(int, re.findall(r"(\d+) KiB", output))
    assert forks < prompt / 4
