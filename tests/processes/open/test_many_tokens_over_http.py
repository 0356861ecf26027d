"""Sandboxes with a token each take turns, one request at a time. `serve` must not fence them."""

import collections

import pytest
from serving import Server
from test_callers_tokens import SecureSite


@pytest.mark.parametrize("tokens", [65, 64], ids=["65", "control"])
@pytest.mark.known_bug("H4042", r"assert set\(seen\).*'changed'")
def test_nobody_is_fenced_if_nobody_has_resumed(tokens):
    with SecureSite(racks=3) as site:
        server = Server(site)
        bearers = {f"s{i}-": site.bearer("--tenant=a", f"--prefix=s{i}-") for i in range(tokens)}
        first = {name: server.create(name, headers=it) for name, it in bearers.items()}
        seen = collections.Counter()
        for index in range(
            3
        ):  # The generation of the create is kept, as in the guide's curl lines.
            for name, it in bearers.items():
                answer = server.append(name, first[name], index, b"x", headers=it)
                seen[answer.outcome, "same" if answer.generation == first[name] else "changed"] += 1
        assert set(seen) == {(200, "same")}, seen
