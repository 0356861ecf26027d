"""An L2 adapter for LMCache's server. docs/guides/lmcache.md shows how to set it up."""

from ._adapter import ShardkeepAdapter

__all__ = ["ShardkeepAdapter"]
