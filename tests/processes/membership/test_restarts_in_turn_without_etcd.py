"""Without etcd's majority, open sessions go on, and can be resumed."""

import time

import pytest
from rig import Site, until


class ThreeMembers(Site):
    def _spawn(self, name, *command):
        if name != "etcd":
            return super()._spawn(name, *command)
        url = lambda n: f"http://127.0.0.1:{self.port + n}"
        self.etcd_address = ",".join(f"127.0.0.1:{self.port + 2 * m}" for m in range(3))
        for m in range(3):
            super()._spawn(
                f"etcd-{m}",
                *f"""etcd --logger=zap --name=e{m} --data-dir={self.dir}/e{m}
                --listen-client-urls={url(2 * m)} --advertise-client-urls={url(2 * m)}
                --listen-peer-urls={url(2 * m + 1)} --initial-advertise-peer-urls={url(2 * m + 1)}
                --initial-cluster=e0={url(1)},e1={url(3)},e2={url(5)}""".split(),
            )


@pytest.mark.parametrize("members_down", [2, 1], ids=["no_majority", "control_majority"])
@pytest.mark.known_bug("H603", "after.* -> (Unavailable|InDoubt)")
@pytest.mark.takes(40)
def test_a_session_goes_on_while_processes_restart_one_at_a_time(members_down):
    with ThreeMembers(14) as site:
        session = site.connect(15).create("s")
        session.append(b"before", critical=True)
        site.kill(*[f"etcd-{2 - m}" for m in range(members_down)])
        time.sleep(3)
        for node in range(4):
            site.kill(node)
            site.launch(node)
            until(lambda: site.http(node, "/healthz"))
            time.sleep(5)
        assert session.append(b"after", critical=True) == 1
