"""Keeps each user's chunks under names of their own, so that they can be erased."""

from __future__ import annotations

import hashlib
from contextlib import suppress

from .. import _arguments as check
from .._blocking import Client
from .._errors import Invalid, NotFound


def prefix_of(user: str, prefix: str) -> str:
    """A salt may be a secret, and of any length, so the name has its digest."""
    digest = hashlib.sha256(user.encode(errors="surrogatepass")).hexdigest()
    return f"{prefix}user-{digest[:24]}/"


def erase(client: Client, user: str, *, prefix: str | None = None) -> int:
    """Deletes a user's chunks, of all models and versions. Returns the number of their sessions.

    `user` is that of `KvStore.begin`. A request that is still running may store more. Without the
    store's `prefix`, it looks under the defaults of both `KvStore` and the tier for vLLM.
    """
    if not check.text(user, "user"):
        raise Invalid("user is empty")
    prefixes = ("", "vllm/") if prefix is None else (check.text(prefix, "prefix"),)
    names = [name for each in prefixes for name in client.sessions(prefix_of(user, each))]
    for name in names:
        with suppress(NotFound):  # It has just expired, or been evicted.
            client.delete(name)
    return len(names)
