"""A system call that fails at a node's start proves nothing about the file, so all are kept."""

import contextlib
import subprocess
from pathlib import Path

import pytest
import rig

UNAVAILABLE = 6  # The service starts the node again after this exit code.


@contextlib.contextmanager
def failing(site, i, file, scratch):
    if file == "table":
        source, library = Path(__file__).with_name("failing_stat.c"), scratch / "stat.so"
        subprocess.run(["cc", "-shared", "-fPIC", "-o", library, source], check=True)
        with pytest.MonkeyPatch.context() as patch:
            patch.setenv("LD_PRELOAD", str(library))
            yield
    else:
        path = site.dir / f"node-{i}" / file
        aside = path.rename(site.dir / "aside")
        path.symlink_to("/proc/self/mem")  # It opens, and a read fails with EIO.
        yield
        aside.replace(path)


@pytest.mark.parametrize("file", ["table", "node-id", "etcd-id", "last-start"])
def test_sessions_come_back_once_the_error_has_passed(file, tmp_path):
    site = rig.Site(3, memory="16MiB")
    for i in site.racks:
        site.flags[i]["disk"] = "32MiB"
    with site:
        names = rig.fill(site, 3)
        site.stop(*site.racks)
        site.start(*site.racks)  # This turns the index's log into a table.
        site.cut_power(*site.racks)
        for i in site.racks:
            with failing(site, i, file, tmp_path):
                site.launch(i)
                assert not site.is_ready(i, 60)
            assert site.processes[i].poll() == UNAVAILABLE, site.log(i)
            assert "damaged" not in site.log(i) and "counts as blank" not in site.log(i)
        site.start(*site.racks)
        assert rig.outcomes(site, names) == {"ok": 3}
