"""While etcd is full, whoever opens a replaced name finds the old session or the new one.

The new session is in use, and none of its nodes fails.
"""

import time

import pytest
import shardkeep
from rig import Site


@pytest.mark.parametrize("old_nodes", ["reboot", "control"])
@pytest.mark.known_bug("H3060", "Failed: (Unavailable|LostForNow)")
@pytest.mark.takes(60)
def test_the_new_session_can_be_resumed_again(old_nodes):
    old, new = range(9), range(9, 18)
    with Site(9, memory="8MiB") as site:
        site.connect().create("s").append(b"old", critical=True)
        site.start(*new)
        site.settle()
        site.kill(*old)
        time.sleep(6)
        draft = site.connect(30).create("s", draft=True)
        draft.append(b"new", critical=True)
        with pytest.raises(shardkeep.InDoubt):
            draft.publish(replace=True, timeout=6)
        draft.close()

        member = site.etcd("maintenance/status")["header"]["member_id"]
        site.etcd("maintenance/alarm", action="ACTIVATE", memberID=member, alarm="NOSPACE")
        for i in old:
            site.launch(i)
        time.sleep(6)
        session = site.connect(30).resume("s")
        assert session.read(0) == b"new"
        session.append(b"more", critical=True)

        if old_nodes == "reboot":
            site.cut_power(*old[:5])
            for i in old[:5]:
                site.launch(i)
        time.sleep(6)
        try:
            assert site.connect(20).resume("s").read(1) == b"more"
        except shardkeep.Error as error:
            pytest.fail(repr(error), pytrace=False)
