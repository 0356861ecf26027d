"""Is restoring a KV cache from shardkeep faster than recomputing it on a GPU?

The model has the shape of Llama 3 8B, in bfloat16 with random weights: 128 KiB of KV a token. The
cluster is a LocalCluster on the same machine, so the network is loopback and the nodes share the
client's cores. Every restore uses a new client, includes the resume, ends with the bytes in device
memory, and is compared with the original there.

It needs torch, numpy, the shardkeep package and etcd on the PATH. To try it without a GPU:
    python bench/gpu/restore_or_recompute.py --device cpu --layers 1 --tokens 256 512 --racks 14
"""

import argparse
import json
import os
import statistics
import time
from collections.abc import Callable
from functools import partial
from typing import Any

import shardkeep
import torch
from torch.nn import functional as nn
from torch.nn.attention import SDPBackend, sdpa_kernel

Tensor = Any
Restore = Callable[[str, str, Tensor, Tensor], None]

HEADS, KV_HEADS, DIM, WIDTH, FFN = 32, 8, 128, 4096, 14336
PAGE = 16  # Tokens in a block: 2 MiB with 32 layers.

parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
parser.add_argument("--device", default="cuda")
parser.add_argument("--layers", type=int, default=32)
parser.add_argument("--tokens", type=int, nargs="+", default=[8192, 32768, 65536])
parser.add_argument("--racks", type=int, nargs="+", default=[14, 20])
parser.add_argument("--repeats", type=int, default=3)
parser.add_argument("--no-prefill", action="store_true", help="restore random bytes")
args = parser.parse_args()
ON_GPU = args.device == "cuda"
BF16 = {"dtype": torch.bfloat16, "device": args.device}


def fused(step: Callable[..., Tensor]) -> Callable[..., Tensor]:
    """An engine fuses these steps too."""
    compiled: Callable[..., Tensor] = torch.compile(step, dynamic=True) if ON_GPU else step
    return compiled


def sync() -> None:
    if ON_GPU:
        torch.cuda.synchronize()


def timed(work: Callable[[], object]) -> float:
    sync()
    began = time.perf_counter()
    work()
    sync()
    return time.perf_counter() - began


def report(what: str, tokens: int, runs: list[float], **more: object) -> None:
    median = statistics.median(runs)
    row = {"what": what, "tokens": tokens, "median_s": round(median, 3)}
    print(json.dumps(row | {"runs": [round(s, 3) for s in runs]} | more), flush=True)


def weights(rows: int, columns: int) -> Tensor:
    return torch.randn(rows, columns, **BF16) * columns**-0.5


@fused
def rotate(x: Tensor, cos: Tensor, sin: Tensor) -> Tensor:
    a, b = x.chunk(2, -1)
    return torch.cat((a * cos - b * sin, a * sin + b * cos), -1)


@fused
def gate(x: Tensor) -> Tensor:
    a, b = x.chunk(2, -1)
    return nn.silu(a) * b


def prefill(layers: list[list[Tensor]], x: Tensor, cache: Tensor) -> None:
    """Fills `cache`, which is [page, layer, K or V, token, head, dimension]."""
    n = len(x)
    speeds = 5e5 ** -(torch.arange(0, DIM, 2, device=x.device) / DIM)
    angles = torch.outer(torch.arange(n, device=x.device), speeds)[:, None]
    cos, sin = angles.cos().to(x.dtype), angles.sin().to(x.dtype)
    for number, (w_qkv, w_out, w_up, w_down) in enumerate(layers):
        qkv = nn.linear(nn.rms_norm(x, (WIDTH,)), w_qkv).view(n, -1, DIM)
        q, k, v = qkv.split((HEADS, KV_HEADS, KV_HEADS), 1)
        q, k = rotate(q, cos, sin), rotate(k, cos, sin)
        cache[:, number, 0] = k.unflatten(0, (-1, PAGE))
        cache[:, number, 1] = v.unflatten(0, (-1, PAGE))
        q, k, v = (t.transpose(0, 1)[None] for t in (q, k, v))
        heard = nn.scaled_dot_product_attention(q, k, v, is_causal=True, enable_gqa=True)
        x = torch.addmm(x, heard[0].transpose(0, 1).reshape(n, WIDTH), w_out.T)
        x = torch.addmm(x, gate(nn.linear(nn.rms_norm(x, (WIDTH,)), w_up)), w_down.T)


