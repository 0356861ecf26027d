import os
import pty
import re
import signal
import subprocess
import time

MIB = 1 << 20


def test_files_go_in_and_come_out_the_same(shell):
    shell.up()
    first, second = os.urandom(3 * MIB + 1), os.urandom(40 * MIB)
    (shell.home / "first").write_bytes(first)
    shell.run("put", "job", "first", "--critical", "--name", "prompt")
    shell.run("put", "job", "-", stdin=second)
    shell.run("put", "empty", "-")

    shell.run("get", "job", "copy")
    assert (shell.home / "copy").read_bytes() == first + second
    assert shell.run("get", "job", "--critical") == first
    assert shell.run("get", "empty") == b""

    assert shell.run("ls") == b"empty\njob\n"
    header, empty, job = (line.split() for line in shell.run("ls", "-l").decode().splitlines())
    assert header == ["BLOCKS", "SIZE", "AGE", "NAME"] and empty[:2] == ["0", "0"]
    assert re.fullmatch(r"[1-9]\d* [\d.]+ .iB \d+[sm] job", " ".join(job))
    rows = [line.split() for line in shell.run("ls", "job").decode().splitlines()[1:]]
    assert rows[:3] == [
        ["0", str(2 * MIB), "critical", "prompt"],
        ["1", str(MIB + 1), "critical"],
        ["2", str(2 * MIB), "bulk"],
    ]
    assert len(rows) == 22
    shell.run("rm", "job")
    assert shell.run("ls") == b"empty\n"


def test_each_kind_of_failure_has_its_exit_code_and_changes_nothing(shell):
    shell.up_small()
    for command in ("get", "ls", "rm"):
        shell.run(command, "unknown", code=3)
    assert "No such file" in shell.run("put", "job", "missing", code=2)
    shell.run("put", "job", ".", code=2)
    shell.run("put", "job", "-", "--block-size", "17MiB", code=2)
    shell.run("ls", "--seeds", "nonsense", code=2)
    shell.run("ls", "--seeds", "127.0.0.1:1", "--timeout", 0.3, code=6)
    assert shell.run("ls") == b""

    data = os.urandom(40 * MIB)
    (shell.home / "data").write_bytes(data)
    assert "were stored" in shell.run("put", "job", "data", code=9)
    kept = shell.run("get", "job")
    assert kept and data.startswith(kept)
    assert "No space" in shell.run("get", "job", "/dev/full", code=2)


def test_a_lost_session_leaves_the_old_copy_of_the_file_alone(shell):
    cluster = shell.up("--racks", 14)
    shell.run("put", "job", "-", stdin=os.urandom(MIB))
    shell.until_holding(10)
    (shell.home / "copy").write_text("old")
    held = {node["name"]: node["memory"]["fragment_bytes"] for node in shell.status()["nodes"]}
    holders = [node for node in cluster["nodes"] if held[node["name"]] > 0]
    for node in holders[:6]:
        os.kill(node["pid"], signal.SIGKILL)
    assert "block 0 is lost" in shell.run("get", "job", "copy", code=5)
    os.kill(holders[6]["pid"], signal.SIGKILL)  # No majority is left (R8).
    assert "the end of its log is unknown" in shell.run("get", "job", "copy", code=5)
    shell.run("get", "job", "copy", "--seeds", holders[0]["address"], "--timeout", 1, code=6)
    assert (shell.home / "copy").read_text() == "old"
    assert list(shell.home.glob("copy.*")) == []
    shell.run("rm", "job", "--force")


def test_a_long_transfer_shows_a_progress_bar_on_a_terminal(shell):
    shell.up()
    shell.run("put", "job", "-", stdin=bytes(8 * MIB))
    screen, terminal = pty.openpty()
    get = shell.start("get", "job", stderr=terminal)
    get.stdout.read(1)
    time.sleep(0.3)  # A slow reader makes the transfer long.
    get.stdout.read()
    assert get.wait(60) == 0
    os.close(terminal)
    assert b"#] 100%  8.0 MiB" in os.read(screen, 65536)
    os.close(screen)


def test_the_example_builds_against_the_installed_library_and_runs(shell):
    prefix, build = shell.home / "prefix", shell.home / "example"
    for command in (
        ["cmake", "--install", shell.build, "--prefix", prefix],
        ["cmake", "-S", shell.root / "examples", "-B", build, f"-DCMAKE_PREFIX_PATH={prefix}"],
        ["cmake", "--build", build],
        [prefix / "bin/shardkeep", "--version"],
    ):
        subprocess.run(command, check=True)
    shell.up()
    assert subprocess.check_output([build / "hand_over"], env=shell.env, text=True) == (
        "block 0: the prompt\nblock 2: step 2\nblock 3: step 3, revised\nthe old owner is fenced\n"
    )


def test_the_demo_keeps_its_promises_and_leaves_nothing_behind(shell):
    env = shell.env | {"TMPDIR": str(shell.home)}
    story = subprocess.check_output([shell.build / "shardkeep-demo"], env=env, text=True)
    assert "MiB of fragments were rebuilt" in story and "Every promise held" in story
    assert list(shell.home.iterdir()) == []
