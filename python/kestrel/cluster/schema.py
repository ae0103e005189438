"""The format that this release runs, and how its records are read.

One format runs at a time. Every transaction compares the catalog's, hosts answer only a caller of their own, and etcd
admits only a certificate that this format makes. `catalog/format.py` says what each format holds, and
journal/designs/one-format-at-a-time.md says why.
"""

import inspect
from functools import cache

from kestrel.cluster.errors import ConfigError

FORMAT = 3
#: Where the catalog has its own.
FORMAT_KEY = "format"


def require_readable(version: int) -> None:
    """Raises `ConfigError` for the format of a catalog that a later release has migrated."""
    if version > FORMAT:
        raise ConfigError(
            f"the catalog has format {version}, and this Kestrel reads formats up to {FORMAT}: "
            "install the version that the cluster runs"
        )


def split(record_type: type, value: dict) -> tuple[dict, dict]:
    """The fields of `value` that `record_type` takes as arguments, and the rest."""
    names = _field_names(record_type)
    known = {name: each for name, each in value.items() if name in names}
    return known, {name: each for name, each in value.items() if name not in names}


def lacks_a_field(record_type: type, value: dict) -> bool:
    """Whether `value` lacks a field that has no default. Every release writes those, so it is damaged."""
    return not value.keys() >= _required_names(record_type)


@cache
def _required_names(record_type: type) -> frozenset[str]:
    parameters = inspect.signature(record_type).parameters.values()
    return frozenset(each.name for each in parameters if each.default is each.empty)


@cache
def _field_names(record_type: type) -> frozenset[str]:
    return frozenset(inspect.signature(record_type).parameters)
