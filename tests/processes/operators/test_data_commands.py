"""The commands of the `shardkeep` program that store and fetch data."""

import json
import os
import signal
import subprocess
import tempfile
import time
from contextlib import contextmanager

import pytest
from rig import PROGRAM, Rig, Site, until


def run(*words, **options):
    return subprocess.run(
        [PROGRAM, *map(str, words)],
        **{"stdout": subprocess.PIPE, "stderr": subprocess.PIPE, **options},
    )


@pytest.fixture(scope="module")
def rig():
    with Rig(24900) as rig:
        yield rig


@contextmanager
def frozen(rig, nodes):
    for i in nodes:
        rig.processes[i].send_signal(signal.SIGSTOP)
    try:
        yield
    finally:
        for i in nodes:
            rig.processes[i].send_signal(signal.SIGCONT)


@contextmanager
def local_cluster(*flags):
    with tempfile.TemporaryDirectory() as folder:
        output = run("up", "--dir", folder, "--detach", *flags, check=True, text=True).stdout
        try:
            yield output.split("SHARDKEEP_SEEDS=")[1].split()[0]
        finally:
            run("down", "--dir", folder)


def test_a_put_that_exits_as_unavailable_can_be_tried_again(rig):
    """errors.md: "A write that fails with any code but in_doubt did not happen", and for exit code
    6, "Try again"."""
    file, flags = os.urandom(1_500_000), ["--seeds", rig.seeds, "--block-size=1000", "--timeout=2"]
    put = subprocess.Popen([PROGRAM, "put", "again", "-", *flags], stdin=subprocess.PIPE)
    put.stdin.write(file[:1_100_000])
    put.stdin.flush()
    until(lambda: run("ls", "again", "--seeds", rig.seeds).stdout.count(b"bulk") >= 1024)
    time.sleep(0.5)
    with frozen(rig, rig.racks):
        put.communicate(file[1_100_000:])
    assert put.returncode in (6, 7)
    if put.returncode == 6:
        until(lambda: run("put", "again", "-", *flags[:3], input=file).returncode == 0)
        assert len(run("get", "again", "--seeds", rig.seeds, check=True).stdout) == len(file)


@pytest.mark.parametrize(
    "command",
    ["ls", "ls listed", "status", "token", "get listed"],
    ids=lambda c: c.replace("get listed", "control"),
)
def test_a_command_whose_output_is_lost_does_not_exit_with_0(rig, command, tmp_path):
    run("put", "listed", "-", "--seeds", rig.seeds, input=b"data", check=True)
    run("certs", tmp_path, check=True)
    flags = [tmp_path, "--admin"] if command == "token" else ["--seeds", rig.seeds]
    with open("/dev/full", "w") as full_disk:
        assert run(*command.split(), *flags, stdout=full_disk).returncode != 0


@pytest.mark.parametrize("is_closed", [True, False], ids=["closed", "control"])
def test_a_get_without_a_standard_output_does_not_exit_with_0(rig, is_closed):
    """Eight bytes are what an eventfd takes, if one has got the stream's number."""
    name = f"eight-{is_closed}"
    run("put", name, "-", "--seeds", rig.seeds, input=b"12345678", check=True)
    close = (lambda: os.close(1)) if is_closed else None
    assert (run("get", name, "--seeds", rig.seeds, preexec_fn=close).returncode != 0) == is_closed


def test_a_get_into_a_private_file_leaves_no_copy_that_others_can_read(rig, tmp_path):
    """The draft has the umask's mode until it is complete, and stays for good after Ctrl-C or
    SIGTERM."""
    run(
        "put",
        "private",
        "-",
        "--seeds",
        rig.seeds,
        "--block-size=6",
        input=b"secret" * 20_000,
        check=True,
    )
    (tmp_path / "file").touch(mode=0o600)
    get = subprocess.Popen(
        [PROGRAM, "get", "private", tmp_path / "file", "--seeds", rig.seeds], umask=0o022
    )
    while get.poll() is None and not any(file.stat().st_size for file in tmp_path.iterdir()):
        pass
    get.terminate()
    get.wait()
    assert [file.name for file in tmp_path.iterdir() if file.stat().st_mode & 0o077] == []


@pytest.mark.parametrize("length", [255, 250], ids=["255", "control"])
def test_a_tenant_can_use_a_name_of_255_bytes(length, tmp_path):
    """The client puts "acme/" in front, and then says "a name has 1 to 255 bytes". A tenant's name
    may have 63."""
    run("certs", tmp_path, check=True)
    token = run("token", tmp_path, "--tenant=acme", check=True, text=True).stdout
    with local_cluster("--racks=3", "--tolerance=1", "--memory=32MiB", "--tls", tmp_path) as seeds:
        env = {
            "SHARDKEEP_SEEDS": seeds,
            "SHARDKEEP_TLS": str(tmp_path / "ca.pem"),
            "SHARDKEEP_TOKEN": token,
        }
        assert run("put", "n" * length, "-", input=b"data", env=env).stderr == b""


