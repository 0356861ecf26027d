"""No number of a stored message changes its meaning."""

import subprocess

from google.protobuf.descriptor_pb2 import FileDescriptorSet
from releases import LAST, ROOT, V0_2, V0_3, from_each

# Names are neither sent nor stored. These have changed since 0.2.0, but not in meaning.
RENAMED = {
    ".shardkeep.wire.Admit": ".shardkeep.wire.Claim",
    "forgotten": "departed",
    "restore": "rebuild",
    "restored": "rebuilt",
    "restores": "rollbacks",
    "closed_before_restore": "closed_before_rollback",
    "restores_when_closed": "rollbacks_when_closed",
    ".shardkeep.wire.Restore": ".shardkeep.wire.Rebuild",
    ".shardkeep.wire.Restored": ".shardkeep.wire.Rebuilt",
}


def meaning_of(field):
    name, type_name = (RENAMED.get(word, word) for word in (field.name, field.type_name))
    return name, field.type, type_name, field.label, field.HasField("oneof_index")


def definitions(source, folder):
    """Each message and enum, with what its numbers mean and the numbers that it has retired."""
    protos = [path.relative_to(source) for path in source.glob("wire/*.proto")]
    subprocess.run(["protoc", "-o", folder / "set", *protos], cwd=source, check=True)
    files = FileDescriptorSet.FromString((folder / "set").read_bytes()).file
    found = {}

    def visit(scope, messages, enums):
        for enum in enums:
            retired = {n for r in enum.reserved_range for n in range(r.start, r.end + 1)}
            found[scope + enum.name] = {v.number: v.name for v in enum.value}, retired
        for message in messages:
            fields = {field.number: meaning_of(field) for field in message.field}
            retired = {n for r in message.reserved_range for n in range(r.start, r.end)}
            found[scope + message.name] = fields, retired
            visit(f"{scope}{message.name}.", message.nested_type, message.enum_type)

    for file in files:
        visit("", file.message_type, file.enum_type)
    return found


@from_each(V0_2, V0_3, LAST)
def test_the_messages_keep_the_meaning_of_every_number(tmp_path, release):
    source = release.with_name("source")
    old, new = (definitions(tree / "src", tmp_path) for tree in (source, ROOT))
    assert "Manifest" in old
    for name in old.keys() & new.keys():
        (was, was_retired), (now, retired) = old[name], new[name]
        assert was_retired <= retired, f"{name} has given up a reserved number"
        for number in was.keys() - retired:
            assert now.get(number) == was[number], f"{name} has changed number {number}"
