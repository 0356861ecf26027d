"""Whatever collects the nodes' logs has stopped reading, and its pipes are full.

Nothing shows, since a healthy node logs nothing. Then three racks fail, which is tolerated.
"""

import fcntl
import os
import subprocess
import time

import pytest
import rig


class SiteWithLogPipes(rig.Site):
    def __init__(self):
        super().__init__(14)
        self.pipes = [os.pipe() for _ in self.racks]

    def _spawn(self, name, *command):
        if name not in self.racks:
            return super()._spawn(name, *command)
        command = self._with_cluster_id(list(map(str, command)))
        self.processes[name] = subprocess.Popen(command, stderr=self.pipes[name][1])


@pytest.mark.parametrize("case", ["full-pipes", "control"])
@pytest.mark.known_bug("H3038", "assert rig.outcomes.*'(Unavailable|LostForNow)'")
def test_sessions_resume_after_three_racks_have_failed(case):
    with SiteWithLogPipes() as site:
        names = rig.fill(site, 100)
        for reading, writing in site.pipes:
            os.read(reading, 1 << 20)
            if case == "full-pipes":
                os.write(writing, bytes(fcntl.fcntl(writing, fcntl.F_GETPIPE_SZ)))
        time.sleep(6)
        assert rig.outcomes(site, names) == {"ok": len(names)}

        site.cut_power(0, 1, 2)
        time.sleep(15)
        assert rig.outcomes(site, names) == {"ok": len(names)}
