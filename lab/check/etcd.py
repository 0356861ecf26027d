"""Writes down every change in etcd until it is killed: python3 -m lab.check.etcd FILE MEMBER..."""

import contextlib
import http.client
import json
import sys
import threading
import time
from base64 import b64decode, b64encode

SILENCE_S = 5  # A member that has lost power does not close its connections.
RETRY_S = 0.5
_EVERY_KEY = dict.fromkeys(("key", "range_end"), b64encode(b"\0").decode())


class Recorder:
    """It listens to all members at once, so that no change is noted late for the fault of one."""

    def __init__(self, file):
        self._file = file
        self._revision = 0
        self._lock = threading.Lock()

    def follow(self, member: str) -> None:
        while True:
            connection = http.client.HTTPConnection(member, timeout=SILENCE_S)
            failures = contextlib.suppress(OSError, ValueError, http.client.HTTPException)
            with contextlib.closing(connection), failures:
                watch = _EVERY_KEY | {"start_revision": self._revision + 1}
                connection.request("POST", "/v3/watch", json.dumps({"create_request": watch}))
                for line in connection.getresponse():
                    self.note(json.loads(line).get("result", {}).get("events", []))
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
