"""Compares the tier for vLLM with the C++ client on chunks of 2 MiB, on a local cluster.

`make bench-vllm` builds both, and runs this.

The tier is timed from the submission of a job until a poll finds it finished. Like an idle vLLM, we
poll every millisecond. All stores include creating the session. The contestants take turns in
bursts, so that whatever else the machine does hits them alike.
"""

import argparse
import itertools
import os
import time
from statistics import median, quantiles
from subprocess import PIPE, Popen
from types import SimpleNamespace

import numpy
import shardkeep
from shardkeep.vllm import ShardkeepTier
from vllm.v1.kv_offload import config
from vllm.v1.kv_offload.base import LookupResult, ReqContext
from vllm.v1.kv_offload.tiering.base import TransferJob


def make_tier(seeds, chunks):
    offloading = config.OffloadingConfig(
        groups=(),
        worker_kv_bytes_per_block=shardkeep.USUAL_BLOCK_BYTES,
        enable_kv_cache_events=False,
        extra_config={},
        engine_id="bench",
        model=config.OffloadingModelConfig("bench", "float32"),
        cache=config.OffloadingCacheConfig(16, 1),
        parallel=config.OffloadingParallelConfig(0, 1, 1, 1, 1, 1, 0, 1, None, False),
    )
    vllm_config = SimpleNamespace(model_config=SimpleNamespace(max_model_len=4096))  # noqa: F841
    return ShardkeepTier(
        offloading_spec=SimpleNamespace(config=offloading),
        primary_kv_view=memoryview(numpy.ones((chunks, shardkeep.USUAL_BLOCK_BYTES), numpy.int8)),
        tier_type="ShardkeepTier",
        seeds=seeds,
        revision="bench",
        timeout=60,
    )


def tier_rate(tier, keys, is_load):
    request = ReqContext(os.urandom(8).hex())
    for position, key in enumerate(keys, 1):
        request.set_offload_key_position(key, 16 * position)
    tier.on_new_request(request)
    while tier.lookup(keys[0], request) is LookupResult.RETRY:
        time.sleep(0.001)
    job = TransferJob(0, keys, numpy.arange(len(keys)), is_load, request)
    began = time.perf_counter()
    tier.submit_load(job) if is_load else tier.submit_store(job)
    while not (finished := tier.get_finished_jobs()):
        time.sleep(0.001)
    took = time.perf_counter() - began
    assert finished[0].success
    tier.on_request_finished(request)
    return len(keys) * shardkeep.USUAL_BLOCK_BYTES / took / 1e6


def measure(program, chunks, bursts):
    """For each contestant, the rates of writing and of reading in each burst."""
    rates = {"stream": [], "batch": [], "tier": []}
    with (
        shardkeep.LocalCluster(racks=14, memory=f"{chunks + 64}MiB") as cluster,
        Popen([program, cluster.seeds, str(chunks)], stdin=PIPE, stdout=PIPE, text=True) as cpp,
    ):
        tier, client = make_tier(cluster.seeds, chunks), cluster.connect()
        for order in itertools.islice(itertools.cycle(itertools.permutations(rates)), bursts + 1):
            for way in order:
                if way == "tier":
                    keys = [os.urandom(32) + bytes(4) for _ in range(chunks)]
                    rates[way].append([tier_rate(tier, keys, load) for load in (False, True)])
                    client.delete(*client.sessions("vllm/"))
                else:
                    print(way, file=cpp.stdin, flush=True)
                    rates[way].append([float(rate) for rate in cpp.stdout.readline().split()])
        tier.shutdown()
    return {way: found[1:] for way, found in rates.items()}  # The first burst warms up.


def report(rates):
    print("| MB/s, median (quartiles) | C++ stream | C++ batch | tier | tier / the faster |")
    print("|---|--:|--:|--:|--:|")
    for column, name in enumerate(["store", "load"]):
        samples = [[burst[column] for burst in found] for found in rates.values()]
        cells = ["{1:.0f} ({0:.0f} to {2:.0f})".format(*quantiles(each)) for each in samples]
        *cpp, ours = map(median, samples)
        print(f"| {name} | {' | '.join(cells)} | {ours / max(cpp):.2f} |")


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("program", help="the C++ half")
    parser.add_argument("--chunks", type=int, default=256)
    parser.add_argument("--bursts", type=int, default=24)
    report(measure(**vars(parser.parse_args())))
