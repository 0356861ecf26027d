"""etcd goes back under its old token while the nodes are down, and another program uses it."""

import base64
import re
import shutil

import pytest
from rig import Site, until
from test_procedure import restore_snapshot, save_snapshot
from test_second_rollback import complaint_of_status

OLD_TOKEN = "etcd-cluster"  # etcd's default. A snapshot is restored with its name as the token.


def header_of_a_write(site: Site) -> dict:
    return site.etcd("kv/put", key=b"another/program", value=b"x")["header"]


def landmarks(site: Site) -> int:
    keys = site.etcd("kv/range", key=b"shardkeep/", range_end=b"shardkeep0")["kvs"]
    return sum(b"/landmarks/" in base64.b64decode(entry["key"]) for entry in keys)


def copy_folder(site: Site, name: str) -> None:
    site.kill("etcd")
    shutil.copytree(site.dir / "etcd", site.dir / name)
    site.start_etcd()


def put_folder_back(site: Site, name: str) -> None:
    shutil.rmtree(site.dir / "etcd")
    shutil.copytree(site.dir / name, site.dir / "etcd")
    site.start_etcd()


# How etcd is saved, how it goes back, and how the nodes notice that.
WAYS_BACK = {
    "restore": (save_snapshot, restore_snapshot, "it has a new log|it has lost the change"),
    "copy": (copy_folder, put_folder_back, "it has lost the change"),
}


@pytest.mark.parametrize("way", WAYS_BACK)
@pytest.mark.parametrize("flags", [{}, {"disk": "64MiB"}], ids=["memory", "disks"])
@pytest.mark.takes(20)
def test_nodes_keep_a_later_session_for_a_newer_snapshot(flags, way):
    save, go_back, sign = WAYS_BACK[way]
    site = Site(3, memory="16MiB")
    for i in site.racks:
        site.flags[i].update(flags)
    with site:
        save(site, OLD_TOKEN)
        site.connect().create("later").append(b"new", critical=True)
        until(lambda: landmarks(site) == 3, 60)
        save_snapshot(site, "newer")
        site.stop(*site.racks)
        last = header_of_a_write(site)

        site.kill("etcd")
        go_back(site, OLD_TOKEN)
        assert header_of_a_write(site)["cluster_id"] == last["cluster_id"]
        while int(header_of_a_write(site)["revision"]) <= int(last["revision"]):
            pass
        for i in site.racks:
            site.launch(i)
        until(lambda: all(re.search(sign, site.log(i)) for i in site.racks), 60)
        until(lambda: "`shardkeep accept-restore`" in complaint_of_status(site), 60)

        site.kill("etcd")
        restore_snapshot(site, "newer")
        site.run("accept-restore")
        assert bytes(site.connect(30).resume("later").read(0)) == b"new"
