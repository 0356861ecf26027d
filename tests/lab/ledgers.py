"""Compares two accounts of a run that have nothing in common but the nodes."""

from lab.check import history
from lab.check.catalog import load_catalog
from lab.check.ledger import load_records
from lab.rundir import RunDir


def assert_the_ledger_agrees_with_the_first_look(run):
    """The inspector asked the nodes. The ledger goes by the arenas, etcd and the histories."""
    calls = [call for calls in history.load(run).values() for call in calls]
    checksums = {call.options["checksum"] for call in calls if call.kind in ("append", "write")}
    copies = {
        (copy.node, copy.fragment): copy
        for records in load_records(run, checksums, load_catalog(run)).values()
        for record in records
        for copy in record.copies
    }
    observation = RunDir(run).notes("holders")[0]
    assert observation["blocks"]
    for block in observation["blocks"]:
        nodes = observation["extents"][block["extent"]]["nodes"]
        name = "{extent}/{record}/{ballot}".format(**block)
        found = [copies.get((nodes[slot], f"{name}/{slot}")) for slot in block["held"]]
        found = [copy for copy in found if copy]  # A surplus may be trimmed in between.
        assert len(found) >= observation["extents"][block["extent"]]["k"]
        assert all(abs(copy.came - observation["t"]) < 600e9 for copy in found)  # One clock.
