"""The stores' errors, in a user's terms."""

from collections.abc import Iterable

from kestrel._native import StoreError
from kestrel.errors import AccessDeniedError, KestrelError, StorageError, UnavailableError


def is_loss(error: StoreError) -> bool:
    """The node answered, and has no good copy."""
    return error.kind in ("missing", "corrupt", "conflict")


def explain(what: str, errors: Iterable[StoreError]) -> KestrelError:
    """`what` failed, with the gravest kind among `errors` as its class."""
    errors = list(errors)
    kinds, reasons = {error.kind for error in errors}, "; ".join(str(error) for error in errors[:3])
    if kinds == {"denied"}:  # One node alone may have missed a rotation.
        return AccessDeniedError(f"{what} ({reasons}): use this cluster's own secrets")
    if kinds & {"disk-full", "disk"}:
        return StorageError(f"{what} ({reasons}): free or mend those disks, and try again")
    return UnavailableError(f"{what} ({reasons}): bring those nodes back, and try again")
