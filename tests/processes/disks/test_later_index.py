"""An index that a later RocksDB has written is not damaged, so a node must leave it alone."""

import struct

import rig

FORMAT_FROM_THE_END = -12  # A table's footer ends with its format and eight magic bytes.


def set_format(tables, number):
    for table in tables:
        with table.open("r+b") as file:
            file.seek(FORMAT_FROM_THE_END, 2)
            file.write(struct.pack("<I", number))


def test_nodes_refuse_tables_of_a_later_format_and_keep_them():
    site = rig.Site(3, memory="16MiB")
    for i in site.racks:
        site.flags[i]["disk"] = "32MiB"
    with site:
        names = rig.fill(site, 3)
        site.stop(*site.racks)
        site.start(*site.racks)  # This turns the index's log into a table.
        site.stop(*site.racks)
        tables = list(site.dir.glob("node-*/disk/fragments.index/*.sst"))
        set_format(tables, 99)
        for i in site.racks:
            site.launch(i)
            assert not site.is_ready(i, 60)
            assert "later RocksDB" in site.log(i)
        set_format(tables, 5)
        site.start(*site.racks)
        assert rig.outcomes(site, names) == {"ok": 3}
