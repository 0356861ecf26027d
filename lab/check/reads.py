"""Checks that a read gives the bytes of the latest write, and that a stream omits no block."""

from collections.abc import Iterator

from .history import WRITES, Call, Violation, before, between
from .log import Log

NO_SUCH_BLOCK = ("not_found", "invalid")


def check_reads(log: Log) -> Iterator[Violation]:
    failed = {c.content: c for c in log.calls if c.kind in WRITES and not (c.ok or c.in_doubt)}
    for read in log.reads:
        if problem := _problem_with(read, log, failed):
            yield Violation(problem[0], log.session, f"{read} {problem[1]}")


def _problem_with(read: Call, log: Log, failed: dict) -> tuple[str, str] | None:
    version = log.versions.get(read.content)
    if read.content == 0:
        return "exact", "gave bytes that nobody wrote"
    if write := failed.get(read.content):
        return "failed_write", f"gave the bytes of {write}, which was answered {write.error}"
    if version is None:
        return "exact", f"gave content {read.content}, which was not written to this session"
    if version.index != read.index:
        return "exact", f"gave the bytes of {version.write}, which are at index {version.index}"
    if before(read, version.write):
        return "exact", f"gave the bytes of {version.write} before that was called"
    if read.handle.kind != "open" and version.write.handle.end > read.handle.end:
        return "fenced", f"gave the bytes of {version.write}, by a later owner"
    if version.gone_at <= log.frontier.at_call_of(read):
        newer = log.entries[version.gone_at]
        return "latest", f"gave the bytes of {version.write}, gone since {newer}"
    return None


def check_sizes(log: Log) -> Iterator[Violation]:
    """The log itself has checked what its owners found when they took over."""
    closed = {call.handle for call in log.calls if call.kind == "close"}
    owners = set(log.owners)
    for call in log.calls:
        if call.kind in ("open", "refresh", "resume") and call.blocks is not None:
            if call in owners:
                continue
            least, most = log.lengths_during(call)
            if not least <= call.blocks <= most:
                message = f"{call} found {call.blocks} blocks, not {least} to {most}"
                yield Violation("order", log.session, message)
        elif call.kind == "read" and call.error in NO_SUCH_BLOCK and call.handle not in closed:
            is_there = call.index < log.lengths_during(call)[0]
            if is_there and not _is_replaced(call, log):
                yield Violation("order", log.session, f"{call} was told there is no such block")


def _is_replaced(call: Call, log: Log) -> bool:
    """A handle that is done may refuse an index for any reason: that hands out nothing."""
    causes = ("delete",) if call.handle.kind == "open" else ("delete", "resume")
    return any(
        other.kind in causes and other is not call.handle and between(call.handle, other, call)
        for other in log.calls
    )


def check_streams(log: Log) -> Iterator[Violation]:
    # Streams that one handle begins with no write in between split the same blocks among them.
    halves: dict[Call, dict[str, Call]] = {}
    for call in log.calls:
        if call.kind in WRITES:
            halves.pop(call.handle, None)
        if call.kind != "stream":
            continue
        indexes = [item.index for item in call.items if item.ok]
        if indexes != sorted(set(indexes)):
            yield Violation("stream", log.session, f"{call} gave blocks out of order")
        if not call.ok:
            continue
        which = call.options["which"]
        if which == "all":
            yield from _left_out([call], range(log.lengths_during(call)[0]), log)
        elif which == "critical":
            yield from _left_out([call], _surely_critical(call, log), log)
        if which != "all" and call.handle.kind != "open":
            pair = halves.setdefault(call.handle, {})
            pair[which] = call
            if len(pair) == 2 and _nothing_in_flight(list(pair.values()), log):
                length = min(log.lengths_during(half)[0] for half in pair.values())
                yield from _left_out(list(pair.values()), range(length), log)


def _nothing_in_flight(streams: list[Call], log: Log) -> bool:
    first, second = sorted(streams, key=lambda stream: stream.start)
    return all(
        (entry.ok and before(entry, first)) or entry.start >= second.start
        for entry in log.entries
        if entry.handle is first.handle
    )


def _surely_critical(stream: Call, log: Log) -> list[int]:
    position = log.frontier.at_call_of(stream)
    indexes = []
    for index in range(log.lengths_during(stream)[0]):
        version = log.version_at(index, position)
        if not version or version.critical_until <= stream.end + stream.source.skew_ns:
            continue
        if version.gone_at >= len(log.entries) or before(stream, log.entries[version.gone_at]):
            indexes.append(index)
    return indexes


def _left_out(streams: list[Call], expected, log: Log) -> Iterator[Violation]:
    missing = set(expected) - {item.index for stream in streams for item in stream.items}
    if missing:
        names = " and ".join(map(str, streams))
        yield Violation("stream", log.session, f"{names} left out blocks {sorted(missing)[:20]}")
