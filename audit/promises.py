"""Checks the recorded calls of a scene against each promise, and counts checks and violations."""

import math
from collections import Counter, defaultdict
from collections.abc import Iterator

from .editions import check_editions
from .latency import judge_latency
from .ledgers import check_ledgers
from .linearization import first_unexplained
from .record import UNDECIDED, WRITES
from .succession import by_job, check_claims, check_followers

PROMISES = {
    "exact": "A read returns exactly the latest acknowledged bytes",
    "resume": "A resume shows every acknowledged write, in order, and no write that failed",
    "versions": "A version stands for the same bytes for ever, and only a write changes it",
    "order": "Writes, creations and deletions take effect in one order",
    "pipeline": "A pipeline leaves no hole",
    "commit": "A commit takes effect whole or not at all, and nobody sees a part",
    "claim": "Of the claims on one generation at most one wins, and the others fence nobody",
    "follow": "A follower is told exactly what was written, and a standby's buffer is right",
    "fork": "A snapshot never changes, and nothing that befalls its relatives changes a child",
    "fork-freed": "What no session or snapshot needs is freed within three minutes",
    "replace": "An import or a replacement appears whole, and the name is never free",
    "fencing": "A deposed owner can neither write nor read, and nobody else is fenced",
    "tolerance": "Bulk blocks survive 2 racks, and critical blocks 3",
    "racks": "With too few racks, no write is acknowledged",
    "lost": "Beyond the tolerance it says lost, serves nothing, and recovers if holders return",
    "final": "A block that was called lost, and not just lost for now, does not come back",
    "no-wait-for-repair": "With 3 racks gone and repair paused, sessions resume and read",
    "slow-link": "With a node that crawls, sessions resume and read",
    "flooded-link": "With 2 racks dead and the link of a third flooded, no block is lost, even for now",
    "partition": "With 2 racks cut off and a third crawling, sessions resume and read",
    "access": "Under TLS, a session opens to no forged or other tenant's token",
    "quota": "A tenant is stopped at about its quota, keeps its data, and stops nobody else",
    "repair": "Repair finishes",
    "reboot": "Racks can be rebooted in turn, as ok-to-stop and /readyz allow",
    "latency": "Working sessions are not held up by restarts, by etcd, or by 3 racks' failure",
    "clean-restart": "A clean restart of every node loses nothing",
    "crash": "A crash of every node, with its memory intact, loses nothing",
    "power-cut": "With disks, a power cut of every node and of etcd loses nothing",
    "salvage": "With old memory on every node, only salvage opens a session",
    "full": "A full cluster refuses appends, evicts nothing, and can be resumed and truncated",
    "no-etcd": "Without etcd's majority sessions go on, but none is created or deleted",
    "spare-slot": "On 19 racks, critical writes outlast 3 racks, a frozen node and etcd at once",
    "restore": "After etcd is restored, a session is recovered with its writes, and says so",
    "ttl": "A session never expires early",
    "evict": "Idle evictable sessions make room, and go whole. No other session goes",
    "cached-log": "Resumes started from a cached log, in a scene that checks every answer",
    "connections": "Connections were evicted, in a scene that checks every answer",
    "buffers": "Once a call has returned, no thread of the client touches its buffer",
    "alive": "No node or client dies by itself",
}


class Findings:
    def __init__(self):
        self.checks = Counter()
        self.violations = defaultdict(list)
        self.measurements = []

    def check(self, promise: str, holds: bool, call: dict, complaint: str) -> None:
        self.checks[promise] += 1
        if not holds:
            self.violations[promise].append((complaint, call))


def judge(calls: list[dict], findings: Findings) -> None:
    damage = [call for call in calls if call["op"] == "damage"]
    sessions = defaultdict(list)
    for call in calls:
        if call["op"] in ("fault", "death"):
            findings.check("alive", call["op"] == "fault", call, "it was dead already")
        if call.get("expect") and call["outcome"] != "unfinished":
            judge_expectation(call, findings)
        if "left_bytes" in call:
            findings.check("lost", not call["left_bytes"], call, "a failed read left bytes behind")
        if "touched_later" in call:
            findings.check("buffers", not call["touched_later"], call, "its buffer changed later")
        if call["op"] == "require":
            is_reached = any(c.get("counters", {}).get(call["counter"]) for c in calls)
            findings.check(call["promise"], is_reached, call, f"no client has {call['counter']}")
        if "listed" in call:
            is_whole = [index for index, _ in call["blocks"]] == sorted(call["listed"])
            findings.check("resume", is_whole, call, "the stream differs from the list of blocks")
        if call["op"] == "weigh":
            judge_stored_bytes(call, calls, findings)
        if "session" in call:
            during = [d for d in damage if d["start"] < call["end"] and call["start"] < d["end"]]
            racks = max((d["racks"] for d in during), default=0)
            sessions[call["session"]].append(dict(call, racks=racks))
            if any(d.get("is_passing") for d in during):
                findings.check("power-cut", call["outcome"] != "lost", call, "the disks have it")
    for holds, call, complaint in check_editions(calls):
        findings.check("replace", holds, call, complaint)
    for holds, call, complaint in check_ledgers(calls):
        findings.check("commit", holds, call, complaint)
    for job in by_job(calls):
        for promise, check in (("claim", check_claims), ("follow", check_followers)):
            for holds, call, complaint in check(job):
                findings.check(promise, holds, call, complaint)
    judge_versions(calls, findings)
    judge_latency(calls, findings)
    min_idle_s = next((call["min_idle_s"] for call in calls if "min_idle_s" in call), 60)
    for session in sessions.values():
        if session[0].get("evictable"):
            judge_eviction(session, min_idle_s, findings)
        if any(call.get("ttl") for call in session):
            judge_expiry(session, findings)
        else:
            judge_pipelines(session, findings)
            judge_fencing(session, findings)
            judge_losses(session, findings)
            judge_finality(session, findings)
            judge_order(session, findings)


