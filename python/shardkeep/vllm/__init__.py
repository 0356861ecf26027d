"""A secondary tier for vLLM's offloading connector. docs/guides/vllm.md shows how to set it up.

vLLM changes the interface of its tiers between releases, so each supported release has an adapter,
and `ShardkeepTier` is the one for the release that is installed.
"""

import importlib
from typing import Any

from .._errors import Invalid

_ADAPTERS = {"0.32": "v0_32", "0.36": "v0_36"}


def __getattr__(name: str) -> Any:
    if name != "ShardkeepTier":
        raise AttributeError(f"module {__name__!r} has no attribute {name!r}")
    version = importlib.import_module("vllm").__version__
    adapter = _ADAPTERS.get(".".join(version.split(".")[:2]))
    if adapter is None:
        raise Invalid(
            f"shardkeep supports vLLM {' and '.join(_ADAPTERS)}, not {version}. To try an adapter "
            f'all the same, set "module_path" to it, such as "{__name__}.v0_36"'
        )
    return importlib.import_module(f".{adapter}", __name__).ShardkeepTier
