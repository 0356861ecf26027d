import fcntl
import json
import os
import shutil
import signal
import subprocess
import tempfile
import time
from pathlib import Path

import pytest

ANY_ID = "--cluster-id=0123456789abcdef"
GOOD = 'rack = "r"\ndir = "d"\narena = "a"\n'


def changed(node, **flags):
    """The node's own flags, with some replaced or added."""
    words = node["command"][2:]
    merged = dict(zip(words[::2], words[1::2])) | {f"--{k}": v for k, v in flags.items()}
    return ["node", *(word for pair in merged.items() for word in pair)]


def test_a_second_process_on_the_same_folder_arena_or_port_is_turned_away(shell):
    node = shell.up_small()["nodes"][0]
    before = shell.status()["nodes"][0]
    assert "--dir of its own" in shell.run(*changed(node, arena="a"), code=4)
    assert "--arena of its own" in shell.run(*changed(node, dir="d"), code=4)
    assert "in use" in shell.run(*changed(node, dir="d", arena="a"), code=6)
    after = shell.status()["nodes"][0]
    assert (after["state"], after["incarnation"]) == ("up", before["incarnation"])


def test_a_node_goes_before_programs_that_keep_its_cores_busy_where_it_may(shell):
    own = os.getpriority(os.PRIO_PROCESS, 0)
    allowed = int(subprocess.check_output(["nice", "-n", "-10", "nice"]))
    node = shell.up_small()["nodes"][0]
    core = {min(os.sched_getaffinity(0))}
    os.sched_setaffinity(node["pid"], core)
    with subprocess.Popen(["sh", "-c", "while :; do :; done"]) as spinner:
        try:
            os.sched_setaffinity(spinner.pid, core)
            shell.until(lambda: os.getpriority(os.PRIO_PROCESS, node["pid"]) == (own or allowed))
        finally:
            spinner.kill()
    assert "--nice" in shell.run("node", "--rack=r", "--dir=d", ANY_ID, "--nice=-21", code=2)


def test_a_node_gives_way_while_the_etcd_on_its_host_is_slow(shell):
    own = os.getpriority(os.PRIO_PROCESS, 0)
    allowed = int(subprocess.check_output(["nice", "-n", "-10", "nice"]))
    if own != 0 or allowed == 0:
        pytest.skip("a node cannot go first here")
    cluster = shell.up_small()
    node, core = cluster["nodes"][0]["pid"], {min(os.sched_getaffinity(0))}
    os.sched_setaffinity(node, core)
    spinner = shell.start_other("sh", "-c", "while :; do :; done")
    os.sched_setaffinity(spinner.pid, core)
    shell.until(lambda: os.getpriority(os.PRIO_PROCESS, node) == allowed)
    for member in cluster["etcd"]:
        os.kill(member["pid"], signal.SIGSTOP)
    try:
        shell.until(lambda: os.getpriority(os.PRIO_PROCESS, node) == 0)
    finally:
        for member in cluster["etcd"]:
            os.kill(member["pid"], signal.SIGCONT)
    shell.until(lambda: os.getpriority(os.PRIO_PROCESS, node) == allowed)


def test_a_node_goes_first_only_while_its_host_has_few_nodes_for_each_core(shell):
    allowed = int(subprocess.check_output(["nice", "-n", "-10", "nice"]))
    if os.getpriority(os.PRIO_PROCESS, 0) != 0 or allowed == 0:
        pytest.skip("a node cannot go first here")
    nodes = shell.up("--racks", 4, "--tolerance", 1)["nodes"]
    node, core = nodes[0]["pid"], {min(os.sched_getaffinity(0))}
    os.sched_setaffinity(node, core)
    spinner = shell.start_other("sh", "-c", "while :; do :; done")
    os.sched_setaffinity(spinner.pid, core)
    os.kill(nodes[3]["pid"], signal.SIGSTOP)
    try:
        shell.until(lambda: os.getpriority(os.PRIO_PROCESS, node) == allowed)
    finally:
        os.kill(nodes[3]["pid"], signal.SIGCONT)
    shell.until(lambda: os.getpriority(os.PRIO_PROCESS, node) == 0)


