"""What can go wrong between a process and its cluster."""

from kestrel.errors import InputError, KestrelError, UnavailableError


class ConfigError(InputError):
    """The cluster file or the secrets are missing or wrong."""


class Unknown(UnavailableError):
    """A write went unanswered. It may have taken effect, or may yet: read to find out."""


class Garbled(Unknown):
    """The member of etcd that answered holds a record that cannot be read. A write took effect all the same."""

    @classmethod
    def of(cls, record: str) -> "Garbled":
        """`record` is its key, or else says what it is."""
        return cls(
            f"etcd is damaged: its record {record} cannot be read. Try again in five minutes, "
            "by when a damaged member has been replaced; if this stays, restore etcd from a backup"
        )


class Unseconded(Unknown):
    """One member of etcd has answered, and no second one could be reached to confirm what it said."""


class Inconsistent(UnavailableError):
    """What a member of etcd holds contradicts itself, or the other members."""


class Restored(UnavailableError):
    """A restore has replaced the catalog on which an operation began. What it decided there is void."""


class Rejected(KestrelError):
    """etcd refused a request for good, as it does one that names an expired lease."""
