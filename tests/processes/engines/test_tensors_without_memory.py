"""Tensors that export a size and a null pointer."""

import subprocess
import sys

import pytest
import shardkeep


@pytest.fixture(scope="module")
def cluster():
    with shardkeep.LocalCluster(racks=14) as cluster:
        yield cluster


# What PyTorch exports for a tensor that has no memory of its own: a size, and a null pointer.
WITHOUT_MEMORY = {
    "by hand": """
import ctypes, numpy

class Tensor:
    def __dlpack__(self, **_):
        capsule = numpy.ones(1000).__dlpack__()
        pointer = ctypes.pythonapi.PyCapsule_GetPointer
        pointer.restype, pointer.argtypes = ctypes.c_void_p, [ctypes.py_object, ctypes.c_char_p]
        ctypes.c_void_p.from_address(pointer(capsule, b"dltensor")).value = None  # DLTensor.data
        return capsule

tensor = Tensor()
""",
    "DTensor": """
import torch, torch.distributed.tensor as distributed

torch.distributed.init_process_group("gloo", store=torch.distributed.HashStore(), rank=0, world_size=1)
mesh = distributed.init_device_mesh("cpu", (1,))
tensor = distributed.distribute_tensor(torch.ones(1000), mesh, [distributed.Shard(0)])
""",
}


@pytest.mark.parametrize("kind", ["by hand", pytest.param("DTensor", marks=pytest.mark.torch)])
def test_a_tensor_without_memory_of_its_own_does_not_crash_the_process(cluster, kind):
    if kind == "DTensor":
        pytest.importorskip("torch")  # `make test-vllm` has it.
    script = f"""{WITHOUT_MEMORY[kind]}
import contextlib, shardkeep
with contextlib.suppress(shardkeep.Invalid):
    shardkeep.connect({cluster.seeds!r}).create({kind!r}).append(tensor)
"""
    assert subprocess.run([sys.executable, "-c", script]).returncode == 0


DTENSOR = """
import torch.distributed.tensor as distributed
torch.distributed.init_process_group("gloo", store=torch.distributed.HashStore(), rank=0, world_size=1)
mesh = distributed.init_device_mesh("cpu", (1,))
whole = distributed.distribute_tensor(torch.ones(4, 1000), mesh, [distributed.Replicate()])
"""
# As FSDP and offloading code free a parameter.
FREED = "whole = torch.ones(4, 1000)\nrows = whole.unbind()\nwhole.untyped_storage().resize_(0)\n"
TENSORS = {
    "control DTensor row 0": DTENSOR + "tensor = whole[0]",
    "DTensor row 1": DTENSOR + "tensor = whole[1]",
    "control freed row 0": FREED + "tensor = rows[0]",
    "freed row 1": FREED + "tensor = rows[1]",
}


@pytest.mark.torch
@pytest.mark.parametrize("kind", TENSORS)
def test_a_slice_of_a_tensor_without_memory_does_not_crash_the_process(cluster, kind):
    script = f"""import contextlib, shardkeep, torch
{TENSORS[kind]}
print("made", flush=True)
with contextlib.suppress(shardkeep.Invalid):
    shardkeep.connect({cluster.seeds!r}).create({kind!r}).append(tensor)
"""
    ended = subprocess.run([sys.executable, "-c", script], stdout=subprocess.PIPE)
    assert (ended.stdout, ended.returncode) == (b"made\n", 0)
