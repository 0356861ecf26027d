"""When a version counts for an engine with an encoder, which no model of the other tests has."""

from unittest.mock import Mock

import pytest
from shardkeep.vllm._versions import Versions
from vllm.v1.engine.core import EngineCore

WRAPPED = ["add_request", "resume_scheduler", "reset_prefix_cache", "reset_encoder_cache"]


@pytest.mark.parametrize(
    ("steps", "counts"),
    [
        ("work update prefix encoder", True),
        ("work prefix encoder update work", True),
        ("work update prefix", False),
        ("work update prefix work encoder", False),
        ("work update refused encoder", False),
    ],
)
def test_a_version_counts_only_once_both_caches_have_been_empty_together(
    monkeypatch, steps, counts
):
    for name in WRAPPED:
        monkeypatch.setattr(EngineCore, name, getattr(EngineCore, name))  # To undo.
    monkeypatch.setattr(EngineCore, "add_request", lambda engine: None)
    versions, engine = Versions(has_encoder=True), Mock()
    engine.is_scheduler_paused.return_value = False
    for step in steps.split():
        engine.scheduler.has_unfinished_requests.return_value = step == "work"
        engine.scheduler.reset_prefix_cache.return_value = step == "prefix"
        if step == "work":
            EngineCore.add_request(engine)
        elif step == "update":
            versions.note_update()
            versions.stated = "1"
        elif step == "encoder":
            EngineCore.reset_encoder_cache(engine)
        else:
            EngineCore.reset_prefix_cache(engine, False, True)
    assert versions.current == ("1" if counts else None)
