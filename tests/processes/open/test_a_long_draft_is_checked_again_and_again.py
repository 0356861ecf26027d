"""Each check of a replacement's draft reads all its headers, and the name cannot be opened meanwhile."""

import pytest
from rig import Site


@pytest.mark.known_bug("H4160", "checks_repeated.* -> AssertionError")
@pytest.mark.parametrize("blocks", [500, 150_000], ids=["control", "long"])
def test_a_long_draft_is_checked_at_most_twice(blocks):
    with Site(memory="128MiB") as site:
        client = site.connect(timeout=120)
        client.create("s").append(b"old")
        draft = client.create("s", draft=True)
        for _ in range(blocks // 500):
            draft.append_batch([b"n" * 16] * 500)
        draft.publish(replace=True)
        assert client.counters().get("drafts.checks_repeated", 0) <= 1
