"""The recorder of etcd's changes hears of each from every member."""

import io
import json

from lab.check.etcd import Recorder


def events(*revisions: int) -> list[dict]:
    return [{"kv": {"key": "a2V5", "mod_revision": str(revision)}} for revision in revisions]


def test_each_change_is_noted_once_even_if_several_share_a_revision():
    recorder = Recorder(file := io.StringIO())
    for heard in (events(2, 2), events(2, 2, 3), events(), events(3), events(4)):
        recorder.note(heard)
    assert [json.loads(line)["revision"] for line in file.getvalue().splitlines()] == [2, 2, 3, 4]
