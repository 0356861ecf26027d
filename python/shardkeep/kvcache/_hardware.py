# mypy: disable-error-code="import-not-found"
"""What an engine computes on. That decides its kernels, and with them the bytes of its KV cache."""

import platform
import re
from pathlib import Path

import torch

# By these, kernels for CPUs choose their arithmetic, and how they lay a block out.
_VECTOR_FLAGS = re.compile(r"\b(?:avx|amx|asimd|sve|sme|bf16|i8mm|vx)\w*")


def hardware_of(kind: str) -> str:
    """`kind` is that of the device which this process uses, such as "cuda"."""
    devices = getattr(torch, kind, None)
    if devices and hasattr(devices, "get_device_name") and devices.is_available():
        facts = [devices.get_device_name()]
    else:
        flags = _VECTOR_FLAGS.findall(Path("/proc/cpuinfo").read_text())
        facts = [platform.machine(), torch.backends.cpu.get_cpu_capability(), *sorted(set(flags))]
    return " ".join([torch.__version__, kind, *facts])
