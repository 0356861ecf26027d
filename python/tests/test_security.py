import json
import subprocess
import time

import pytest
import shardkeep
from shardkeep._local_cluster import PROGRAM


def run(*words):
    done = subprocess.run([PROGRAM, *words], check=True, capture_output=True, text=True)
    return done.stdout


@pytest.fixture
def connect(tmp_path):
    """Makes clients of a secure cluster, from the flags of `shardkeep token`."""
    tls, state = tmp_path / "tls", tmp_path / "state"
    run("certs", tls)
    run("up", "--detach", f"--dir={state}", f"--tls={tls}", "--racks=4", "--tolerance=1",
        "--memory=16MiB")  # fmt: skip
    seeds = json.loads((state / "cluster.json").read_text())["seeds"]
    yield lambda *bearer: shardkeep.connect(
        seeds, token=run("token", tls, *bearer) if bearer else None, tls=tls / "ca.pem"
    )
    run("down", "--dir", state)


def test_a_token_opens_the_sessions_of_its_tenant_and_no_others(connect):
    with connect("--tenant=alice") as alice, connect("--tenant=bob") as bob, connect() as nobody:
        session = alice.create("s")
        session.append(b"secret")
        assert (session.name, alice.sessions(), bob.sessions()) == ("s", ["s"], [])
        with pytest.raises(shardkeep.NotFound):
            bob.resume("s")
        with pytest.raises(shardkeep.Denied):
            nobody.resume("alice/s")
        assert session.read(0) == b"secret"


def test_a_token_that_expires_in_mid_session_makes_nothing_look_lost(connect):
    with connect("--tenant=alice") as alice:
        alice.create("s").append(b"kept")
    with connect("--tenant=alice", "--expires-in=10") as alice:
        session = alice.resume("s")
        time.sleep(10)
        with pytest.raises(shardkeep.Denied, match="connect again"):
            session.read(0, timeout=6)
    with connect("--tenant=alice") as alice:
        assert alice.resume("s").read(0) == b"kept"


def test_a_token_is_never_sent_in_the_clear():
    with pytest.raises(shardkeep.Invalid, match="in the clear"):
        shardkeep.connect("127.0.0.1:1", token="sk1..0.0.0")