def test_an_arena_that_does_not_fit_the_node_is_refused_and_left_untouched(shell):
    node = shell.up_small()["nodes"][0]
    shell.stop(node)
    arena = Path(node["arena"])
    assert arena.stat().st_mode & 0o777 == 0o600
    intact = arena.read_bytes()

    assert "--memory 16777216" in shell.run(*changed(node, memory="8MiB"), code=2)
    assert "cluster" in shell.run(*changed(node, cluster="another"), code=2)
    assert "another node" in shell.run(*changed(node, dir="another"), code=6)
    arena.chmod(0o644)
    assert "mode 600" in shell.run(*changed(node), code=10)
    arena.chmod(0o600)
    assert arena.read_bytes() == intact

    foreign = b"something else" + intact[14:]
    arena.write_bytes(foreign)
    assert str(arena) in shell.run(*changed(node), code=2)
    assert arena.read_bytes() == foreign


def test_an_arena_with_holes_that_cannot_be_filled_is_refused_and_kept(shell):
    too_much = 1 << 50  # Too much to map as well, so a node that misses the holes fills no memory.
    flags = ("--rack=r", "--dir=d", ANY_ID, "--listen", shell.free_address())
    with tempfile.NamedTemporaryFile(dir="/dev/shm") as arena:
        arena.truncate(too_much)
        sizes = (f"--arena={arena.name}", f"--memory={too_much}")
        assert "lower --memory" in shell.run("node", *flags, *sizes, code=9)
        assert Path(arena.name).exists()


@pytest.mark.parametrize("rebooted", [False, True])
def test_a_node_refuses_another_name_rack_or_cluster_and_says_how_to_go_on(shell, rebooted):
    node = shell.up_small()["nodes"][0]
    shell.stop(node)
    arena = Path(node["arena"])
    if rebooted:
        arena.unlink()
    folder = Path(node["command"][node["command"].index("--dir") + 1])
    for flag in ("name", "rack", "cluster"):
        error = shell.run(*changed(node, **{flag: "other"}), code=2)
        assert f"Start it with --{flag}=" in error and str(folder) in error and str(arena) in error
        assert arena.exists() != rebooted

    record = folder / "node-id"
    record.write_text(record.read_text().replace(f"\n{node['rack']}\n", "\nother\n"))
    assert "edited" in shell.run(*changed(node, rack="other"), code=2)

    shutil.rmtree(folder)
    arena.unlink(missing_ok=True)
    shell.start(*changed(node, rack="other"), "--replace")
    shell.until(lambda: any(n["rack"] == "other" for n in shell.status()["nodes"]))


def test_a_folder_that_has_only_an_id_keeps_it_and_records_the_rest(shell):
    node = shell.up_small()["nodes"][0]
    shell.stop(node)
    record = Path(node["command"][node["command"].index("--dir") + 1]) / "node-id"
    whole = record.read_text()
    record.write_text(whole.splitlines(keepends=True)[0])
    shell.start(*changed(node))
    shell.until(lambda: record.read_text() == whole)


def test_without_room_for_its_arena_a_node_names_those_that_no_process_uses(shell):
    def start(folder):
        flags = ("--listen", shell.free_address(), "--etcd", shell.free_address())
        node = shell.start("node", "--rack=r", f"--dir={folder}", "--memory=1MiB", ANY_ID, *flags)
        arena = json.loads(node.stderr.readline())["message"].split()[-1]
        return node, Path(arena)

    (wiped, orphaned), (_, in_use) = start("wiped"), start("running")
    try:
        wiped.kill()
        wiped.wait()
        shutil.rmtree(shell.home / "wiped")
        too_much = shutil.disk_usage("/dev/shm").total + (1 << 20)
        error = shell.run("node", "--rack=r", "--dir=wiped", f"--memory={too_much}", ANY_ID, code=9)
    finally:
        orphaned.unlink()
        in_use.unlink()
    assert f"{orphaned} takes 1048576 bytes" in error
    assert str(in_use) not in error


