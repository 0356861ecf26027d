"""A cluster's or a node's data stays where it is, however its commands are ended or started."""

import json
import shutil
import signal
from pathlib import Path

import pytest

WITH_DISKS = ("--racks", 3, "--tolerance", 1, "--memory", "16MiB", "--disk", "32MiB")


def store(shell, folder, *flags):
    shell.run("up", "--detach", "--dir", folder, *flags)
    shell.run("put", "s", "-", "--seeds", shell.record(folder)["seeds"], stdin=b"state")


def read_back(shell, folder):
    return shell.run("get", "s", "--seeds", shell.record(folder)["seeds"])


@pytest.mark.parametrize("ending", [signal.SIGTERM, signal.SIGHUP, signal.SIGINT])
def test_a_signal_stops_a_cluster_with_disks_and_keeps_them(shell, ending):
    up = shell.start("up", *WITH_DISKS, preexec_fn=lambda: signal.signal(ending, signal.SIG_DFL))
    assert b"ready" in up.stdout.readline()
    cluster = shell.record()
    shell.run("put", "s", "-", stdin=b"state")
    up.send_signal(ending)
    assert up.wait(60) == 0
    assert not any(shell.runs(process) for process in cluster["nodes"] + cluster["etcd"])
    for node in cluster["nodes"]:
        Path(node["arena"]).unlink(missing_ok=True)
    shell.run("up", "--detach", *WITH_DISKS)
    assert shell.run("get", "s") == b"state"


def test_up_never_advises_to_delete_disks_and_starts_what_is_missing(shell):
    up = shell.start("up", *WITH_DISKS)
    assert b"ready" in up.stdout.readline()
    cluster = shell.record()
    shell.run("put", "s", "-", stdin=b"state")
    up.kill()
    up.wait()
    refusal = shell.run("up", *WITH_DISKS, code=4)
    assert "running already" in refusal and "shardkeep down" not in refusal
    shell.stop_all(cluster["etcd"] + cluster["nodes"][:1], signal.SIGKILL)
    shell.run("up", "--detach", *WITH_DISKS)
    assert shell.record()["nodes"][1:] == cluster["nodes"][1:]
    assert shell.run("get", "s") == b"state"


def test_up_starts_its_disks_without_their_logs_or_program_but_never_drops_tls(shell):
    folder = shell.home / "c"
    shell.run("up", "--detach", "--dir", folder, *WITH_DISKS)
    cluster = shell.record(folder)
    shell.stop_all(cluster["etcd"] + cluster["nodes"], signal.SIGKILL)
    for node in cluster["nodes"]:
        node["command"][0] = str(shell.home / "gone")
    (folder / "cluster.json").write_text(json.dumps(cluster))
    shutil.rmtree(folder / "logs")
    shell.run("certs", "tls")
    assert "no TLS" in shell.run("up", "--detach", "--dir", folder, "--tls=tls", code=2)
    shell.run("up", "--detach", "--dir", folder)
    shell.run("down", "--dir", folder)


@pytest.mark.parametrize("verb", ["up", "restart"])
def test_down_stops_old_and_new_nodes_after_the_program_has_moved(shell, verb):
    shell.run("up", "--detach", "--dir", "c", *WITH_DISKS)
    cluster, moved = shell.record(shell.home / "c"), shell.home / "moved"
    shell.run("kill", "--dir", "c", *(node["name"] for node in cluster["nodes"]))
    moved.symlink_to(cluster["nodes"][0]["command"][0])
    for node in cluster["nodes"]:
        node["command"][0] = str(moved)
    (shell.home / "c/cluster.json").write_text(json.dumps(cluster))
    shell.run("up", "--detach", "--dir", "c")
    name = cluster["nodes"][0]["name"]
    shell.run("kill", "--dir", "c", name)
    moved.unlink()
    shell.run(verb, "--dir", "c", "--detach" if verb == "up" else name)
    nodes = shell.record(shell.home / "c")["nodes"]
    assert all(shell.runs(node) for node in nodes)
    shell.run("down", "--dir", "c")
    assert not any(shell.runs(node) for node in nodes)


def test_no_command_for_a_copied_folder_touches_the_original(shell):
    original, copy = shell.home / "original", shell.home / "copy"
    store(shell, original, *WITH_DISKS)
    cluster = shell.record(original)
    shutil.copytree(original, copy, ignore=shutil.ignore_patterns("etcd-*", "node-*"))
    for words in [("up", "--detach"), ("kill", "--wipe", "rack-00"), ("restart", "rack-00")]:
        assert f"copied from {original}" in shell.run(*words, "--dir", copy, code=2)
    shell.run("down", "--dir", copy)
    assert [path.name for path in copy.iterdir()] == ["logs"]
    assert all(shell.runs(process) for process in cluster["nodes"] + cluster["etcd"])
    assert read_back(shell, original) == b"state"


def test_a_renamed_folder_is_refused_until_it_is_back(shell):
    home, renamed = shell.home / "cluster", shell.home / "renamed"
    store(shell, home, *WITH_DISKS)
    cluster = shell.record(home)
    shell.stop_all(cluster["nodes"] + cluster["etcd"], signal.SIGKILL)
    home.rename(renamed)
    try:
        assert "move it back" in shell.run("up", "--detach", "--dir", renamed, *WITH_DISKS, code=2)
    finally:
        renamed.rename(home)
    shell.run("up", "--detach", "--dir", home)
    assert read_back(shell, home) == b"state"


@pytest.mark.parametrize("written", ["~/{}", "../{}"], ids=["home", "relative"])
def test_a_nodes_folder_does_not_depend_on_the_working_directory(shell, written):
    node = shell.up_small()["nodes"][0]
    before = shell.status()["nodes"][0]
    shell.stop(node)
    words = node["command"][1:]
    at = words.index("--dir")
    folder = Path(words[at + 1]).relative_to(shell.home)
    config = shell.home / "etc/node.toml"
    config.parent.mkdir()
    config.write_text(f'dir = "{written.format(folder)}"\n')
    words[at : at + 2] = "--config", config
    again = shell.start(*words)
    shell.until(lambda: again.poll() is not None or shell.fetch(node["http"], "/readyz")[0] == 200)
    assert again.poll() is None, again.stderr.read()
    assert shell.status()["nodes"][0]["id"] == before["id"]


@pytest.mark.parametrize("written", ["~/node", "node"])
def test_a_node_refuses_a_path_that_could_mean_two_folders(shell, written):
    (shell.home / written).mkdir(parents=True)
    config = shell.home / "etc/node.toml"
    config.parent.mkdir()
    config.write_text(f'dir = "{written}"\n')
    assert f"{shell.home / written} exists" in shell.run("node", "--config", config, code=2)