def judge_expectation(call: dict, findings: Findings) -> None:
    promise, outcomes, *words = call["expect"]
    findings.check(promise, call["outcome"] in outcomes, call, f"expected {outcomes}")
    if words and call["outcome"] != "ok":
        says_why = any(word in call["message"] for word in words)
        findings.check(promise, says_why, call, f"the error says none of {words}")


def judge_versions(calls: list[dict], findings: Findings) -> None:
    """Whether a block was rightly skipped is for the search to say, as of any block that is read."""
    distinct = {c["digest"] for c in calls if c["op"] in WRITES and c.get("size", 0) >= 8}
    digests, versions = {}, {}
    for call in (call for call in calls if "versions" in call):
        for (index, digest), version in zip(call["blocks"], call["versions"], strict=True):
            is_same = digests.setdefault(version, digest) == digest
            findings.check("versions", is_same, call, f"block {index} has another's version")
            if digest in distinct:
                is_kept = versions.setdefault(digest, version) == version
                findings.check("versions", is_kept, call, f"block {index} has a new version")


def judge_stored_bytes(weighing: dict, calls: list[dict], findings: Findings) -> None:
    """Of sessions that were only appended to: 10 eighths for a bulk byte, 11 for a critical one."""
    weight = sum(
        call["size"] * (11 if call.get("critical") else 10) // 8
        for call in calls
        if (call["op"], call["outcome"]) == ("append", "ok")
        and call["session"] in weighing["sessions"]
        and call["end"] < weighing["start"]
    )
    least, most = weighing["between"]
    findings.check("quota", least <= weight <= most, weighing, f"they hold {weight} bytes")


def last_use(calls: list[dict]) -> float:
    uses = (c for c in calls if c["op"] in WRITES | {"create", "resume"} or c.get("touch"))
    return max((c["start"] for c in uses if c["outcome"] == "ok"), default=calls[0]["start"])


def judge_eviction(calls: list[dict], min_idle_s: float, findings: Findings) -> None:
    """Adds the eviction as a deletion in doubt, so that the search holds it to be all or nothing.

    The name must be created only once, and never deleted.
    """
    due = last_use(calls) + min_idle_s
    for call in calls:
        if call["outcome"] == "not_found" or call.get("found") is False:
            findings.check("evict", call["end"] >= due, call, "evicted before its time")
    eviction = {"op": "delete", "id": "eviction", "outcome": "in_doubt", "racks": 0}
    calls.append(eviction | {"session": calls[0]["session"], "start": due, "end": math.inf})
    calls.sort(key=lambda call: call["start"])


def judge_expiry(calls: list[dict], findings: Findings) -> None:
    for call in calls:
        if call["outcome"] in ("not_found", "fenced") or call.get("found") is False:
            is_due = call["end"] >= last_use(calls) + calls[0]["ttl"]
            findings.check("ttl", is_due, call, "gone before its time")


def judge_pipelines(calls: list[dict], findings: Findings) -> None:
    """Also tells each append which one it `follows`, for the search to hold it to."""
    latest = {}
    for call in calls:
        if call.get("batch") is not None:
            if before := latest.get((call["handle"], call["batch"])):
                is_hole = call["outcome"] == "ok" and before["outcome"] not in UNDECIDED | {"ok"}
                findings.check("pipeline", not is_hole, call, f"{before['id']} before it failed")
                if not is_hole:
                    call["follows"] = before["number"]
            latest[call["handle"], call["batch"]] = call


def judge_fencing(calls: list[dict], findings: Findings) -> None:
    takers = [call for call in calls if call["op"] in ("resume", "delete")]
    owners = {call["id"]: call for call in calls if call["op"] in ("create", "resume")}
    deposed_at = {
        name: min(
            (t["end"] for t in takers if t["outcome"] == "ok" and t["start"] > owner["end"]),
            default=math.inf,
        )
        for name, owner in owners.items()
    }
    for call in calls:
        if not (owner := owners.get(call.get("handle"))):
            continue
        if call["start"] > deposed_at[owner["id"]]:
            got_through = call.get("blocks") if call["op"] == "scan" else call["outcome"] == "ok"
            findings.check("fencing", not got_through, call, "a deposed owner got through")
        elif call["outcome"] == "fenced":
            has_rival = any(t is not owner and may_fall_between(owner, t, call) for t in takers)
            findings.check("fencing", has_rival, call, "fenced by nobody")
            deposed_at[owner["id"]] = min(deposed_at[owner["id"]], call["end"])