def test_a_node_from_a_config_file_joins_and_keeps_its_incarnation_over_a_clean_stop(shell):
    cluster = shell.up_small()
    old = cluster["nodes"][0]
    shell.stop(old)
    (shell.home / "node.toml").write_text(
        f"""{GOOD}name = "{old["name"]}"
            cluster_id = "{cluster["id"]}"
            zone = "from-the-file"
            listen = "{old["address"]}"
            memory = "2MiB"
            repair_reserve = 0.1
            etcd = ["{cluster["etcd"][0]["address"]}"]"""
    )
    lives = []
    for word in (["--replace"], []):
        node = shell.start("node", "--config", "node.toml", "--rack", "from-the-flag", *word)
        shell.until(lambda: shell.status()["nodes_up"] == 3)
        lives.append(shell.status()["nodes"][0])
        node.terminate()
        assert node.wait(60) == 0
    assert (lives[0]["rack"], lives[0]["zone"]) == ("from-the-flag", "from-the-file")
    assert lives[0]["memory"]["capacity_bytes"] == 2 << 20
    assert lives[0]["incarnation"] == lives[1]["incarnation"]


@pytest.mark.parametrize(
    "text, complaint",
    [
        ('dir = "d"', "--rack"),
        ('rack = "r"', "--dir"),
        ("rack = ", "node.toml:1"),
        ('\ufeffrack = 1.10\r\ndir = "d"', 'write "1.10" or "1.1"'),
        (GOOD + "\tzone=0x1F# hex", 'write "0x1F" or "31"'),
        (GOOD + "memroy = 1", "node.toml:4: memroy"),
        (GOOD + 'memory = "lots"', "--memory"),
        (GOOD + "memory = 100", "--memory"),
        (GOOD + "memory = -1", "--memory"),
        (GOOD + 'listen = "7700"', "host:port"),
        (GOOD + 'listen = "0.0.0.0:7700"', "--advertise"),
        (GOOD + 'name = "two words"', "--name"),
        (GOOD + 'etcd = "https://"', "--etcd"),
        (GOOD + "tolerance = 50", "tolerance"),
        (GOOD + "critical_parity = 1", "critical_parity"),
        (GOOD + 'cluster_id = "shardkeep"', "16 hexadecimal digits"),
        (GOOD + "[zone]", "--zone"),
    ],
)
def test_a_bad_configuration_is_named_and_creates_nothing(shell, text, complaint):
    (shell.home / "node.toml").write_text(text)
    assert complaint in shell.run("node", "--config", "node.toml", code=2)
    assert [path.name for path in shell.home.iterdir()] == ["node.toml"]


def test_a_node_keeps_the_names_that_numbers_in_its_file_gave_it(shell):
    cluster = shell.up_small()
    old = cluster["nodes"][0]
    shell.stop(old)
    flags = {"dir": "d", "arena": "a", "memory": "2MiB", "cluster-id": cluster["id"]}
    flags |= {"listen": old["address"], "etcd": cluster["etcd"][0]["address"]}

    def racks_in(zone):
        return [node["rack"] for node in shell.status()["nodes"] if node["zone"] == zone]

    for text, zone in [("rack = 1.1\nzone = 7", "7"), ("rack = 1.10\nzone = 2.0", "2")]:
        (shell.home / "node.toml").write_text(text)
        node = shell.start("node", "--config=node.toml", *(f"--{k}={flags[k]}" for k in flags))
        shell.until(lambda zone=zone: racks_in(zone) == ["1.1"])
        node.terminate()
        assert node.wait(60) == 0


def test_a_damaged_id_is_not_replaced_silently(shell):
    (shell.home / "d").mkdir()
    (shell.home / "d/node-id").write_text("12ab")
    assert "damaged" in shell.run("node", "--rack", "r", "--dir", "d", "--arena", "a", code=2)


def test_an_arena_is_free_once_its_node_has_exited_although_a_monitor_reads_its_memory(shell):
    node = shell.up_small()["nodes"][0]
    shell.stop(node)
    for _ in range(30):
        process = shell.start_other(*node["command"])
        shell.until_ready([node])
        pages = [f"/proc/{process.pid}/smaps_rollup"] * 10_000
        monitor = subprocess.Popen(
            ["cat", *pages], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL
        )
        with monitor, open(node["arena"], "rb") as arena:
            time.sleep(0.03)
            process.kill()
            process.wait()
            fcntl.flock(arena, fcntl.LOCK_EX | fcntl.LOCK_NB)
