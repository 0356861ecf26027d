"""Validates callers' arguments, and converts them to the form that the binding takes."""

import array
import math
import mmap
import numbers
import operator
import re
from collections.abc import Callable, Iterable, Mapping, Sequence
from contextlib import suppress
from datetime import timedelta
from typing import Any, TypeAlias, TypeVar

from ._errors import Invalid
from ._native import Pipeline, are_plain_buffers, tensor_bytes

# Whatever has the buffer protocol or DLPack. Python 3.11 has no type for that.
Buffer: TypeAlias = Any
Seconds: TypeAlias = float | timedelta

T = TypeVar("T")

_LONGEST_S = 100 * 365 * 86400


def _wrong_type(what: str, wanted: str, value: object) -> TypeError:
    return TypeError(f"{what} must be {wanted}, not {type(value).__name__}")


def text(value: str, what: str) -> str:
    if not isinstance(value, str):
        raise _wrong_type(what, "a str", value)
    try:
        value.encode()
    except UnicodeEncodeError as error:
        raise Invalid(f"{what} is not valid Unicode") from error
    return value


def stored_name(value: str, what: str = "name") -> bytes:
    """Another client may have stored one that is not UTF-8. It is listed with surrogates."""
    if not isinstance(value, str):
        raise _wrong_type(what, "a str", value)
    try:
        return value.encode(errors="surrogateescape")
    except UnicodeEncodeError as error:
        raise Invalid(f"{what} is not valid Unicode") from error


def owner(value: str | None) -> bytes:
    """An empty label is more likely a variable that was not set than a wish to have none."""
    if value == "":
        raise Invalid("owner is empty: give a label, or None")
    return b"" if value is None else stored_name(value, "owner")


def owners(values: str | Iterable[str]) -> list[bytes]:
    if isinstance(values, str):
        values = [values]
    if isinstance(values, bytes | bytearray) or not isinstance(values, Iterable):
        raise _wrong_type("owners", "a str or a list of them", values)
    return [stored_name(value, "an owner") for value in values]


def generation(value: int | None) -> int | None:
    if value is None:
        return None
    if isinstance(value, bool) or not hasattr(value, "__index__"):
        raise _wrong_type("if_generation", "an int", value)
    if not 0 < (number := operator.index(value)) < 2**63:
        raise Invalid(f"if_generation must be from 1 to 2**63 - 1, not {number}")
    return number


def block_name(value: str | None) -> str:
    return "" if value is None else text(value, "name")


def several(values: Iterable[T], what: str) -> Iterable[T]:
    """Refuses one value that would be taken for a list of its letters or bytes."""
    if isinstance(values, str | bytes | bytearray | memoryview | mmap.mmap):
        raise _wrong_type(what, "a list", values)
    return values


def several_buffers(values: Iterable[Buffer], what: str = "buffers") -> Iterable[Buffer]:
    """The rows of a matrix are buffers, and so by accident are the numbers of a vector."""
    kind = getattr(getattr(values, "dtype", None), "kind", "number")
    if getattr(values, "ndim", 0) == 1 and kind not in ("O", "S", "V"):
        raise _wrong_type(what, "a list, or have a row for each block", values)
    return several(values, what)


def block_names(values: Iterable[str | None]) -> list[str]:
    given: list[Any] = list(several(values, "names"))
    with suppress(TypeError, UnicodeEncodeError):  # This checks them all with no Python for each.
        "".join(given).encode()
        return given
    return [block_name(value) for value in given]


def flag(value: bool, what: str) -> bool:
    if not isinstance(value, bool):
        raise _wrong_type(what, "True or False", value)
    return value


def count(value: int, what: str) -> int:
    try:
        number = operator.index(value)
    except TypeError:
        raise _wrong_type(what, "an int", value) from None
    if not 0 <= number < 2**32:
        raise Invalid(f"{what} must be from 0 to {2**32 - 1}, not {number}")
    return number


def milliseconds(value: Seconds, what: str) -> int:
    seconds = value.total_seconds() if isinstance(value, timedelta) else value
    if not isinstance(seconds, numbers.Real):
        raise _wrong_type(what, "seconds or a timedelta", value)
    if not seconds >= 0:
        raise Invalid(f"{what} must be zero or more seconds, not {seconds}")
    return math.ceil(min(seconds, _LONGEST_S) * 1000)


def ttl(value: Seconds | None) -> int:
    return 0 if value is None else milliseconds(value, "ttl")


