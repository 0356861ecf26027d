"""Asks live nodes where every block's fragments are. It changes nothing, and trusts no client."""

import random
import time
from base64 import b64decode, b64encode
from collections.abc import Iterator

from .probe import Probe
from .table import blocks_of, mark_rank

SESSIONS_AT_ONCE = 64
PINGS_AT_ONCE = 256  # Each may need a handshake, and a node that answers late counts as empty.


class Unreachable(Exception):
    """The cluster did not give the inspector what it needs."""


class Inspector:
    def __init__(self, probe: Probe, seeds: list[str], skip: set[str]):
        """Nodes named in `skip` are never asked, and count as holding nothing."""
        self._probe = probe
        self._seeds = seeds
        self.skip = skip
        self._members: dict[str, dict] = {}  # By node id.
        self._answering: dict[str, str] = {}  # The addresses of those that answered, by node id.

    def find_nodes(self) -> None:
        skipped = {m["address"] for m in self._members.values() if m["name"] in self.skip}
        for address in [*self._addresses(), *(s for s in self._seeds if s not in skipped)]:
            (reply,) = self._probe.ask_all([(address, {"list_members": {}})], timeout_s=1)
            if reply["status"] == "OK":
                self._members |= {
                    e["member"]["node"]: e["member"] for e in reply["members"]["entries"]
                }
                break
        else:
            raise Unreachable(f"none of the seeds {','.join(self._seeds)} lists the members")
        wanted = [m for m in self._members.values() if m["name"] not in self.skip]
        random.shuffle(wanted)  # Hundreds of inspectors may be asking at once.
        replies = []
        for first in range(0, len(wanted), PINGS_AT_ONCE):
            pings = [(m["address"], {"ping": {}}) for m in wanted[first : first + PINGS_AT_ONCE]]
            self._probe.ask_all(pings, timeout_s=0.1)  # Finds connections that broke while idle.
            replies += self._probe.ask_all(pings)
        self._answering = {
            m["node"]: m["address"] for m, r in zip(wanted, replies) if r["status"] == "OK"
        }

    def session_names(self) -> list[str]:
        names, after = [], ""
        while True:
            (reply,) = self._ask_gateways([{"list_sessions": {"after": after}}])
            names += reply["names"]["names"]
            if not reply["names"]["more"]:
                return [b64decode(name).decode() for name in names]
            after = names[-1]

    def layouts(self, names: list[str]) -> Iterator[dict]:
        """A line of holders.jsonl for each session that exists, without its blocks."""
        began = time.monotonic_ns()
        for name, view in self._views(names, linearizable=False).items():
            yield self._layout(name, view, began)

    def observe(self, names: list[str], linearizable: bool) -> Iterator[dict]:
        """Likewise, with its blocks."""
        for first in range(0, len(names), SESSIONS_AT_ONCE):
            began = time.monotonic_ns()
            views = self._views(names[first : first + SESSIONS_AT_ONCE], linearizable)
            marks = self._follow_closed_marks(views)
            listings, silent = self._listings(views)
            marks_after = self._open_marks(views)
            views_after = self._views(list(views), linearizable)
            for name, view in views.items():
                observation = self._layout(name, view, began)
                for extent_id, extent in observation["extents"].items():
                    extent["silent"] = sorted(slot for e, slot in silent if e == extent_id)
                mark = marks[name] or view["manifest"]["extents"][-1]["mark"]
                observation["blocks"], observation["gaps"] = blocks_of(
                    view["manifest"], mark, listings[name]
                )
                observation["steady"] = (
                    linearizable
                    and marks[name] is not None
                    and marks[name] == marks_after[name]
                    and views_after.get(name, {}).get("revision") == view["revision"]
                )
                yield observation | {"until": time.monotonic_ns()}

    def _addresses(self) -> list[str]:
        answering = self._answering.items()
        return [
            address for node, address in answering if self._members[node]["name"] not in self.skip
        ]

    def _ask_gateways(self, requests: list[dict]) -> list[dict]:
        replies = [None] * len(requests)
        addresses = self._addresses()
        for attempt in range(5):
            waiting = [i for i, reply in enumerate(replies) if reply is None]
            if not waiting or not addresses:
                break
            time.sleep(0.25 * attempt)
            questions = [
                (addresses[(i + 7 * attempt) % len(addresses)], requests[i]) for i in waiting
            ]
            for i, reply in zip(waiting, self._probe.ask_all(questions)):
                replies[i] = reply if reply["status"] in ("OK", "NOT_FOUND") else None
        if None in replies:
            raise Unreachable(
                f"no node answers {requests[replies.index(None)]}; has etcd a quorum?"
            )
        return replies

    def _views(self, names: list[str], linearizable: bool) -> dict[str, dict]:
        encoded = (b64encode(name.encode()).decode() for name in names)
        replies = self._ask_gateways(
            [{"lookup": {"session": name, "linearizable": linearizable}} for name in encoded]
        )
        return {name: reply["view"] for name, reply in zip(names, replies) if "view" in reply}

    def _layout(self, name: str, view: dict, began: int) -> dict:
        extents = {}
        for extent in view["manifest"]["extents"]:
            # A node's rack is what the node itself says, not what the manifest claims for it.
            members = [self._member(slot["holder"]) for slot in extent["slots"]]
            extents[extent["id"]] = extent["code"] | {
                "nodes": [member["name"] for member in members],
                "racks": [member["rack"] for member in members],
                "incoming": {
                    number: self._member(slot["incoming"])["name"]
                    for number, slot in enumerate(extent["slots"])
                    if "incoming" in slot
                },
                "unlisted": extent.get("unlisted", False),
            }
        return {"t": began, "session": name, "revision": view["revision"], "extents": extents}

    def _member(self, holder: dict) -> dict:
        return self._members.get(holder["node"], {"name": holder["node"], **holder})

    def _slots(self, extent: dict) -> Iterator[tuple[str | None, dict]]:
        for number, slot in enumerate(extent["slots"]):
            holder = slot["holder"]
            ref = {"extent": extent["id"], "slot": number, "incarnation": holder["incarnation"]}
            yield self._answering.get(holder["node"]), ref

    def _follow_closed_marks(self, views: dict) -> dict[str, dict | None]:
        """Adds to each view the extents that etcd has not been told of, and gives the open marks."""
        marks = {}
        while views:
            marks |= self._open_marks(views)
            views = {
                name: view for name, view in views.items() if "successor" in (marks[name] or {})
            }
            for name, view in views.items():
                extents, final = view["manifest"]["extents"], marks[name]
                extents[-1]["mark"] = final
                first = {"ballot": "0", "closed": False, "blocks": final["blocks"]}
                extents.append(final["successor"]["extent"] | {"mark": first, "unlisted": True})
        return marks

    def _open_marks(self, views: dict) -> dict[str, dict | None]:
        """The highest that any slot remembers, or None if no slot answers."""
        asked = [
            (name, address, ref)
            for name, view in views.items()
            for address, ref in self._slots(view["manifest"]["extents"][-1])
            if address
        ]
        replies = self._probe.ask_all(
            [(address, {"peek": {"slot": ref}}) for _, address, ref in asked]
        )
        marks = {name: [] for name in views}
        for (name, _, _), reply in zip(asked, replies):
            if "vote" in reply:
                first_mark = views[name]["manifest"]["extents"][-1]["mark"]
                marks[name].append(reply["vote"].get("mark", first_mark))
        return {name: max(found, key=mark_rank, default=None) for name, found in marks.items()}

    def _listings(self, views: dict) -> tuple[dict, set]:
        """Each session's entries by (extent, slot), and the slots that gave no answer."""
        listings = {name: {} for name in views}
        slots = [
            (name, address, ref)
            for name, view in views.items()
            for extent in view["manifest"]["extents"]
            for address, ref in self._slots(extent)
        ]
        silent = {(ref["extent"], ref["slot"]) for _, address, ref in slots if not address}
        pages = [(name, address, {"slot": ref}) for name, address, ref in slots if address]
        while pages:
            asked, pages = pages, []
            replies = self._probe.ask_all([(address, {"list": page}) for _, address, page in asked])
            for (name, address, page), reply in zip(asked, replies):
                slot = page["slot"]["extent"], page["slot"]["slot"]
                listing = reply.get("listing", {})
                listings[name].setdefault(slot, []).extend(listing.get("entries", []))
                if reply["status"] not in ("OK", "NO_SLOT"):
                    silent.add(slot)
                elif "next" in listing:
                    pages.append((name, address, page | {"from": listing["next"]}))
        return listings, silent
