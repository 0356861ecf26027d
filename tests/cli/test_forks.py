import json

INVALID, NOT_FOUND, EXISTS = 2, 3, 4


def test_a_session_is_snapshotted_forked_and_rewound(shell):
    shell.up_small()
    shell.run("put", "job", "-", "--forkable", "--name", "prompt", stdin=b"hello")
    listing = shell.run("ls", "job", "--versions")
    first = int(shell.run("snapshot", "job", "--label", "turn 1"))
    shell.run("put", "job", "-", stdin=b" world")
    assert json.loads(shell.run("snapshots", "job", "--json")) == [
        {"id": str(first), "label": "turn 1", "blocks": 1}
    ]
    assert shell.run("get", "job", "--snapshot", first) == b"hello"
    assert shell.run("ls", "job", "--versions", "--snapshot", first) == listing

    shell.run("fork", "job", first, "child", "--ttl", 600)
    shell.run("fork", "job", first, "child", code=EXISTS)
    assert shell.run("export", "job", "--snapshot", first) != shell.run("export", "job")
    shell.run("rewind", "job", first)
    assert shell.run("ls", "job", "--versions") == listing
    second = int(shell.run("snapshot", "job", "--keep-last", 1))
    assert shell.run("snapshots", "job").split()[3:] == [b"%d" % second, b"1"]
    shell.run("drop", "job", second)
    shell.run("rm", "job")
    assert shell.run("get", "child") == b"hello"
    assert json.loads(shell.run("options", "child", "--json"))["ttl"] == 600


def test_a_mistake_is_named_and_fences_nobody(shell):
    shell.up_small()
    shell.run("put", "plain", "-", stdin=b"data")
    shell.run("put", "job", "-", "--forkable", stdin=b"data")
    for words in (["snapshot"], ["snapshot", "--keep-last", 1], ["put", "-", "--forkable"]):
        assert "forkable" in shell.run(words[0], "plain", *words[1:], stdin=b"x", code=INVALID)
    assert "forkable" in shell.run("put", "job", "-", "--replace", stdin=b"x", code=INVALID)
    assert "snapshot's id" in shell.run("fork", "job", "turn 1", "child", code=INVALID)
    for words in (["drop", "job", 7], ["rewind", "job", 7], ["fork", "job", 7, "child"]):
        assert "no such snapshot" in shell.run(*words, code=NOT_FOUND)
    assert shell.run("ls") == b"job\nplain\n" and shell.run("get", "job") == b"data"


def test_a_rewind_beyond_a_commits_limits_fences_nobody(shell):
    shell.up_small()
    shell.run("put", "job", "-", "--forkable", stdin=b"x")
    few = int(shell.run("snapshot", "job"))
    shell.run("put", "job", "-", "--block-size", 1, stdin=bytes(16_384))
    most = int(shell.run("snapshot", "job"))
    shell.run("put", "job", "-", stdin=b"y")
    too_many = int(shell.run("snapshot", "job"))
    shell.run("rewind", "job", few)
    shell.run("put", "job", "-", "--owner", "host-1", stdin=b"z")
    assert "fork it instead" in shell.run("rewind", "job", too_many, code=INVALID)
    assert shell.run("ls", "-l").endswith(b"=host-1\n")
    shell.run("rewind", "job", most)
    assert shell.run("get", "job") == b"x" + bytes(16_384)


def test_usage_takes_no_prefix_for_a_part_of_a_stored_name(shell):
    """A forkable session is stored under its name and "~id~...", which a token's prefix could match."""
    shell.up_small()
    shell.run("put", "job", "-", "--forkable", stdin=b"data")
    assert b"job" in shell.run("du", "--sessions", "--prefix", "job")
    assert b"job" not in shell.run("du", "--sessions", "--prefix", "job~")


def test_put_and_fork_give_a_label(shell):
    shell.up_small()
    shell.run("put", "job", "-", "--forkable", "--owner", "host-1", stdin=b"data")
    shell.run("fork", "job", int(shell.run("snapshot", "job")), "child", "--owner", "host-2")
    shell.run("put", "other", "-", "--replace", "--owner", "host-3", stdin=b"data")
    assert [line.split(b"=")[-1] for line in shell.run("ls", "-l").splitlines()[1:]] == [
        b"host-2",
        b"host-1",
        b"host-3",
    ]
    shell.run("put", "job", "-", "--owner", "host-4", stdin=b"more")
    assert "255" in shell.run("put", "job", "-", "--owner", "", stdin=b"x", code=INVALID)
    assert shell.run("ls", "-l", "--prefix", "job").endswith(b"=host-4\n")
