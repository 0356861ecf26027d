"""A recovery fences every handle, also one that has been told that its session is lost."""

import time

import pytest
import shardkeep
from rig import Site


def outcomes_of(*calls):
    def outcome(call):
        try:
            call()
        except shardkeep.Error as error:
            return type(error).__name__
        return "ok"

    return [outcome(call) for call in calls]


@pytest.mark.parametrize("calls_before", [True, False], ids=["told_of_the_loss", "control"])
@pytest.mark.known_bug("H4023", r"assert outcomes_of\(read, append\).*'Lost'")
def test_the_old_owner_of_a_recovered_session_is_fenced(calls_before):
    with Site(3, memory="16MiB") as site:
        client = site.connect(30)
        session = client.create("agent")
        read, append = lambda: session.read(0), lambda: session.append(b"next")
        session.append(b"state", critical=True)
        time.sleep(2)
        site.cut_power(0, 1)
        time.sleep(1)
        for i in 0, 1:
            site.launch(i)
        time.sleep(8)
        if calls_before:
            print(outcomes_of(append, read))

        site.run("recover", "agent")
        assert client.resume("agent").read(0) == b"state"
        assert outcomes_of(read, append) == ["Fenced", "Fenced"]
