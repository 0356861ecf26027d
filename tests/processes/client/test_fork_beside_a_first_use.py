"""A child can connect, although its parent was running some code for the first time at the fork."""

import rig
from native_programs import build, run


def test_a_child_does_not_wait_for_its_parents_static_variables(tmp_path):
    program = build("fork_in_statics.c", tmp_path)
    with rig.Site(3) as site:
        children, failures = map(int, run(program, SHARDKEEP_SEEDS=site.seeds).split())
    assert children > 0
    assert failures == 0
