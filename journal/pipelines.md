# One rule for every failure in a pipeline

**A failed write of any kind fails those behind it.**

**The problem.** The promise was that a failed write fails those behind it. A test from outside gathered an
overwrite with a name that was taken and an append, and the append landed. Reading every path on which a write can end
showed four causes:

- When a change could not be planned, the writer failed the queue only if it was an append. The rule had been
  written to keep an append from taking another's index. But callers also put a commit record behind an overwrite.
- `truncate` and `demote` could not be marked `pipelined`, so they went ahead once a failure's callback had run.
- `extend` refused a bad block size by itself, without the writer learning of it.
- Python raised for a bad argument before the write had joined its pipeline, and ended a pipeline when one of
  its tasks was cancelled.

**The options** (reasoned).

- Narrow the promise to appends. It is the cheapest, and leaves callers no way to order a commit record but to wait.
- Close the handle at any failed write. That cannot leave a hole, but a mistyped index would cost a resume.
- **Chosen:** the writer does not look at the kind of a failed write, and every refusal in C++ goes through it. Python
  cannot hand over a write whose arguments have no C++ form, so it holds that error back until the other tasks of the
  `gather` have started, and refuses them. The price is that threads which share a handle for unrelated writes can
  fail one another's, as their appends always could.

## Why the simulator had not found it

Its check was copied from the code and not from the promise: it too looked only behind a failed *append*. Its workload
chose valid indexes and fresh names, so a write failed almost only by a fault, on a path that was right. And it never
set `pipelined`, nor filled the queue.

The check (`sim/campaign/pipeline_check.h`) now knows nothing of kinds or causes. One seed in four makes bursts of all kinds
of write, some with a wrong index, a bad name, almost no time, or a queue of three. Three planted bugs, of which the first is the
original defect, are each caught at seed 14 (simulated).

The simulator drives the core's `Handle`, so the threads of the C++ API and the Python layer remain outside it. Tests on
real clusters cross every kind of wrong write with every kind of write behind it.
