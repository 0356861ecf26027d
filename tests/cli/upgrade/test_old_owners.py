"""Sessions that were stored before there were generations."""

import subprocess

from releases import LAST, PYTHON, V0_2, V0_3, from_each, program_of, upgrade

CLAIM = """
import shardkeep
client = shardkeep.connect(timeout=60)
old = client.open("s")
mine = client.resume("s", owner="new", if_generation=old.generation)
print(old.owner, old.generation, mine.read(1), *client.owned_by("new")[0])
client.delete("s")
print(client.create("s").generation > mine.generation)
"""


@from_each(V0_2, V0_3, LAST)
def test_an_old_session_has_generation_one_and_can_be_claimed(shell, release):
    shell.program = program_of(release)
    nodes = shell.up_small()["nodes"]
    for block in (b"a", b"b"):
        shell.run("put", "s", "-", "--critical", stdin=block)
    assert shell.run("get", "s") == b"ab"
    upgrade(shell, nodes)
    said = subprocess.check_output([PYTHON, "-c", CLAIM], env=shell.env, text=True)
    assert said.splitlines() == ["None 1 b'b' s new 2", "True"]
