"""`ok-to-stop` must not pass over a session whose manifest is damaged."""

import base64
import subprocess
import time

import pytest
from rig import PROGRAM, Site, fill, outcomes


def may_stop(site, i, seconds):
    deadline = time.time() + seconds
    command = [PROGRAM, "ok-to-stop", f"rack-{i}", "--seeds", site.seeds]
    while subprocess.run(command, capture_output=True).returncode != 0:
        if time.time() > deadline:
            return False
        time.sleep(1)
    return True


@pytest.mark.parametrize("case", ["damaged", "control"])
@pytest.mark.takes(70)
def test_reboots_that_are_allowed_spare_a_session_whose_manifest_can_be_put_back(case):
    with Site(racks=4) as site:
        names = fill(site, 5)
        pairs = site.etcd("kv/range", key=b"shardkeep/", range_end=b"shardkeep0")["kvs"]
        stored = {base64.b64decode(p["key"]): base64.b64decode(p.get("value", "")) for p in pairs}
        key = next(key for key in stored if key.endswith(b"/sessions/s0"))
        if case == "damaged":
            site.etcd("kv/put", key=key, value=b"\x0a\x01\xff")
        for i in site.racks:  # An upgrade, say. The nodes forget their copies of the manifest.
            site.stop(i)
            site.launch(i)
            time.sleep(4)
        allowed = []
        for i in site.racks:
            if not may_stop(site, i, 30):
                break
            allowed.append(i)
            site.cut_power(i)
            site.launch(i)
            time.sleep(4)
        if case == "damaged":
            site.etcd("kv/put", key=key, value=stored[key])  # As `status` advises.
        assert outcomes(site, names) == {"ok": 5}, f"ok-to-stop allowed the reboots of {allowed}"