def timeout(value: Seconds | None) -> int | None:
    return None if value is None else milliseconds(value, "timeout")


def write_options(
    critical: bool | None, name: str | None, limit: Seconds | None, pipeline: Pipeline
) -> tuple[bool | None, str, int | None, Pipeline]:
    is_critical = None if critical is None else flag(critical, "critical")
    return is_critical, block_name(name), timeout(limit), pipeline


def create_options(
    window: tuple[int, int],
    lifetime: Seconds | None,
    flags: tuple[bool, bool, bool],
    label: str | None,
    limit: Seconds | None,
) -> tuple[int, int, int, bool, bool, bool, bytes, int | None]:
    first, last = map(count, window, ("critical_first", "critical_last"))
    evictable, draft, forkable = map(flag, flags, ("evictable", "draft", "forkable"))
    return first, last, ttl(lifetime), evictable, draft, forkable, owner(label), timeout(limit)


def seeds(value: str | Sequence[str] | None) -> str:
    if isinstance(value, list | tuple):
        value = ",".join(text(seed, "a seed") for seed in value)
    if not isinstance(value, str | None):
        raise _wrong_type("seeds", "a str or a list of them", value)
    if value == "":
        raise Invalid("seeds is empty: name some nodes, or pass None for those of the environment")
    return text(value or "", "seeds")


def _view_of(value: Buffer) -> memoryview:
    try:
        return memoryview(value)
    except (TypeError, ValueError, BufferError):  # The buffer protocol has no bfloat16, for one.
        if not hasattr(value, "__dlpack__"):
            raise
    if _is_a_slice_of_no_memory(value):
        raise ValueError("the tensor has no memory of its own: for a DTensor, give its to_local()")
    if hasattr(value, "is_neg") and value.is_neg():  # DLPack would drop the sign.
        raise ValueError("the tensor's memory has the opposite of its values: see resolve_neg()")
    try:
        return tensor_bytes(value.__dlpack__(max_version=(1, 0), copy=False))
    except TypeError:  # It predates these arguments.
        return tensor_bytes(value.__dlpack__())


def _is_a_slice_of_no_memory(tensor: Any) -> bool:
    """PyTorch exports its offset as its address, which the binding cannot tell from a real one."""
    if not hasattr(tensor, "storage_offset") or tensor.numel() == 0:
        return False
    return bool(0 < tensor.storage_offset() * tensor.element_size() >= tensor.data_ptr())


def readable(value: Buffer) -> memoryview:
    try:
        view = _view_of(value)
    except TypeError:
        raise _wrong_type("the data", "bytes, a tensor or another buffer", value) from None
    except (ValueError, BufferError, RuntimeError) as error:
        raise Invalid(f"the buffer cannot be used: {error}") from error
    if not view.c_contiguous:
        raise Invalid("the buffer must be contiguous: see numpy.ascontiguousarray")
    if "O" in view.format and "O" in re.sub(":.*?:", "", view.format):  # Field names aside.
        raise Invalid("the buffer holds Python objects, whose addresses mean nothing elsewhere")
    return view


def writable(value: Buffer) -> memoryview:
    view = readable(value)
    if view.readonly:
        raise Invalid("the buffer is read-only: give a bytearray or a writable array")
    return view


# Checking a batch's arguments one by one would take half as long as reading blocks of 16 KiB. So
# these two first try loops that run no Python code.


def indexes(values: Iterable[int]) -> list[int]:
    given = list(several(values, "indexes"))
    with suppress(TypeError, OverflowError):
        return array.array("I", given).tolist()
    return [count(index, "an index") for index in given]


def views(
    values: Iterable[Buffer], view_of: Callable[[Buffer], memoryview], what: str = "buffers"
) -> list[Buffer]:
    given = list(several_buffers(values, what))
    if are_plain_buffers(given, view_of is writable):
        return given
    return [view_of(buffer) for buffer in given]


def writes(values: Mapping[int, Buffer] | None) -> tuple[list[int], list[Buffer]]:
    if not isinstance(values, Mapping | None):
        raise _wrong_type("writes", "a dict from index to data", values)
    return (indexes(values.keys()), views(values.values(), readable)) if values else ([], [])


def appends(values: Iterable[Buffer] | None) -> list[Buffer]:
    """A set has no order, and of a dict only the keys would be stored."""
    if isinstance(values, Mapping | set | frozenset) or not isinstance(values, Iterable | None):
        raise _wrong_type("appends", "a list", values)
    return [] if values is None else views(values, readable, "appends")
