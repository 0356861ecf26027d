"""Each node has a volume of its own, and a `disk` that fits into it, as disks.md describes."""

import contextlib
import os
import random
import shutil
import subprocess

import pytest
from rig import Site, fill, outcomes

MIB = 1 << 20


@contextlib.contextmanager
def site_on_volumes(folder, kind, share, size="512M"):
    site, volumes = Site(3), []
    try:
        for i in site.racks:
            image, volume = folder / f"{i}.img", folder / f"volume-{i}"
            volume.mkdir()
            subprocess.run(["truncate", "-s", size, image], check=True)
            subprocess.run([f"mkfs.{kind}", "-q", image], check=True, capture_output=True)
            if subprocess.run(["mount", "-o", "loop", image, volume]).returncode != 0:
                pytest.skip(f"needs loop devices, and {kind} in the kernel")
            volumes.append(volume)
            image.unlink()
            mib = int(shutil.disk_usage(volume).free * share) // MIB
            site.flags[i] |= {"disk": f"{mib}MiB", "disk-dir": volume / "disk"}
        with site:
            yield site
    finally:
        for volume in volumes:
            subprocess.run(["umount", "-l", volume])


def ended(site):
    return {
        i: (site.processes[i].poll(), site.log(i).splitlines()[-1])
        for i in site.racks
        if site.has_ended(i)
    }


@pytest.mark.parametrize(
    ("kind", "share"),
    [
        pytest.param("xfs", 0.7, id="xfs"),
        pytest.param("xfs", 0.4, id="control_xfs_that_is_mostly_empty"),
        pytest.param("ext4", 0.7, id="control_ext4"),
    ],
)
def test_nodes_start_again_on_their_disks(kind, share, tmp_path):
    with site_on_volumes(tmp_path, kind, share) as site:
        names = fill(site, 10)
        site.cut_power(*site.racks)
        for i in site.racks:
            site.launch(i)
        assert all(site.is_ready(i, 60) for i in site.racks), ended(site)
        assert outcomes(site, names) == {"ok": 10}


@pytest.mark.parametrize("kind", ["btrfs", pytest.param("ext4", id="control_ext4")])
def test_overwrites_stay_within_the_space_that_a_node_has_allocated(kind, tmp_path):
    with site_on_volumes(tmp_path, kind, 0.9, "1G") as site:
        draw, data = random.Random(1), os.urandom(2 * MIB)
        session = site.connect(20).create("s")
        blocks = int(site.report()["room"]["bulk_bytes"] * 0.5) // MIB
        for _ in range(blocks):
            session.append(data[: draw.randrange(2 * MIB)])
        for _ in range(4 * blocks):
            session.write(draw.randrange(blocks), data[: draw.randrange(2 * MIB)])
        assert not ended(site)
