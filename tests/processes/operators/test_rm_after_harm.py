"""`rm --lost` prints what it deletes, and `rm` gives up a session whose manifest is damaged."""

import base64
import signal
import subprocess

import pytest
from rig import PROGRAM, Site, fill, until


@pytest.mark.parametrize("is_interrupted", [True, False], ids=["ctrl_c", "control"])
def test_rm_lost_prints_all_that_it_has_deleted(is_interrupted):
    with Site(3, memory="128MiB") as site:
        names = set(fill(site, 3000))
        site.cut_power(*site.racks)
        site.start(*site.racks)
        client = site.connect()
        rm = subprocess.Popen(
            [PROGRAM, "rm", "--lost", "--seeds", site.seeds], stdout=subprocess.PIPE
        )
        if is_interrupted:
            until(lambda: len(list(client.sessions())) < 2500)
            rm.send_signal(signal.SIGINT)
        printed = set(rm.communicate()[0].decode().split())
        unreported = len(names - set(client.sessions()) - printed)
        assert unreported <= 100  # Some were under way.


@pytest.mark.parametrize("flags", [["--replace"], []], ids=["began_as_a_draft", "control"])
def test_rm_takes_the_name_that_ls_shows(flags):
    with Site(3) as site:
        site.run("put", "agent", __file__, *flags)
        pairs = site.etcd("kv/range", key=b"shardkeep/", range_end=b"shardkeep0")["kvs"]
        keys = [base64.b64decode(pair["key"]) for pair in pairs]
        site.etcd(
            "kv/put", key=max(key for key in keys if b"/sessions/agent" in key), value=b"junk"
        )
        assert site.run("ls") == "agent\n"
        site.run("rm", "agent", "--timeout=10")
        assert site.run("ls") == ""
