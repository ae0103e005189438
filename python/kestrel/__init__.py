"""The exact k nearest neighbours of every point."""

import importlib

from kestrel import errors as errors
from kestrel import extras

# Each public name and its module. They load on first use, so that the command starts without NumPy.
_HOMES = {
    "Client": "kestrel._client",
    "JobResult": "kestrel.data.results",
    "KNeighborsTransformer": "kestrel._transformer",
    "Neighbors": "kestrel._knn",
    "__version__": "kestrel._native",
    "connect": "kestrel._client",
    "knn": "kestrel._knn",
    "knn_on_ray": "kestrel._ray",
    "outliers": "kestrel._outliers",
}

__all__ = [name for name in _HOMES if not name.startswith("_")]


def __getattr__(name: str):
    if name not in _HOMES:
        raise AttributeError(f"module 'kestrel' has no attribute {name!r}")
    if name == "knn_on_ray":
        extras.require("ray", "kestrel.knn_on_ray")
    return getattr(importlib.import_module(_HOMES[name]), name)


def __dir__() -> list[str]:
    return sorted({*globals(), *_HOMES})
