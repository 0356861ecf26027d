"""How soon calls are timely again, in every rack, once the faults are over."""

import collections
import math

from .histories import NEVER

TIMELY_S = 1
TIMELY_SHARE = 0.9
# A run must show this many good seconds at its end, or it proves no recovery.
SECONDS_OF_PROOF = 3


def recovery_figures(records) -> dict:
    """Unlike the latencies, these count the calls on cut and slowed hosts too."""
    ends_s = [span.end_s for _, _, span in records.fault_spans if span.end_s != NEVER]
    if not ends_s:
        return {"timely_again_s": None, "failed_on_any_host": None}
    due, timely, failed = collections.Counter(), collections.Counter(), 0
    rack_of = {host.name: host.rack for host in records.scenario.layout.hosts}
    for history in records.histories:
        for call in history.calls:
            if not call.is_load or call.answer.get("expected") or call.session in records.resumed:
                continue
            key = math.floor(records.seconds(call.due_ns) - max(ends_s)), rack_of.get(history.host)
            due[key] += 1
            timely[key] += not call.error and call.ended_ns - call.due_ns < TIMELY_S * 1e9
            failed += call.error is not None and not call.is_loss
    late = [key[0] for key in due if timely[key] < TIMELY_SHARE * due[key]]
    again_s = max(0, max(late, default=-1) + 1)
    is_proven = again_s + SECONDS_OF_PROOF <= max((second for second, _ in due), default=-1) + 1
    return {"timely_again_s": again_s if is_proven else None, "failed_on_any_host": failed}
