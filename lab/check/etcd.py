"""Writes down every change in etcd until it is killed: python3 -m lab.check.etcd FILE MEMBER..."""

import contextlib
import http.client
import json
import sys
import threading
import time
from base64 import b64decode, b64encode
from collections.abc import Iterator

SILENCE_S = 5  # A member that has lost power does not close its connections.
RETRY_S = 0.5
_EVERY_KEY = dict.fromkeys(("key", "range_end"), b64encode(b"\0").decode())


class Recorder:
    """It listens to all members at once, so that no change is noted late for the fault of one."""

    def __init__(self, file):
        self._file = file
        self._revision = 0
        self._lock = threading.RLock()

    def follow(self, member: str) -> None:
        while True:
            with contextlib.suppress(OSError, ValueError, http.client.HTTPException):
                self._watch(member)
            time.sleep(RETRY_S)

    def note(self, events: list[dict]) -> None:
        with self._lock:
            changes = [e["kv"] for e in events if int(e["kv"]["mod_revision"]) > self._revision]
            for change in changes:
                self._revision = int(change["mod_revision"])
                line = {"t": time.monotonic_ns(), "revision": self._revision}
                line["key"] = b64decode(change["key"]).decode(errors="backslashreplace")
                print(json.dumps(line | {"value": change.get("value")}), file=self._file)
            self._file.flush()

    def _watch(self, member: str) -> None:
        watch = _EVERY_KEY | {"start_revision": self._revision + 1}
        for reply in _ask(member, "watch", {"create_request": watch}):
            result = reply.get("result", {})
            self.note(result.get("events", []))
            # Any node may compact at any write, so the record may have to begin with a listing.
            # It never skips later on, or the checker would take changes for later than they were.
            if not self._revision and (oldest := int(result.get("compact_revision", 0))):
                (listing,) = _ask(member, "kv/range", _EVERY_KEY | {"revision": oldest})
                self._begin_at(oldest, listing.get("kvs", []))
                return self._watch(member)

    def _begin_at(self, revision: int, entries: list[dict]) -> None:
        entries.sort(key=lambda entry: int(entry["mod_revision"]))
        with self._lock:
            if not self._revision:
                self.note([{"kv": entry} for entry in entries])
                self._revision = revision


def _ask(member: str, call: str, request: dict) -> Iterator[dict]:
    with contextlib.closing(http.client.HTTPConnection(member, timeout=SILENCE_S)) as connection:
        connection.request("POST", f"/v3/{call}", json.dumps(request))
        response = connection.getresponse()
        if response.status != http.HTTPStatus.OK:
            raise http.client.HTTPException(response.reason)
        yield from map(json.loads, response)


def main(path: str, *members: str) -> None:
    with open(path, "a") as file:
        recorder = Recorder(file)
        threads = [threading.Thread(target=recorder.follow, args=[member]) for member in members]
        for thread in threads:
            thread.start()
        for thread in threads:
            thread.join()


if __name__ == "__main__":
    main(*sys.argv[1:])
