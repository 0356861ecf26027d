"""An earlier release has not finished with a power cut when it is replaced (R27)."""

import signal

import pytest
from releases import LAST, NEW, V0_3, cut_the_power, from_each, install, prepare, program_of

NAMES = [f"s{i}" for i in range(3)]


@from_each(V0_3, LAST)
@pytest.mark.parametrize("rebooted", [2, 3])
def test_a_session_that_was_left_halfway_is_recovered_whole(shell, release, rebooted):
    """Its nodes run the old release one at a time after the cut, so that cannot bring it back."""
    shell.program = program_of(release)
    nodes = shell.up_small("--disk", "48MiB")["nodes"]
    for name in NAMES:
        prepare(shell, name, name.encode() * 100_000)
    shell.stop_all(nodes[rebooted:], signal.SIGKILL)
    shell.power_off(nodes[:rebooted])
    for node in nodes[:rebooted]:
        shell.launch([node])
        shell.until(lambda node=node: shell.fetch(node["http"], "/metrics")[0] == 200)
        shell.stop(node, signal.SIGKILL)

    install(shell, NEW, nodes)
    shell.start_nodes(nodes)
    shell.until(lambda: all(name.encode() in shell.run("status") for name in NAMES))
    shell.start("rm", "--lost").communicate()
    assert "shardkeep recover" in shell.run("get", NAMES[0], code=11)
    cut_the_power(shell, nodes)
    for name in NAMES:
        assert b"has every acknowledged write" in shell.run("recover", name)
        shell.run("put", name, "-", "--critical", stdin=b"!")
        assert shell.run("get", name) == name.encode() * 100_000 + b"!"
