"""The installed shardkeep.h, found through pkg-config, from C and from Go."""

import json
import os
import random
import re
import shutil
import subprocess
from pathlib import Path

import pytest

ROOT = Path(__file__).resolve().parents[2]
CASES = Path(__file__).with_name("c_interface.c").read_text()


@pytest.fixture(scope="module")
def installed(tmp_path_factory):
    """The variables with which a user finds a library that is outside the usual places."""
    prefix = tmp_path_factory.mktemp("prefix")
    build = os.environ.get("SHARDKEEP_BUILD", ROOT / "build")
    subprocess.run(["cmake", "--install", build, "--prefix", prefix], check=True)
    (file,) = prefix.rglob("shardkeep.pc")
    yield {"PKG_CONFIG_PATH": str(file.parent), "LD_LIBRARY_PATH": str(file.parents[1])}
    shutil.rmtree(prefix)


def compile_c(shell, installed, source):
    shell.env |= installed
    command = "cc -std=c99 -pedantic -Wall -Wextra -Werror -pthread -xc - -o program"
    command += " $(pkg-config --cflags --libs shardkeep)"
    options = {"cwd": shell.home, "env": shell.env, "input": source, "text": True}
    subprocess.run(command, shell=True, check=True, **options)
    return shell.home / "program"


@pytest.mark.parametrize("case", re.findall(r"^  CASE\((\w+)\);", CASES, re.MULTILINE))
def test_in_c(shell, installed, case):
    program = compile_c(shell, installed, CASES)
    if "unprotected" in case:  # On fewer racks, bulk blocks have as much parity as critical ones.
        shell.up("--racks", 9)
    else:
        shell.up_small()
    env = shell.env | {"PROGRAM": str(shell.program)}
    assert subprocess.run([program, case], env=env).returncode == 0


def test_the_guides_program_runs_and_its_options_take_effect(shell, installed):
    guide = (ROOT / "docs/guides/c.md").read_text()
    program = compile_c(shell, installed, "".join(re.findall(r"```c\n(.*?)```", guide, re.DOTALL)))
    shell.up_small()
    assert subprocess.check_output([program], env=shell.env) == b"the prompt, step 1\n"
    assert subprocess.check_output([program], env=shell.env) == b"the prompt, step 1, step 1\n"
    expected = {"critical_first": 0, "critical_last": 4, "ttl": 3600, "evictable": False}
    expected["forkable"] = False
    assert json.loads(shell.run("options", "agent-42", "--json")).items() >= expected.items()


@pytest.mark.skipif(not shutil.which("go") and os.environ.get("CI") != "true", reason="needs Go")
def test_the_example_in_go_goes_on_after_the_loss_of_three_racks(shell, installed):
    program = shell.home / "example"
    # Go's cache does not notice that a header or the answer of pkg-config has changed.
    env = os.environ | installed | {"CGO_ENABLED": "1", "GOCACHE": str(shell.home / "cache")}
    build = ["go", "build", "-buildvcs=false", "-p=2", "-o", program, "."]
    subprocess.run(build, cwd=ROOT / "examples/go", env=env, check=True)
    shutil.rmtree(env["GOCACHE"])

    def example(*words, data=b""):
        options = {"env": shell.env | installed, "input": data, "capture_output": True}
        done = subprocess.run([program, *words], **options)
        return done.returncode, done.stdout, done.stderr.decode().partition(":")[0]

    racks = sorted({node["rack"] for node in shell.up("--racks", 16)["nodes"]})
    before, after = random.Random(1).randbytes(9_000_001), random.Random(2).randbytes(3_000_000)
    assert example("save", "sandbox", data=before) == (0, b"", "")
    shell.run("kill", *racks[:3])
    assert example("load", "sandbox") == (0, before, "")
    assert example("save", "sandbox", data=after) == (0, b"", "")
    assert example("load", "sandbox") == (0, before + after, "")
    assert example("delete", "sandbox") == (0, b"", "")
    assert example("load", "sandbox") == (1, b"", "not_found")
