"""Writes a scripted run's arenas.jsonl and catalog.jsonl. The first extent is number 7."""

from base64 import b64encode

from scripted import CODE, Run, checksum_of

NODES = 45
FIRST = 7
KEYS = "shardkeep/name/id"


class Arenas:
    """Slot j is on node nj, until it is moved."""

    def __init__(self, run: Run):
        self._run = run
        self._holders = {slot: [slot] for slot in range(14)}
        self._held = {node: set() for node in range(NODES)}
        for node in range(NODES):
            self._put(f"members/0/n{node}", _fixed(1, node) + _nested(2, f"n{node}".encode()))
        self.name(0, 0)

    def name(self, slot: int, *nodes: int) -> None:
        """The slot's holder in the first extent, and perhaps an incoming one."""
        self._holders[slot] = nodes
        self._put("sessions/s", _nested(3, _extent(FIRST, 0, self._holders.values())))

    def publish(self, *extents: tuple[int, range], first_position=0, reserved=()) -> None:
        """A manifest of these extents, each given by its id and the nodes of its slots."""
        manifest = b""
        for position, (extent, nodes) in enumerate(extents, first_position):
            manifest += _nested(3, _extent(extent, position, ([node] for node in nodes)))
        for extent, nodes in reserved:
            manifest += _nested(10, _extent(extent, position + 1, ([node] for node in nodes)))
        self._put("sessions/s", manifest)

    def delete_session(self) -> None:
        self._run.line("catalog", key=f"{KEYS}/sessions/s", value=None)

    def store(self, slots, content=1, record=0, tier=0, on=None) -> None:
        for slot in slots:
            fragment = f"7/{record}/0/{slot}"
            self._held[on or slot].add(fragment)
            self._change(on or slot, came={fragment: [checksum_of(content), tier]})

    def store_in(self, extent: int, nodes: range, content=2) -> None:
        """The first record of a later extent, as a bulk block."""
        for slot, node in enumerate(nodes[:10]):
            self._held[node].add(f"{extent}/0/0/{slot}")
            self._change(node, came={f"{extent}/0/0/{slot}": [checksum_of(content), 0]})

    def free(self, slots, record=0) -> None:
        for slot in slots:
            self._held[slot].discard(f"7/{record}/0/{slot}")
            self._change(slot, gone=[f"7/{record}/0/{slot}"])

    def strike(self, kind: str, *nodes: int) -> None:
        self._run.fault(kind, *nodes)
        for node in nodes if kind == "corrupt" else ():
            self._run.line("victims", node=f"n{node}", faults=[kind], fragments=[*self._held[node]])

    def wipe(self, *nodes: int, kind="power_off") -> None:
        """They fail, come back empty, and have time to settle."""
        self._run.fault(kind, *nodes)
        for node in nodes:
            self._change(node, gone=[*self._held[node]])
            self._held[node].clear()
        self._run.undo(kind, *nodes)
        self._run.wait(10)

    def _change(self, node: int, **change) -> None:
        keys = {"since": self._run.now, "node": f"n{node}", "gone": [], "came": {}}
        self._run.line("arenas", **keys | change)

    def _put(self, key: str, value: bytes) -> None:
        self._run.line("catalog", key=f"{KEYS}/{key}", value=b64encode(_nested(1, value)).decode())


def _extent(extent: int, position: int, slots) -> bytes:
    code = bytes([8, CODE["k"], 16, CODE["tolerance"], 32, CODE["bulk_parity"]])
    message = _fixed(1, extent) + bytes([16, position]) + _nested(3, code)
    for holders in slots:
        fields = (_nested(1 + i, _fixed(1, node)) for i, node in enumerate(holders))
        message += _nested(4, b"".join(fields))
    return message


def _fixed(field: int, number: int) -> bytes:
    return bytes([field << 3 | 1]) + number.to_bytes(8, "little")


def _nested(field: int, message: bytes) -> bytes:
    return bytes([field << 3 | 2, len(message) & 0x7F | 0x80, len(message) >> 7]) + message
