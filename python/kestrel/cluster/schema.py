"""How a record in etcd is read, when a newer release may have written it.

A reader passes over the fields that it does not know, and keeps them if it writes the record again.
So a release may add a field, with a default for the records that lack it, and run beside the release
before it. A change that an older reader must not pass over needs a new `FORMAT_VERSION` instead.
"""

import inspect
from functools import cache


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
