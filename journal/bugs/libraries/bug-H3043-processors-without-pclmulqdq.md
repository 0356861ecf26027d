# H3043: nodes and clients crash on processors without PCLMULQDQ (open)

A test of what shardkeep assumes of its machines and of etcd, by a model, found it on `39d4699b`.

**How it showed.** On an emulated processor of the level x86-64-v2, which Proxmox gives a new machine, a node died of SIGILL at its start, and a client at its first write. An older model without SSE 4 worked.

**Cause.** `portable_kernel.cc` leaves checksums to ISA-L, which uses that instruction wherever it finds SSE 4.

**Proposed cure (untried).** Call `crc64_ecma_refl_base` on such processors.

**Tests.** `test_any_processor_runs_*`, in [tests/processes/open](../../../tests/processes/open). Each showed in one run on 0.4.0, and the controls passed.
