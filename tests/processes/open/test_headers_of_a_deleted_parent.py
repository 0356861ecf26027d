"""A deleted parent must not keep the header of every record for as long as one child lives."""

import pytest
from rig import Site, until

MiB = 1 << 20


@pytest.mark.parametrize("truncates", [False, True], ids=["deleted", "control_truncated_first"])
@pytest.mark.known_bug("H4002", "Failed: usage was")
@pytest.mark.takes(220)
def test_a_deleted_parent_keeps_only_what_its_child_needs(truncates):
    with Site(14, memory="128MiB") as site:
        client = site.connect(60)
        parent = client.create("parent", forkable=True)
        parent.append(b"prompt")
        client.fork(parent.snapshot(), "child").close()
        for _ in range(20):
            parent.append_batch([b"x" * 100] * 5000)
        before = client.usage().bytes
        if truncates:  # The owner then drops the extents that no snapshot names.
            parent.truncate(1)
            until(lambda: client.counters().get("compaction.extents_dropped"))
        client.delete("parent")
        try:
            until(lambda: client.usage().bytes < before / 4, 190)
        except TimeoutError:
            pytest.fail(
                f"usage was {before // MiB} MiB, and is {client.usage().bytes // MiB} for a child of 6 bytes"
            )
        assert client.open("child").read(0) == b"prompt"
