"""A tenant whose quota is a seventh of the cluster appends small blocks until it is refused.

docs/operating/security.md: it is stopped at its quota, while others go on. With disks, their
headers outgrow the index's own share of the disk.
"""

import contextlib

import pytest
import shardkeep
from test_hostile_tenants import SecureRig


class WithDisks(SecureRig):
    disk = "400MiB"

    def _spawn(self, name, *command):
        if name != "etcd":
            command += (f"--disk={self.disk}",)
        super()._spawn(name, *command)


@pytest.mark.parametrize(
    "has_disks, batch",
    [
        pytest.param(False, [bytes(10)] * 1000, id="control_without_disks"),
        pytest.param(True, [bytes(1 << 20)], id="control_with_large_blocks"),
        pytest.param(True, [bytes(10)] * 1000, id="small_blocks"),
    ],
)
def test_a_tenant_with_a_small_quota_leaves_room_for_another(has_disks, batch):
    site = WithDisks(26000, 3, "64MiB") if has_disks else SecureRig(26000, 3, "400MiB")
    with site:
        other = site.connect(site.token("--tenant", "other", "--quota", "170MiB"))
        older = other.create("older")
        session = site.connect(site.token("--tenant", "acme", "--quota", "170MiB")).create("s")
        with contextlib.suppress(shardkeep.Full):
            for _ in range(1000):
                session.append_batch(batch, critical=True)
        older.append(bytes(1 << 20))
        other.create("newer").append(b"x")


class WithSmallDisks(WithDisks):
    disk = "32MiB"


@pytest.mark.takes(30)
def test_a_tenant_pays_for_the_pages_that_its_tiny_blocks_are_left_in():
    with WithSmallDisks(26000, 3, "16MiB") as site:
        client = site.connect(site.token("--tenant", "acme", "--quota", "24MiB"))
        session = client.create("s")
        with pytest.raises(shardkeep.Full):
            for _ in range(20_000):
                session.append_batch([b"event", bytes(3000)], critical=True)
                session.truncate(len(session) - 1)
        other = site.connect(site.token("--tenant", "other", "--quota", "24MiB"))
        other.create("s").append(bytes(1 << 20))
