"""A quota is divided evenly among the nodes, and one extent uses up the shares of twelve."""

import pytest
import shardkeep
from test_hostile_tenants import MiB, SecureRig


@pytest.mark.takes(20)
def test_a_tenant_can_use_most_of_its_quota_on_twenty_racks():
    with SecureRig(26000, racks=20, memory="64MiB") as rig:
        client = rig.connect(rig.token("--tenant", "acme", "--quota", "320MiB"), timeout=60)
        session = client.create("s")
        with pytest.raises(shardkeep.Full):
            for _ in range(200):
                session.append(bytes(2 * MiB), critical=True)
        used_share = len(session) * 3 / 320  # A critical byte takes 1.5.
        assert used_share > 0.7
