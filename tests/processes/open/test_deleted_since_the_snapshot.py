"""`rm --lost` removes the sessions that were deleted since the snapshot that etcd went back to.

If the snapshot has caught one in the middle of a roll, resumes keep saying *lost for now*, and the
command fails. The snapshot is taken while a reboot makes the sessions roll. The control takes it
afterwards.
"""

import signal
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from rig import Site, fill, until
from rolling_back import roll_back, run, snapshot


@pytest.mark.parametrize("case", ["during_the_rolls", "control"])
@pytest.mark.known_bug("H3059", r"assert \(code, site.run.*lost.for.now")
@pytest.mark.takes(90)
def test_rm_lost_removes_the_sessions_that_were_deleted_since_the_snapshot(case):
    site = Site(4)
    for i in site.racks:
        site.flags[i]["nice"] = 19  # So that the test sees the rolls begin.
    with site:
        names = fill(site, 300)
        site.cut_power(3)
        before = site.bytes_in_etcd()
        site.launch(3)
        while site.bytes_in_etcd() < before + 500 + 2 * len(names):  # Some have reserved an extent.
            pass
        if case == "control":
            site.settle()
        for how in (signal.SIGSTOP, signal.SIGCONT):  # Or the rolls might end before the snapshot.
            for i in site.racks:
                site.processes[i].send_signal(how)
            if how == signal.SIGSTOP:
                file = snapshot(site, "snapshot")
        site.settle()
        list(ThreadPoolExecutor(8).map(site.connect(30).delete, names))
        until(lambda: site.report()["memory"]["fragments"] == 0, 60)
        time.sleep(5)

        roll_back(site, file)
        run(site, "accept-restore")
        assert run(site, "accept-restore", "--without-newer-nodes")[0] == 0
        time.sleep(2)
        code, said = run(site, "rm", "--lost")
        assert (code, site.run("ls")) == (0, ""), said[-400:]
