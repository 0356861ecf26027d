"""`shardkeep bench`."""

import json
import signal

import pytest

ENDLESS = ("--sessions", 2, "--session-size", "1MiB", "--block-size", "1KiB", "--rounds", 10_000)


def test_it_reports_every_phase_and_leaves_only_the_sessions_of_others(shell):
    shell.up_small()
    shell.run("put", "bench-mine", "-", stdin=b"kept")
    flags = ("--sessions", 3, "--session-size", 80_030, "--block-size", 10_003, "--rounds", 2)
    phases = json.loads(shell.run("bench", *flags, "--critical", 0.25, "--json"))
    done = {name: (each["operations"], each["bytes"] / 10_003) for name, each in phases.items()}
    assert done == {"write": (24, 24), "resume": (6, 12), "stream": (6, 48), "read": (48, 48)}
    for each in phases.values():
        assert 0 < each["p50_ms"] <= each["p90_ms"] <= each["p99_ms"] <= each["max_ms"]
    table = shell.run("bench", *flags, "--critical", 0).decode()
    assert [line.split()[0] for line in table.splitlines()] == ["PHASE", *phases]
    assert (shell.run("ls"), shell.run("get", "bench-mine")) == (b"bench-mine\n", b"kept")


@pytest.mark.parametrize("how", [signal.SIGINT, signal.SIGTERM])
def test_it_deletes_its_sessions_when_it_is_interrupted(shell, how):
    shell.up_small()
    # A shell starts a background job with SIGINT ignored, and this test may be in one.
    bench = shell.start("bench", *ENDLESS, preexec_fn=lambda: signal.signal(how, signal.SIG_DFL))
    shell.until(lambda: len(shell.run("ls").split()) == 2)
    bench.send_signal(how)
    assert bench.wait(200) == -how
    assert shell.run("ls") == b""


def test_it_deletes_its_sessions_when_they_do_not_fit(shell):
    shell.up_small()
    flags = ("--sessions", 2, "--session-size", "64MiB", "--block-size", "256KiB")
    assert "[full]" in shell.run("bench", *flags, code=9)
    assert shell.run("ls") == b""


def test_without_a_size_it_takes_part_of_the_room_that_status_shows(shell):
    shell.up_small()
    room = shell.status()["room"]
    assert 0 < room["critical_bytes"] < room["bulk_bytes"] < 3 * 16 * 2**20 / 2
    phases = json.loads(shell.run("bench", "--block-size", "256KiB", "--rounds", 1, "--json"))
    assert room["critical_bytes"] / 4 < phases["write"]["bytes"] <= room["critical_bytes"] / 2


def test_it_refuses_sizes_that_make_no_sense(shell):
    assert "--session-size" in shell.run("bench", "--session-size", "1MiB", code=2)
    assert "--block-size" in shell.run("bench", "--block-size", "17MiB", code=2)
