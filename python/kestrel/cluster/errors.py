"""What can go wrong between a process and its cluster."""

from kestrel.errors import (
    InputError,
    JobFailedError,
    KestrelError,
    NotCommittedError,
    NotFoundError,
    UnavailableError,
)


class ConfigError(InputError):
    """The cluster file or the secrets are missing or wrong."""


class NoSuchJob(NotFoundError, NotCommittedError):
    """No job has this id. To a reader who waits for a job that is yet to be submitted, it has not committed either."""

    exit_code = NotFoundError.exit_code

    @classmethod
    def of(cls, job: str) -> "NoSuchJob":
        """`job` is the id that was asked for."""
        return cls(f"there is no job {job}; `kestrel jobs` lists them")


class Outage(JobFailedError):
    """A job fails for want of hosts or of room. Nothing speaks against its files, so they are kept for its next run."""


class Unknown(UnavailableError):
    """A write went unanswered. It may have taken effect, or may yet: read to find out."""


class Garbled(Unknown):
    """The member of etcd that answered holds a record that cannot be read. A write took effect all the same."""

    @classmethod
    def of(cls, record: str) -> "Garbled":
        """`record` is its key, or else says what it is."""
        return cls(
            f"etcd is damaged: its record {record} cannot be read. Try again in two minutes, "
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
