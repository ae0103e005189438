"""The exact k nearest neighbours of every point."""

import importlib

from kestrel import errors as errors
from kestrel.core import extras, forks

# Each public name and its module. They load on first use, so that the command starts without NumPy.
_HOMES = {
    "Client": "kestrel.api.client",
    "Index": "kestrel.api.index",
    "JobResult": "kestrel.cluster.storage.results",
    "KNeighborsTransformer": "kestrel.api.transformer",
    "Neighbors": "kestrel.results.neighbors",
    "Pairs": "kestrel.results.pairs",
    "__version__": "kestrel._native",
    "connect": "kestrel.api.client",
    "explain": "kestrel.results.folder",
    "groups": "kestrel.results.folder",
    "knn": "kestrel.api.knn",
    "knn_on_ray": "kestrel.api.ray",
    "night": "kestrel.nightly.run",
    "outliers": "kestrel.results.folder",
    "score": "kestrel.results.folder",
}

__all__ = [name for name in _HOMES if not name.startswith("_")]


def __getattr__(name: str):
    if name not in _HOMES:
        raise AttributeError(f"module 'kestrel' has no attribute {name!r}")
    forks.wait_for_imports_at_forks()
    if name == "knn_on_ray":
        extras.require("ray", "kestrel.knn_on_ray")
    return getattr(importlib.import_module(_HOMES[name]), name)


def __dir__() -> list[str]:
    return sorted({*globals(), *_HOMES})
