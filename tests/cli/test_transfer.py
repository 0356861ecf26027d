import os
import subprocess
import time

MIB = 1 << 20
INVALID, NOT_FOUND, EXISTS, UNAVAILABLE, FULL = 2, 3, 4, 6, 9


def test_a_session_goes_through_a_pipe_with_its_names_classes_and_options(shell):
    shell.up()
    data = os.urandom(40 * MIB)
    shell.run("put", "job", "-", "--critical", "--name", "prompt", "--ttl", 3600, stdin=b"hello")
    shell.run("put", "job", "-", "--block-size", "3MiB", stdin=data)
    export = shell.start("export", "job")
    assert (
        shell.start("import", "copy", "-", stdin=export.stdout).wait(200) == export.wait(200) == 0
    )
    for command in ("ls", "options", "get", "export"):
        assert shell.run(command, "copy") == shell.run(command, "job")
    assert shell.run("ls", "copy", "--versions") != shell.run("ls", "job", "--versions")

    shell.run("export", "job", "file")
    shell.run("import", "copy", "file", code=EXISTS)
    cut = (shell.home / "file").read_bytes()[:-1]
    assert "cut short" in shell.run("import", "cut", "-", stdin=cut, code=INVALID)
    shell.run("export", "unknown", "file", code=NOT_FOUND)
    shell.run("import", "copy", "file", "--replace")
    assert shell.run("ls") == b"copy\njob\n"


def test_a_replacement_keeps_a_time_to_live_that_was_set_during_its_upload(shell):
    shell.up_small()
    shell.run("put", "job", "-", "--ttl", 3600, stdin=b"old")
    put = shell.start("put", "job", "-", "--replace", "--block-size", 1, stdin=subprocess.PIPE)
    put.stdin.write(b"n" * 5000)
    put.stdin.flush()
    shell.until(lambda: shell.status()["memory"]["fragments"] > 1000)
    shell.run("options", "job", "--ttl", 86400)
    options = shell.run("options", "job")
    put.communicate(timeout=200)
    assert put.returncode == 0 and shell.run("options", "job") == options


def test_a_replacement_shows_only_once_it_is_whole_and_a_failed_one_changes_nothing(shell):
    shell.up_small()
    shell.run("put", "job", "-", "--replace", "--ttl", 3600, stdin=b"old")
    options = shell.run("options", "job")
    failure = shell.run("put", "job", "-", "--replace", stdin=bytes(30 * MIB), code=FULL)
    assert "not changed" in failure
    shell.until_holding(2)

    put = shell.start("put", "job", "-", "--replace", "--block-size", 1, stdin=subprocess.PIPE)
    put.stdin.write(b"n" * 5000)
    put.stdin.flush()
    shell.until(lambda: shell.status()["memory"]["fragments"] > 1000)
    assert shell.run("get", "job") == b"old"
    put.communicate(timeout=200)
    assert put.returncode == 0 and shell.run("get", "job") == b"n" * 5000
    assert shell.run("options", "job") == options

    put = shell.start("put", "job", "-", stdin=subprocess.PIPE)
    assert b"had 5000 blocks already" in put.communicate(b"more", timeout=200)[1]


def test_a_reader_of_a_session_that_is_replaced_is_not_told_that_the_name_is_free(shell):
    shell.up_small()
    for command in ("get", "export"):
        # That is more than the pipe and the reading ahead take.
        shell.run("put", "job", "-", "--replace", "--block-size", 100, stdin=bytes(1_200_000))
        reader = shell.start(command, "job")
        reader.stdout.read(1)
        shell.run("put", "job", "-", "--replace", stdin=b"new")
        time.sleep(1)  # Only then does a stream look at its session again.
        complaint = reader.communicate(timeout=200)[1]
        assert reader.returncode == UNAVAILABLE and b"replaced" in complaint