@pytest.mark.skipif("LONG" not in os.environ, reason="takes ten minutes and 12 GB: set LONG=1")
@pytest.mark.takes(600)
def test_a_session_takes_as_many_blocks_as_limits_md_says():
    """It is *full* after about 3.4 million: "the session has as many extents as it may"."""
    with local_cluster("--racks=16", "--memory=768MiB") as seeds:
        assert (
            run("put", "s", "-", "--block-size=1", "--seeds", seeds, input=bytes(4_194_304)).stderr
            == b""
        )


# `shardkeep get --help` says that FILE is "replaced only on success".


@pytest.mark.parametrize("case", ["through_a_link", "control_to_the_file"])
@pytest.mark.takes(20)
def test_a_get_that_fails_leaves_the_file_as_it_was(case, tmp_path):
    (tmp_path / "file").write_bytes(b"the last good copy")
    (tmp_path / "link").symlink_to("file")
    with Site() as site:
        site.connect().create("s").append(bytes(100))
        holders = lambda: [
            int(n["name"][5:]) for n in site.report()["nodes"] if n["memory"]["fragments"]
        ]
        until(lambda: len(holders()) == 10)
        site.cut_power(*holders()[:3])
        assert (
            run(
                "get", "s", tmp_path / ("link" if "link" in case else "file"), "--seeds", site.seeds
            ).returncode
            == 11
        )
    assert (tmp_path / "file").read_bytes() == b"the last good copy"


@pytest.fixture
def site():
    with Site(racks=3) as site:
        yield site


def options_of(site, session):
    return json.loads(run("options", session, "--json", "--seeds", site.seeds, check=True).stdout)


def test_a_put_gives_its_time_to_live_to_a_session_that_exists(site):
    def put(*flags):
        run("put", "s", "-", *flags, "--seeds", site.seeds, input=b"data", check=True)
        return options_of(site, "s")["ttl"]

    assert [put("--ttl=600"), put("--ttl=900.5"), put(), put("--ttl=none")] == [
        600,
        900.5,
        900.5,
        None,
    ]


def test_options_are_shown_without_fencing_and_a_time_to_live_can_be_set(site):
    owner = (client := site.connect()).create("s", critical_last=2, evictable=True)
    expected = {"critical_first": 0, "critical_last": 2, "ttl": None, "evictable": True}
    assert options_of(site, "s") == expected | {"forkable": False}
    for bad in ("0", "-1", "nan", "soon", ""):
        assert run("options", "s", "--ttl", bad, "--seeds", site.seeds).returncode == 2
    assert run("options", "other", "--ttl=1", "--seeds", site.seeds).returncode == 3
    assert owner.append(b"x") == 0
    run("options", "s", "--ttl=1", "--seeds", site.seeds, check=True)
    assert until(lambda: client.sessions() == [], 60)


@pytest.mark.parametrize(
    "flag", ["--name=" + "n" * 256, "--block-size=17MiB"], ids=["name", "control"]
)
def test_an_invalid_put_fences_nobody_and_creates_nothing(site, flag):
    owner = (client := site.connect()).create("live")
    for session in ("live", "new"):
        assert run("put", session, "-", flag, "--seeds", site.seeds, input=b"data").returncode == 2
    assert (owner.append(b"x"), client.sessions()) == (0, ["live"])


def test_a_put_refuses_to_call_a_session_evictable_that_is_not(site):
    owner = site.connect().create("live")
    for session, code in [("live", 2), ("new", 0), ("new", 0)]:
        put = run("put", session, "-", "--evictable", "--seeds", site.seeds, input=b"data")
        assert put.returncode == code
    assert owner.append(b"x") == 0


@pytest.mark.parametrize(
    "case, code", [("taken name", 4), ("unreadable input", 2), ("too many blocks", 2)]
)
def test_a_put_that_could_only_fail_fences_nobody_and_creates_nothing(site, tmp_path, case, code):
    owner = (client := site.connect()).create("live")
    owner.append(b"x", name="taken")
    (file := tmp_path / "file").write_bytes(bytes(5 << 20))
    flags = {
        "taken name": [file, "--name=taken"],
        "unreadable input": ["-"],
        "too many blocks": [file, "--block-size=1"],
    }[case]
    with file.open("ab") as only_writable:
        for session in ("live",) if case == "taken name" else ("live", "new"):
            put = run("put", session, *flags, "--seeds", site.seeds, stdin=only_writable)
            assert put.returncode == code, put.stderr
    assert (owner.append(b"x"), client.sessions()) == (1, ["live"])


def test_a_put_of_an_empty_file_keeps_its_name(site):
    run("put", "s", "-", "--name=empty", "--seeds", site.seeds, input=b"", check=True)
    assert site.connect().open("s").list() == [(0, 0, False, "empty")]
