"""An engine shares nothing with servers of weights that were mounted after it had loaded its own."""

import subprocess
import sys
import time

import pytest

ENGINE = """
import subprocess, sys
from shardkeep.kvcache._identity import identify_engine

subprocess.run(sys.argv[1], shell=True, check=True)
print(identify_engine("current", None, {}, "port"))
"""


@pytest.mark.known_bug("W885", "assert during != after")
@pytest.mark.parametrize("case", ["mount", "control copy"])
def test_weights_that_are_mounted_during_a_start_are_not_taken_for_the_loaded(tmp_path, case):
    def start(before, meanwhile):
        time.sleep(0.03)  # The start of a process is known only to a hundredth of a second.
        shell = ["unshare", "--mount", "sh", "-c", f'{before} && "$@"', "sh"]
        return subprocess.check_output(
            [*shell, sys.executable, "-c", ENGINE, meanwhile], cwd=tmp_path
        )

    for version in ("current", "next"):
        (tmp_path / version).mkdir()
        (tmp_path / version / "model.safetensors").write_text(version)
    rollout = "mount --bind next current" if case == "mount" else "cp next/* current"
    during, after = start("true", rollout), start(rollout if case == "mount" else "true", "true")
    assert during != after