def measure_prefill() -> dict[int, Tensor]:
    """Returns each size's cache as [block, byte]."""
    shapes = ((WIDTH + 2 * KV_HEADS * DIM, WIDTH), (WIDTH, WIDTH), (2 * FFN, WIDTH), (WIDTH, FFN))
    layers = [[weights(*shape) for shape in shapes] for _ in range(args.layers)]
    kernels = [SDPBackend.FLASH_ATTENTION] + [SDPBackend.CUDNN_ATTENTION] * ON_GPU
    caches = {}
    for n in args.tokens:
        x = torch.randn(n, WIDTH, **BF16)
        cache = torch.empty(n // PAGE, args.layers, 2, PAGE, KV_HEADS, DIM, **BF16)
        flops = args.layers * (2 * n * sum(r * c for r, c in shapes) + 2 * n * n * WIDTH)
        for kernel in kernels:
            try:
                with sdpa_kernel(kernel):
                    work = partial(prefill, layers, x, cache)
                    runs = [timed(work) for _ in range(args.repeats + 1)]
            except RuntimeError as error:
                print(kernel.name, "failed:", str(error)[:200])
                continue
            tflops = round(flops / statistics.median(runs[1:]) / 1e12)
            report(f"prefill, {kernel.name}", n, runs[1:], tflop_s=tflops)
        assert all(part.isfinite().all() for part in cache.split(256))
        caches[n] = cache.flatten(1).view(torch.uint8)  # NumPy has no bfloat16.
    return caches


def random_cache(tokens: int) -> Tensor:
    words = args.layers * 2 * PAGE * KV_HEADS * DIM // 4
    cache = torch.empty(tokens // PAGE, words, dtype=torch.int64, device=args.device)
    return cache.random_().view(torch.uint8)


def batch_then_copy(seeds: str, name: str, host: Tensor, device: Tensor) -> None:
    """As vLLM's tier does it."""
    with shardkeep.connect(seeds) as client, client.resume(name) as session:
        session.read_batch(range(len(host)), host.numpy())
    device.copy_(host, non_blocking=True)


def restore_with_callback(seeds: str, name: str, host: Tensor, device: Tensor) -> None:
    """As the guide says: one call, and a copy for every 32 MiB that has arrived."""
    flat, target, copied = host.view(-1), device.view(-1), 0

    def arrived(_index: int, _start: int, stop: int) -> None:
        nonlocal copied
        if stop - copied >= 32 << 20 or stop == len(flat):
            target[copied:stop].copy_(flat[copied:stop], non_blocking=True)
            copied = stop

    with shardkeep.connect(seeds) as client, client.resume(name) as session:
        session.restore(flat, on_block=arrived)


def measure_restore(
    label: str, how: Restore, seeds: str, cache: Tensor, buffers: tuple[Tensor, Tensor]
) -> None:
    n = len(cache) * PAGE
    host, device = (buffer[: len(cache)] for buffer in buffers)
    runs, cpu = [], []
    for _ in range(args.repeats):
        host.zero_()
        device.zero_()
        before = time.process_time()
        runs.append(timed(lambda: how(seeds, f"kv-{n}", host, device)))
        cpu.append(time.process_time() - before)
        assert torch.equal(device, cache), "wrong bytes"
    rate = round(cache.numel() / statistics.median(runs) / 1e9, 2)
    cpu_s = round(statistics.median(cpu), 2)
    report(f"{label}, {how.__name__}", n, runs, gb_s=rate, client_cpu_s=cpu_s, exact=True)


def measure_cluster(racks: int, caches: dict[int, Tensor], buffers: tuple[Tensor, Tensor]) -> None:
    total = sum(cache.numel() for cache in caches.values())
    memory = f"{max(64, int(2.8 * total / racks) >> 20)}MiB"  # With parity, and room for repair.
    with shardkeep.LocalCluster(racks=racks, memory=memory) as cluster:
        with cluster.connect(timeout=120) as client:
            for n, cache in caches.items():
                rows = buffers[0][: len(cache)].copy_(cache).numpy()
                client.create(f"kv-{n}").append_batch(rows, critical=True)
        for killed in (0, 3):
            cluster.kill_racks(cluster.racks[:killed])
            for n in sorted(caches, reverse=True):
                for how in (restore_with_callback, batch_then_copy):
                    label = f"{racks} racks, {killed} killed"
                    measure_restore(label, how, cluster.seeds, caches[n], buffers)


def main() -> None:
    torch.manual_seed(0)
    cores = len(os.sched_getaffinity(0))
    print(torch.__version__, ON_GPU and torch.cuda.get_device_name(), cores, "cores")
    caches = {n: random_cache(n) for n in args.tokens} if args.no_prefill else measure_prefill()
    largest = caches[max(caches)]
    host = torch.empty(largest.shape, dtype=torch.uint8, pin_memory=ON_GPU)
    device = torch.empty_like(largest) if ON_GPU else host  # Then the copies do nothing.
    for n, cache in caches.items():
        copy = partial(device[: len(cache)].copy_, host[: len(cache)], non_blocking=True)
        report("host to device alone", n, [timed(copy) for _ in range(args.repeats)])
    for racks in args.racks:
        measure_cluster(racks, caches, (host, device))


with torch.inference_mode():
    main()
