"""A power cut changes neither a session's owner nor its generation."""

import pytest
import shardkeep
from rig import Site, until


@pytest.mark.takes(20)
def test_sessions_are_found_and_claimed_after_each_power_cut():
    site = Site(4, memory="16MiB")
    for i in range(4):
        site.flags[i]["disk"] = "128MiB"
    with site, site.connect(timeout=120) as client:
        handles = [client.create(f"s{number}", owner="a") for number in range(6)]
        for handle in handles[:3]:  # The slots of the others have no mark.
            handle.append(b"step", critical=True)
        until(lambda: len(client.owned_by("a")) == 6)
        for owner, successor in ("ab", "bc"):
            claims = [shardkeep.Claim(one.name, owner, one.generation) for one in handles]
            site.cut_power(0, 1, 2, 3)
            site.start(0, 1, 2, 3)
            assert client.owned_by(["a", "b"]) == claims
            handles = [
                client.resume(claim.name, owner=successor, if_generation=claim.generation)
                for claim in claims
            ]
