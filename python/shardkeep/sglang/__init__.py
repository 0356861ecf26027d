"""A storage backend for SGLang's HiCache. docs/guides/sglang.md shows how to set it up."""

from ._backend import ShardkeepStorage

__all__ = ["ShardkeepStorage"]
