"""The calls on the sessions of a space: its packs and its signposts."""

from __future__ import annotations

import time
from collections.abc import Sequence
from contextlib import suppress
from functools import partial

from .._errors import Exists, Lost, NotFound
from ._branch import needs_renewal, seconds_until
from ._index import Index
from ._link import Link
from ._pack import Layout, Pack


class Finder:
    def __init__(self, link: Link, namespace: str, layout: Layout):
        self.link, self.namespace, self.layout = link, namespace, layout
        self.index = Index(layout.parts)

    def is_due(self, used_at: float) -> bool:
        """Whether something that is in use must be renewed."""
        return needs_renewal(used_at, self.link.ttl)

    def use(self, head: str, since: float, deadline: float) -> Pack | None:
        """The pack as it was at some time `since` then. This keeps it from expiry and eviction."""
        pack = self.index.pack(head)
        if not pack or pack.has_failed or self.is_due(pack.used_at):
            return self.open(head, deadline)
        is_stale = pack.checked_at < since and pack.has_changed(deadline)
        return self.open(head, deadline) if is_stale else pack

    def open(self, head: str, deadline: float) -> Pack | None:
        client, name, outcomes = self.link.client, self.namespace + head, self.link.outcomes
        began = time.monotonic()
        try:
            return self._attach("open", head, deadline, touch=True)
        except NotFound:
            outcomes.add("open", "not_found")
        except Lost as lost:
            outcomes.add_failure("open", lost)
            # The name would otherwise stay unusable. It may be another server's new pack by now.
            _, undecided = client.delete_lost(name, timeout=seconds_until(deadline))
            if name in undecided:
                raise undecided[name] from lost
        self.index.remove(head, as_of=began)
        return None

    def resume(self, head: str, deadline: float) -> Pack:
        return self._attach("resume", head, deadline)

    def create(self, head: str, deadline: float) -> Pack:
        link = self.link
        return self._attach("create", head, deadline, ttl=link.ttl, evictable=link.evictable)

    def cut_off(self, head: str, keys: Sequence[str], deadline: float) -> None:
        """Removes these chunks from a pack, and with them all that follow."""
        timeout = seconds_until(deadline)
        with self.link.client.resume(self.namespace + head, timeout=timeout) as session:
            pack = Pack(head, session, self.layout, True, deadline)
            place = min(pack.places.get(key, pack.length) for key in keys)
            pack.cut(place, deadline)
        self.open(head, deadline)
        self.link.outcomes.add("free", "ok", pack.length - place)

    def list_heads(self, keys: Sequence[str], deadline: float) -> dict[str, list[str]]:
        """For each key, the packs that it names or has a signpost to."""
        client, heads = self.link.client, {key: list[str]() for key in keys}

        def ask(key: str) -> None:
            for name in client.sessions(self.namespace + key, timeout=seconds_until(deadline)):
                of_key, _, head = name.removeprefix(self.namespace).partition(">")
                if of_key == key:
                    heads[key].append(head or key)

        self.link.run_all([partial(ask, key) for key in heads])
        return heads

    def post(self, key: str, pack: Pack, deadline: float) -> None:
        """Makes a signpost, or renews it."""
        if key in pack.signposts and self.renew_signpost(key, pack, deadline):
            return
        began, link, timeout = time.monotonic(), self.link, seconds_until(deadline)
        try:
            name = self._name_of_signpost(key, pack)
            link.client.create(name, ttl=link.ttl, evictable=link.evictable, timeout=timeout)
        except Exists:
            if not self.renew_signpost(key, pack, deadline):
                raise
        else:
            pack.signposts[key] = began
            link.outcomes.add("signpost", "ok")

    def renew_signpost(self, key: str, pack: Pack, deadline: float) -> bool:
        """Returns whether there is one."""
        began, name = time.monotonic(), self._name_of_signpost(key, pack)
        try:
            with suppress(Lost):  # Its name is all that it has.
                self.link.client.open(name, touch=True, timeout=seconds_until(deadline))
        except NotFound:
            return False
        pack.signposts[key] = began
        return True

    def _name_of_signpost(self, key: str, pack: Pack) -> str:
        return f"{self.namespace}{key}>{pack.head}"

    def _attach(self, call: str, head: str, deadline: float, **options: object) -> Pack:
        began, attach = time.monotonic(), getattr(self.link.client, call)
        session = attach(self.namespace + head, timeout=seconds_until(deadline), **options)
        pack = Pack(head, session, self.layout, call != "open", deadline)
        pack.used_at = pack.checked_at = began
        self.index.add(pack)
        self.link.outcomes.add(call, "ok")
        return pack
