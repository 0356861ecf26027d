"""A call on a healthy cluster succeeds, also in an exit handler and with TLS."""

import json
import subprocess

import pytest
import rig
from native_programs import build, run


def command(*words):
    done = subprocess.run([rig.PROGRAM, *words], check=True, capture_output=True, text=True)
    return done.stdout


@pytest.mark.parametrize(
    ("has_tls", "registered"),
    [
        pytest.param(True, "before", id="tls"),
        pytest.param(False, "before", id="control_without_tls"),
        pytest.param(True, "after", id="control_registered_after_connecting"),
    ],
)
def test_an_exit_handler_saves_the_last_block(has_tls, registered, tmp_path):
    program = build("save_at_exit.c", tmp_path)
    cluster, keys = tmp_path / "cluster", tmp_path / "keys"
    flags, variables = [], {}
    if has_tls:
        command("certs", keys)
        flags = [f"--tls={keys}"]
        token = command("token", keys, "--tenant=one")
        variables = {"SHARDKEEP_TLS": str(keys / "ca.pem"), "SHARDKEEP_TOKEN": token}
    command("up", f"--dir={cluster}", "--racks=9", "--memory=16MiB", "--detach", *flags)
    try:
        seeds = json.loads((cluster / "cluster.json").read_text())["seeds"]
        assert run(program, registered, SHARDKEEP_SEEDS=seeds, **variables).strip() == "ok"
    finally:
        command("down", f"--dir={cluster}")
