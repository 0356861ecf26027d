"""Tensors that have only DLPack, as PyTorch's do."""

import ctypes
import weakref

import numpy
import pytest
import shardkeep

BFLOAT, CPU, CUDA, PINNED = 4, 1, 2, 3


class Bfloat16:
    """Exports an array of 16-bit integers as bfloat16, in DLPack's first form."""

    def __init__(self, array, device=CPU):
        self.array, self.device = array, device

    def __dlpack__(self):
        capsule = self.array.__dlpack__()
        signature = ctypes.PYFUNCTYPE(ctypes.c_void_p, ctypes.py_object, ctypes.c_char_p)
        tensor = signature(("PyCapsule_GetPointer", ctypes.pythonapi))(capsule, b"dltensor")
        ctypes.c_int32.from_address(tensor + 8).value = self.device
        ctypes.c_uint8.from_address(tensor + 20).value = BFLOAT
        return capsule


class Versioned:
    def __init__(self, array):
        self.__dlpack__ = array.__dlpack__


def numbers():
    return numpy.arange(24, dtype="u2").reshape(2, 3, 4)


@pytest.mark.parametrize("tensor", [Bfloat16, lambda array: Bfloat16(array, PINNED), Versioned])
def test_a_tensor_is_written_and_read_in_place_and_then_released(session, tensor):
    source, target = numbers(), numpy.zeros_like(numbers())
    session.append(tensor(source[1]))
    session.append(tensor(source[:0]))
    assert session.read_into(0, tensor(target[1])) == 24
    assert (target[1] == source[1]).all() and not target[0].any()
    assert session.read(1) == b""
    alive = [weakref.ref(source), weakref.ref(target)]
    del source, target
    assert [array() for array in alive] == [None, None]


def test_a_read_only_tensor_can_be_written_but_not_read_into(session):
    array = numbers()
    array.flags.writeable = False
    assert session.read(session.append(Versioned(array))) == array.tobytes()
    with pytest.raises(shardkeep.Invalid, match="read-only"):
        session.read_into(0, Versioned(array))


@pytest.mark.parametrize(
    ("tensor", "advice"),
    [
        (Bfloat16(numbers().T), "contiguous"),
        (Bfloat16(numbers()[:, :, ::2]), "contiguous"),
        (Bfloat16(numbers(), CUDA), "copy it to the host"),
    ],
)
def test_a_tensor_whose_bytes_cannot_be_used_in_place_is_refused(session, tensor, advice):
    with pytest.raises(shardkeep.Invalid, match=advice):
        session.append(tensor)
    assert len(session) == 0
