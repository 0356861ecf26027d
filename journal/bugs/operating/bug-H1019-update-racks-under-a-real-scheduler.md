# H1019: `update-racks` failed in three ways under a real scheduler

An independent test, by a model, ran the chart under Kubernetes's real control plane. The fake API server had placed every pod at once.

| What happened | The cause | The fix |
|---|---|---|
| A pod that had found no room could not be rolled back | It has no `nodeName`, so its machine seemed to have no pod | Its affinity names the machine |
| With one dead machine, a bad update took a second rack down | The dead machine's pod was counted in place of the missing one | `numberMisscheduled` is added to the pods that are expected |
| A pod that waited for room took a node's place | The chart gave nodes no priority | It makes a class, unless one is named |

`system-node-critical` would need no new object, but some providers allow it only in `kube-system`.

**The tests** are in `tests/processes/kubernetes`. `make test-kubernetes` runs them before a release, because their programs come from conda-forge and not from Debian.