def may_fall_between(first: dict, call: dict, last: dict) -> bool:
    if call["outcome"] == "not_found":
        return False
    is_over = call["outcome"] == "ok" and call["end"] < first["start"]
    return call["start"] < last["end"] and not is_over


def blocks_in(call: dict) -> list:
    """What a call said of blocks: each index with its digest, or with None if it is lost."""
    if call["op"] == "read" and call["outcome"] == "ok":
        return [[call["index"], call["digest"]]]
    return call.get("blocks", []) + [[index, None] for index in call.get("lost", [])]


def judge_losses(calls: list[dict], findings: Findings) -> None:
    """Whether a block that was lost with three racks was bulk is for the search to say."""
    for call in calls:
        if call["outcome"] in ("lost", "lost_for_now") and not call["lost"]:
            findings.check("tolerance", call["racks"] > 3, call, "the end of the log is lost")
        for index, digest in blocks_in(call):
            if digest is None or call["racks"]:
                is_excused = digest is not None or call["racks"] > 2
                findings.check("tolerance", is_excused, call, f"block {index} is lost")


def judge_finality(calls: list[dict], findings: Findings) -> None:
    """After *lost*, a block has only bytes that some write could have put there since."""
    writes = [call for call in calls if "digest" in call and call["op"] in WRITES]
    for verdict in (call for call in calls if call["outcome"] == "lost" and call["lost"]):
        later = {
            write["digest"]
            for write in writes
            if write["outcome"] != "ok" or write["end"] > verdict["start"]
        }
        found = [
            digest
            for call in calls
            if call["start"] > verdict["end"]
            for index, digest in blocks_in(call)
            if index in verdict["lost"] and digest is not None
        ]
        findings.check("final", later.issuperset(found), verdict, "the block came back")


def judge_order(calls: list[dict], findings: Findings) -> None:
    steps = list(steps_of(calls))
    culprit = first_unexplained(steps)
    for step in steps:
        if not step.get("optional") and (not culprit or step["end"] <= culprit["end"]):
            complaint = (
                f"no order explains it ({step.get('seen', 'change')} {step.get('index', '')})"
            )
            findings.check(promise_of(step), step is not culprit, step, complaint)


def promise_of(step: dict) -> str:
    if step.get("seen") == "bulk lost":
        return "tolerance"
    return {"read": "exact", "scan": "exact", "resume": "resume", "open": "resume"}.get(
        step["op"], "order"
    )


def steps_of(calls: list[dict]) -> Iterator[dict]:
    by_id = {call["id"]: call for call in calls}
    full_from = min((c["start"] for c in calls if c["outcome"] == "full"), default=math.inf)
    deletions = [call for call in calls if call["op"] == "delete"]
    for call in calls:
        op, outcome = call["op"], call["outcome"]
        if op in ("read", "scan"):
            handle = by_id[call["handle"]]
            owner = None if handle["op"] == "open" else handle["id"]
            yield from observations_of(call, owner)
            if (op, outcome) == ("read", "not_found"):
                observation = dict(call, seen="no block", as_owner=owner)
                # After a deletion, it is the handle's session that is not found.
                if any(may_fall_between(handle, deletion, call) for deletion in deletions):
                    observation["or_deleted_for"] = creations_since(handle, calls)
                yield observation
        elif op == "truncate" and outcome in UNDECIDED | {"ok"}:
            may_lack_parity = full_from < call["end"] or call["racks"] > 2
            yield dict(call, optional=outcome != "ok", may_lack_parity=may_lack_parity)
        elif outcome == "ok" and op == "list":
            yield dict(call, seen="presence" if call["found"] else "absence")
        elif outcome == "ok" and op == "delete":
            others = (other for other in deletions if other is not call)
            yield dict(call, races=any(may_fall_between(call, other, call) for other in others))
        elif outcome == "ok":
            yield dict(call, seen="table") if op == "open" else call
        elif op in WRITES:
            if outcome in UNDECIDED:
                yield dict(call, optional=True)
        elif outcome in ("exists", "not_found"):
            yield dict(call, seen="presence" if outcome == "exists" else "absence")
        elif op in ("create", "delete"):
            yield dict(call, optional=True)


def creations_since(handle: dict, calls: list[dict]) -> set[str]:
    """Those that may have given the name to another session than the handle's."""
    return {
        call["id"]
        for call in calls
        if call["op"] == "create"
        and call is not handle
        and (call["outcome"] != "ok" or call["end"] > handle["start"])
    }


def observations_of(call: dict, owner: str | None) -> Iterator[dict]:
    for index, digest in blocks_in(call):
        if digest is not None:
            yield dict(call, seen="block", index=index, digest=digest, as_owner=owner)
        elif call["racks"] == 3:
            yield dict(call, seen="bulk lost", index=index)
