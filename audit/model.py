"""The sequential model of a session: a list of blocks with one owner, and one call at a time."""

from typing import NamedTuple


class Block(NamedTuple):
    digest: str
    size: int
    is_pinned: bool
    # A truncation has brought it back into the window at a time when repair could add no parity.
    may_lack_parity: bool = False


class State(NamedTuple):
    exists: bool = False
    owner: str = ""
    last_write: int = 0  # The owner's, by its number.
    window: tuple[int, int] = (0, 0)
    blocks: tuple[Block, ...] = ()
    creator: str = ""

    def is_critical(self, index: int) -> bool:
        first, last = self.window
        inside = index < first or index >= len(self.blocks) - last
        return self.blocks[index].is_pinned or inside

    def shows(self, table: list) -> bool:
        return [tuple(row) for row in table] == [
            (block.size, self.is_critical(index)) for index, block in enumerate(self.blocks)
        ]


def after(state: State, call: dict) -> State | None:
    """The state once the call has taken effect, or None if it cannot do so now."""
    op = call["op"]
    if op == "create":
        window = call.get("critical_first", 0), call.get("critical_last", 0)
        return None if state.exists else State(True, call["id"], 0, window, (), call["id"])
    if not state.exists:
        return state if call.get("races") else None  # Deletions that race may all succeed.
    if op == "delete":
        return State()
    if op == "resume":
        return (
            state._replace(owner=call["id"], last_write=0) if state.shows(call["table"]) else None
        )
    if state.owner != call["handle"] or call["number"] <= state.last_write:
        return None
    if call.get("follows", state.last_write) != state.last_write:
        return None
    blocks = written(state, call)
    if op == "truncate":
        cut, excuse = state._replace(blocks=blocks), call.get("may_lack_parity", False)
        blocks = tuple(
            block._replace(may_lack_parity=excuse)
            if cut.is_critical(i) > state.is_critical(i)
            else block
            for i, block in enumerate(blocks)
        )
    return None if blocks is None else state._replace(blocks=blocks, last_write=call["number"])


def written(state: State, call: dict) -> tuple | None:
    blocks = state.blocks
    op, index = call["op"], call.get("index", len(blocks))
    pins = bool(call.get("critical"))
    if op == "truncate":
        return blocks[:index]
    if op == "append":
        return (
            (*blocks, Block(call["digest"], call["size"], pins)) if index == len(blocks) else None
        )
    if index >= len(blocks):
        return None
    if op == "demote":
        block = blocks[index]._replace(is_pinned=False)
    else:
        stays_pinned = call.get("critical") is None and blocks[index].is_pinned
        block = Block(call["digest"], call["size"], pins or stays_pinned)
    return (*blocks[:index], block, *blocks[index + 1 :])


def agrees(state: State, observation: dict) -> bool:
    """Whether a client could have seen this in that state."""
    seen = observation["seen"]
    if seen in ("presence", "absence"):
        return state.exists == (seen == "presence")
    if "or_deleted_for" in observation and (
        not state.exists or state.creator in observation["or_deleted_for"]
    ):
        return True
    if not state.exists or observation.get("as_owner") not in (None, state.owner):
        return False
    if seen == "table":
        return state.shows(observation["table"])
    if observation["index"] >= len(state.blocks):
        return seen == "no block"
    if seen == "bulk lost":
        index = observation["index"]
        return not state.is_critical(index) or state.blocks[index].may_lack_parity
    return seen == "block" and state.blocks[observation["index"]].digest == observation["digest"]
