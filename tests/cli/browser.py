"""Headless Chromium, driven through its DevTools pipe.

Its own `--dump-dom`, with virtual time and a screenshot, now and then never ends.
"""

import contextlib
import json
import os
import select
import signal
import subprocess
import tempfile
from collections.abc import Iterator
from typing import IO, Any

CHROMIUM = [
    "chromium",
    "--headless",
    "--disable-gpu",
    "--disable-quic",
    "--no-first-run",
    "--disable-sync",
    "--disable-background-networking",
    "--disable-component-update",
    "--no-proxy-server",
    "--remote-debugging-pipe",
    *["--no-sandbox"] * (os.geteuid() == 0),
]
ON_ITS_DESCRIPTORS = ["sh", "-c", 'exec "$@" 3<&0 4>&1 </dev/null >&2', "-"]
PATIENCE_S = 120


class Tab:
    def __init__(self, commands: IO[bytes], answers: IO[bytes], url: str) -> None:
        self._commands, self._answers, self._unread = commands, answers, b""
        self._calls, self._session = 0, dict[str, str]()
        target = self._call("Target.createTarget", url=url)["result"]
        self._session = self._call("Target.attachToTarget", **target, flatten=True)["result"]

    def value_of(self, expression: str) -> Any:
        """None if there is none yet, as while the page is loading."""
        answer = self._call("Runtime.evaluate", expression=expression)
        return answer.get("result", {}).get("result", {}).get("value")

    def _call(self, method: str, **parameters: Any) -> Any:
        self._calls += 1
        command = {"id": self._calls, "method": method, "params": parameters, **self._session}
        self._commands.write(json.dumps(command).encode() + b"\0")
        while (answer := self._next_message(method)).get("id") != self._calls:
            pass
        return answer

    def _next_message(self, method: str) -> Any:
        while b"\0" not in self._unread:
            is_ready = select.select([self._answers], [], [], PATIENCE_S)[0]
            assert is_ready, f"Chromium does not answer {method}"
            more = self._answers.read(1 << 20)
            assert more, f"Chromium has ended during {method}"
            self._unread += more
        message, _, self._unread = self._unread.partition(b"\0")
        return json.loads(message)


@contextlib.contextmanager
def opened(url: str) -> Iterator[Tab]:
    with (
        tempfile.TemporaryDirectory(ignore_cleanup_errors=True) as profile,
        subprocess.Popen(
            [*ON_ITS_DESCRIPTORS, *CHROMIUM, f"--user-data-dir={profile}"],
            env=os.environ | {"TMPDIR": profile},
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            bufsize=0,
            start_new_session=True,
        ) as browser,
    ):
        assert browser.stdin and browser.stdout
        try:
            yield Tab(browser.stdin, browser.stdout, url)
        finally:
            os.killpg(browser.pid, signal.SIGKILL)
