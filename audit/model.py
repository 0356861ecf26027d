"""The sequential model of a session: a list of blocks with one owner, and one call at a time."""

from typing import NamedTuple


class Block(NamedTuple):
    digest: str
    size: int
    rank: str  # "pinned" as critical, "demoted", or "plain": critical while inside the window.
    on_request: bool = False  # It was demoted among the last blocks, and has not left them since.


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
        rank = self.blocks[index].rank
        return rank == "pinned" or (rank == "plain" and inside)

    def is_among_the_last(self, index: int) -> bool:
        return index >= len(self.blocks) - self.window[1]

    def may_await_promotion(self, index: int) -> bool:
        """Whether a truncation has brought it back into the window as a bulk block."""
        block = self.blocks[index]
        return self.is_among_the_last(index) and block.rank == "demoted" and not block.on_request

    def shows(self, table: list) -> bool:
        return [size for size, _ in table] == [block.size for block in self.blocks] and all(
            critical or not self.is_critical(index) for index, (_, critical) in enumerate(table)
        )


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
    if call.get("may_not_promote"):  # What is lost, or finds no room, stays bulk.
        cut = state._replace(blocks=blocks)
        blocks = tuple(
            block._replace(rank="demoted") if cut.is_critical(i) > state.is_critical(i) else block
            for i, block in enumerate(blocks)
        )
    return None if blocks is None else state._replace(blocks=blocks, last_write=call["number"])


def written(state: State, call: dict) -> tuple | None:
    blocks = state.blocks
    op, index = call["op"], call.get("index", len(blocks))
    rank = "pinned" if call.get("critical") else "plain"
    if op == "truncate":
        return blocks[:index]
    if op == "append":
        if 0 <= (leaving := len(blocks) - state.window[1]) < len(blocks):
            left = blocks[leaving]._replace(on_request=False)
            blocks = (*blocks[:leaving], left, *blocks[leaving + 1 :])
        return (
            (*blocks, Block(call["digest"], call["size"], rank)) if index == len(blocks) else None
        )
    if index >= len(blocks):
        return None
    if op == "demote":
        block = blocks[index]._replace(rank="demoted", on_request=state.is_among_the_last(index))
    else:
        stays_pinned = call.get("critical") is None and blocks[index].rank == "pinned"
        block = Block(call["digest"], call["size"], "pinned" if stays_pinned else rank)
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
    if seen == "left bulk":
        return state.may_await_promotion(observation["index"])
    if seen == "bulk lost":
        return not state.is_critical(observation["index"])
    return seen == "block" and state.blocks[observation["index"]].digest == observation["digest"]
