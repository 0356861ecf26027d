import json
import os
import shutil
import signal
from pathlib import Path

import pytest

SMALL = ("--racks", 3, "--tolerance", 1)


def assert_gone(shell, cluster):
    assert not any(shell.runs(process) for process in cluster["nodes"] + cluster["etcd"])
    assert not any(Path(node["arena"]).exists() for node in cluster["nodes"])
    assert not Path(cluster["data"]).exists()


def test_up_starts_twenty_racks_that_clients_find_by_themselves_and_down_leaves_nothing(shell):
    cluster = shell.up()
    assert len({node["rack"] for node in cluster["nodes"]}) == 20
    addresses = ",".join(node["address"] for node in cluster["nodes"])
    assert cluster["seeds"] == f"{shell.status()['cluster']}@{addresses}"
    status = shell.status()
    assert (status["nodes_up"], status["catalog"], status["alarms"]) == (20, "available", [])
    assert b"20 of 20 up" in shell.run("status")

    shell.run("down")
    assert_gone(shell, cluster)
    assert "shardkeep up" in shell.run("status", code=2)
    shell.run("down")


@pytest.mark.parametrize("ending", ["ctrl-c", "down"])
def test_up_in_the_foreground_cleans_up_when_it_ends(shell, ending):
    up = shell.start("up", "--memory", "4MiB", *SMALL)
    assert b"ready" in up.stdout.readline()
    cluster = shell.record()
    up.send_signal(signal.SIGINT) if ending == "ctrl-c" else shell.run("down")
    assert up.wait(60) == 0
    assert_gone(shell, cluster)


def test_a_node_can_be_started_again_by_its_command_and_down_still_finds_it(shell):
    cluster = shell.up_small()
    node = cluster["nodes"][0]
    before = shell.status()["nodes"][0]
    os.kill(node["pid"], signal.SIGKILL)
    shell.until(lambda: shell.status()["nodes"][0]["state"] == "down")
    assert b"2 of 3 up" in shell.run("status")

    again = shell.start(*node["command"][1:])
    shell.until(lambda: shell.status()["nodes_up"] == 3)
    after = shell.status()["nodes"][0]
    assert after["id"] == before["id"] and after["incarnation"] == before["incarnation"]
    again.send_signal(signal.SIGSTOP)
    shell.run("down")
    assert again.wait(60) == -signal.SIGKILL


def test_clusters_run_side_by_side_but_not_in_one_folder(shell):
    first = shell.up_small()
    assert "shardkeep down" in shell.run("up", "--detach", code=4)
    shell.run("up", "--detach", "--dir", "other", "--memory", "4MiB", "--racks", 9)
    shell.env["SHARDKEEP_SEEDS"] = shell.record(shell.home / "other")["seeds"]
    assert shell.status()["nodes_up"] == 9
    assert shell.status("--seeds", first["seeds"])["nodes_up"] == 3
    shell.run("down", "--dir", "other")
    assert "refused" in shell.run("status", code=6)
    assert shell.status("--seeds", first["seeds"])["nodes_up"] == 3


def test_up_says_what_to_do_about_too_few_racks_too_little_memory_and_no_etcd(shell):
    assert "--tolerance 1" in shell.run("up", "--racks", 3, code=2)
    assert "--tolerance 2" in shell.run("up", "--racks", 5, code=2)
    assert "lower --memory" in shell.run("up", "--memory", "100TiB", code=9)
    shell.env["PATH"] = "/nowhere"
    assert "etcd-server" in shell.run("up", code=3)
    assert list(shell.state.iterdir()) == []


def test_a_start_that_fails_leaves_only_its_logs(shell):
    etcd = shell.home / "etcd"
    etcd.write_text("#!/bin/sh\necho out of order\n")
    etcd.chmod(0o755)
    shell.env["PATH"] = str(shell.home)
    assert "out of order" in shell.run("up", "--memory", "4MiB", *SMALL, code=6)
    assert [path.name for path in shell.state.iterdir()] == ["logs"]


def test_up_starts_no_node_before_etcd_answers(shell):
    etcd = shell.home / "etcd"
    etcd.write_text(
        f"""#!/bin/bash
        sleep 2
        ls {shell.state}/logs > {shell.home}/started
        exec -a "$0" {shutil.which("etcd")} "$@"
        """
    )
    etcd.chmod(0o755)
    shell.env["PATH"] = f"{shell.home}:{shell.env['PATH']}"
    shell.up_small("--etcd-members", 1)
    assert (shell.home / "started").read_text().split() == ["etcd-0.log"]


def test_up_can_be_interrupted_while_it_waits_for_etcd(shell):
    etcd = shell.home / "etcd"
    etcd.write_text(f"#!/bin/sh\nwhile [ -e {shell.state}/starting.json ]; do sleep 0.1; done\n")
    etcd.chmod(0o755)
    shell.env["PATH"] = f"{shell.home}:{shell.env['PATH']}"
    up = shell.start("up", "--memory", "4MiB", *SMALL, "--etcd-members", 1)
    shell.until((shell.state / "logs/etcd-0.log").exists)
    up.send_signal(signal.SIGINT)
    assert b"interrupted" in up.communicate(timeout=60)[1]
    assert [path.name for path in shell.state.rglob("*")] == ["logs", "etcd-0.log"]


def test_status_can_be_watched(shell):
    cluster = shell.up_small()
    watch = shell.start("status", "--json", "--watch")
    assert json.loads(watch.stdout.readline())["nodes_up"] == 3
    os.kill(cluster["etcd"][0]["pid"], signal.SIGKILL)
    shell.until(lambda: json.loads(watch.stdout.readline())["catalog"] == "unavailable")


def test_every_command_has_help_and_misuse_is_exit_code_2(shell):
    for command in (
        "up",
        "down",
        "found",
        "node",
        "status",
        "put",
        "get",
        "ls",
        "rm",
        "drain",
        "undrain",
    ):
        assert command.encode() in shell.run("--help")
        assert b"Usage: shardkeep " + command.encode() in shell.run(command, "--help")
        assert "--nonsense" in shell.run(command, *["x"] * 2, "--nonsense", code=2)
    assert "Usage" in shell.run(code=2)


def test_racks_are_killed_and_restarted_with_their_memory_or_without(shell):
    assert "shardkeep up" in shell.run("kill", "rack-00", code=3)
    before = shell.up_small()["nodes"]
    racks = [node["rack"] for node in before]
    shell.run("put", "s", "-", "--critical", stdin=b"kept")
    assert "nonsense" in shell.run("kill", racks[0], "nonsense", code=3)
    assert all(map(shell.runs, before))

    shell.run("kill", *racks)
    assert not any(map(shell.runs, before))
    shell.run("restart", *racks)
    assert all(map(shell.runs, shell.record()["nodes"]))
    assert shell.run("get", "s") == b"kept"

    shell.run("kill", "--wipe", before[0]["name"])
    assert [Path(node["arena"]).exists() for node in before] == [False, True, True]
    shell.run("restart", racks[0], racks[1])  # The second is running.
    after = shell.record()["nodes"]
    assert shell.run("get", "s") == b"kept"
    shell.run("down")
    assert not any(map(shell.runs, after))
