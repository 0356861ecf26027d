"""Opens the packs that hold given keys, with no index in the cluster.

A pack is named by its first key, its head. A key that was saved after a known predecessor lies just
behind that one, or is a head. So a search follows a pack for as long as that agrees, and then opens
the pack of the next key. Any other key gets a signpost: an empty session named "key>head".
"""

from __future__ import annotations

import time
from collections.abc import Iterable, Sequence
from contextlib import suppress
from functools import partial
from itertools import filterfalse, islice

from .._errors import Exists, Lost, NotFound
from ._branch import seconds_until
from ._index import Index
from ._link import Link
from ._pack import Layout, Pack

# A pack that is in use is opened again this often, which keeps it from eviction and expiry. By
# default the cluster spares a session for three times as long.
_RENEWAL_S = 20


class Finder:
    def __init__(self, link: Link, namespace: str, layout: Layout):
        self.link, self.namespace, self.layout = link, namespace, layout
        self.index = Index(layout.parts)
        self._renewal_s = min(_RENEWAL_S, link.ttl / 10) if link.ttl else _RENEWAL_S

    def search(self, keys: Sequence[str], patience: int, deadline: float) -> None:
        """Puts the keys into the index. It asks for the signposts of `patience` keys in a row."""
        began, homes = time.monotonic(), self.index.homes
        self.renew(keys, deadline)
        missing, at = filterfalse(homes.__contains__, keys), 0
        for key in missing:
            at = keys.index(key, at)
            if at:
                self._catch_up(keys[at - 1], began, deadline)
            if key not in homes:
                self.open(key, deadline)
            if key not in homes:
                asked = [key, *islice(missing, patience - 1)] if patience else []
                self._follow_signposts(asked, deadline)
                if not any(map(homes.__contains__, asked)):
                    return
        if patience and keys:  # The next search may go on from here.
            self._catch_up(keys[-1], began, deadline)

    def renew(self, keys: Iterable[str], deadline: float) -> None:
        """Counts a use of the known packs of these keys, and forgets those that are gone."""
        packs, limit = set(map(self.index.homes.get, keys)), time.monotonic() - self._renewal_s
        heads = [pack.head for pack in packs if pack and (pack.has_failed or pack.used_at < limit)]
        self.link.run_all([partial(self.open, head, deadline) for head in heads])

    def open(self, head: str, deadline: float) -> Pack | None:
        client, name, outcomes = self.link.client, self.namespace + head, self.link.outcomes
        began = time.monotonic()
        try:
            return self._attach("open", head, deadline, touch=True)
        except NotFound:
            outcomes.add("open", "not_found")
        except Lost as lost:
            outcomes.add_failure("open", lost)
            with suppress(NotFound):  # The name would otherwise stay unusable for good.
                client.delete(name, timeout=seconds_until(deadline))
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

    def post(self, key: str, head: str, deadline: float) -> None:
        link, name, timeout = self.link, f"{self.namespace}{key}>{head}", seconds_until(deadline)
        with suppress(Exists):
            link.client.create(name, ttl=link.ttl, evictable=link.evictable, timeout=timeout)
            link.outcomes.add("signpost", "ok")

    def _catch_up(self, key: str, since: float, deadline: float) -> None:
        """Learns whether another process has added chunks behind this key."""
        pack = self.index.homes.get(key)
        if pack and pack.used_at < since and pack.ends_with(key) and pack.has_changed(deadline):
            self.open(pack.head, deadline)

    def _attach(self, call: str, head: str, deadline: float, **options: object) -> Pack:
        began, attach = time.monotonic(), getattr(self.link.client, call)
        session = attach(self.namespace + head, timeout=seconds_until(deadline), **options)
        pack = Pack(head, session, self.layout, call != "open", deadline)
        pack.used_at = began
        self.index.add(pack)
        self.link.outcomes.add(call, "ok")
        return pack

    def _follow_signposts(self, keys: Sequence[str], deadline: float) -> None:
        client, heads = self.link.client, set()

        def ask(key: str) -> None:
            for name in client.sessions(self.namespace + key, timeout=seconds_until(deadline)):
                of_key, _, head = name.removeprefix(self.namespace).partition(">")
                if of_key == key:
                    heads.add(head or key)
                    with suppress(Lost, NotFound):
                        if head:
                            client.open(name, touch=True, timeout=seconds_until(deadline))

        self.link.run_all([partial(ask, key) for key in keys])
        self.link.run_all([partial(self.open, head, deadline) for head in heads])
