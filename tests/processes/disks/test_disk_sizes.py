"""Disks are sized as memory is, and the cluster holds as much as they do (operating/disks.md).
A running cluster can gain disks, or larger ones."""

import subprocess

import pytest
import rig

DATA_BYTES = 36 << 20
SIZES = pytest.mark.parametrize("size", [65536, 1024], ids=["control_64_KiB", "1_KiB"])


def write(site, size):
    client = site.connect(60)
    for number in range(36):
        with client.create(f"s{number}") as session:
            session.append_batch([b"x" * size] * (DATA_BYTES // 36 // size), critical=True)


@pytest.mark.parametrize("store", ["control_memory", "disk"])
def test_a_disk_takes_what_half_as_much_memory_takes(store):
    site = rig.Site(14, memory="24MiB")
    for i in site.racks if store == "disk" else ():
        site.flags[i]["disk"] = "48MiB"
    with site:
        try:
            write(site, 1024)
        finally:
            print(site.status())


@SIZES
def test_a_node_gains_a_disk_of_twice_its_memory(size):
    with rig.Site(14, memory="24MiB") as site:
        write(site, size)
        print(site.status())
        site.stop(0)
        site.launch(0, disk="48MiB")
        assert site.is_ready(0, 60), site.log(0)[-200:]


@pytest.mark.parametrize("blocks", [0, 4000], ids=["control_empty_index", "with_an_index"])
def test_a_node_takes_a_larger_disk_that_fits(blocks, tmp_path):
    size = f"size={(128 << 20) + (256 << 10)}"
    subprocess.run(["mount", "-t", "tmpfs", "-o", size, "tmpfs", tmp_path], check=True)
    site = rig.Site(3, memory="16MiB")
    for i in site.racks:
        site.flags[i]["disk"] = "64MiB"
    site.flags[0]["disk-dir"] = tmp_path
    with site:
        with site.connect().create("a") as session:
            for _ in range(blocks):
                session.append(b"x" * 200, critical=True)
        site.stop(0)
        site.launch(0, disk="128MiB")
        assert site.is_ready(0, 30), site.log(0)[-200:]
