"""A backup that has succeeded is exact, on disk, and open to nobody new, whoever wrote it."""

import os
import stat
import struct
import subprocess
import sys
import tempfile
from pathlib import Path

import pytest
from rig import PROGRAM, Site

sys.path.append(str(Path(__file__).parents[2] / "cli"))
import volatile_disk

SCRIPT = "import shardkeep, sys; shardkeep.connect(sys.argv[2]).open('s').export(sys.argv[1])"
ACCESS_LIST, DEFAULT_LIST = "system.posix_acl_access", "system.posix_acl_default"
by_each = pytest.mark.parametrize("by", ["export", "get", "python"])


@pytest.fixture
def site():
    with Site(3) as site:
        site.connect().create("s").append(os.urandom(1 << 20))
        yield site


def back_up(site, by, file, **options):
    python, program = [sys.executable, "-c", SCRIPT, file], [PROGRAM, by, "s", file, "--seeds"]
    subprocess.run([*(python if by == "python" else program), site.seeds], check=True, **options)


@pytest.mark.skipif(not volatile_disk.is_possible(), reason="needs root, FUSE and loop devices")
@pytest.mark.parametrize("way", ["new_file", "over_an_earlier_backup", "redirected"])
@by_each
def test_a_finished_backup_outlives_a_power_cut(site, tmp_path, by, way):
    folder = tmp_path / "backups"
    folder.mkdir()
    disk = volatile_disk.VolatileDisk(tmp_path / "scratch", folder, 64)
    file = folder / "s.skx"
    disk.switch_on()
    try:
        # By default ext4 flushes a file that is renamed over another, but POSIX does not ask it to.
        subprocess.run(["mount", "-o", "remount,noauto_da_alloc", folder], check=True)
        if way == "over_an_earlier_backup":
            file.write_bytes(b"the earlier backup")
            subprocess.run(["sync", "--file-system", file], check=True)
        if way == "redirected":
            with file.open("wb") as output:
                back_up(site, by, "/dev/stdout" if by == "python" else "-", stdout=output)
        else:
            back_up(site, by, file)
        whole = file.read_bytes()
        disk.cut_power()
        disk.unmount()
        disk.switch_on()
        left = file.read_bytes()
    finally:
        disk.unmount()
    assert len(whole) >= 1 << 20
    assert (len(left), left == whole) == (len(whole), True)


@pytest.mark.parametrize("by", ["export", "python"])
def test_an_export_to_a_descriptors_path_reaches_the_open_file(site, tmp_path, by):
    with tempfile.TemporaryFile(dir=tmp_path) as file:
        back_up(site, by, "/dev/stdout", stdout=file)
        assert not list(tmp_path.iterdir())
        file.seek(0)
        client = site.connect()
        assert client.import_session("copy", file).read(0) == client.open("s").read(0)


@pytest.mark.parametrize(
    ("path", "mode"), [("/dev/stdout", "ab"), ("/dev/stdout", "wb"), ("/dev/fd/{}", "ab")]
)
@by_each
def test_a_backup_to_a_redirected_output_keeps_what_others_write(site, tmp_path, by, path, mode):
    back_up(site, by, tmp_path / "alone")
    with (tmp_path / "log").open(mode, buffering=0) as log:
        log.write(b"before")
        back_up(site, by, path.format(log.fileno()), stdout=log, pass_fds=[log.fileno()])
        log.write(b"after")
    is_whole = Path(log.name).read_bytes() == b"before%bafter" % (tmp_path / "alone").read_bytes()
    assert is_whole


@by_each
def test_a_backup_keeps_the_owner_and_the_group_of_the_file_that_it_replaces(site, tmp_path, by):
    file = tmp_path / "s.skx"
    file.touch()
    os.chown(file, 4001, 4002)
    file.chmod(0o640)
    back_up(site, by, file)
    now = file.stat()
    assert (now.st_uid, now.st_gid, stat.S_IMODE(now.st_mode)) == (4001, 4002, 0o640)


@by_each
def test_a_backup_has_the_access_list_of_the_file_that_it_replaces(site, tmp_path, by):
    owner, user, group, mask, others = 1, 2, 4, 16, 32
    entries = [(owner, 6, -1), (user, 4, 4001), (group, 0, -1), (mask, 4, -1), (others, 0, -1)]
    one_more_reader = struct.pack("<I", 2) + b"".join(struct.pack("<HHi", *e) for e in entries)
    listed, plain = tmp_path / "listed", tmp_path / "plain"
    for file in listed, plain:
        file.touch(0o640)
    os.setxattr(listed, ACCESS_LIST, one_more_reader)
    back_up(site, by, listed)
    assert os.getxattr(listed, ACCESS_LIST) == one_more_reader
    os.setxattr(tmp_path, DEFAULT_LIST, one_more_reader)
    back_up(site, by, plain)
    assert ACCESS_LIST not in os.listxattr(plain)


@by_each
def test_a_backup_follows_no_link_that_the_kernel_refuses_to_follow(site, tmp_path, by):
    folder, target = tmp_path / "guarded", tmp_path / "target"
    folder.mkdir()
    target.write_bytes(b"precious")
    subprocess.run(["mount", "-t", "tmpfs", "-o", "nosymfollow", "none", folder], check=True)
    try:
        (folder / "link").symlink_to(target)
        with pytest.raises(subprocess.CalledProcessError):
            back_up(site, by, folder / "link")
    finally:
        subprocess.run(["umount", folder], check=True)
    assert target.read_bytes() == b"precious"


def test_python_raises_the_systems_own_error_and_makes_a_private_file(site, tmp_path):
    session = site.connect().open("s")
    with pytest.raises(FileNotFoundError, match="missing/s.skx"):
        session.export(tmp_path / "missing/s.skx")
    with pytest.raises(IsADirectoryError):
        session.export(tmp_path)
    session.export(tmp_path / "s.skx")
    assert [stat.S_IMODE(file.stat().st_mode) for file in tmp_path.iterdir()] == [0o600]
