"""Everything that Kestrel raises on purpose, and the exit code of each at the command line.

A message is one line: what is wrong, where, and what to do about it.
Exit codes 0 (success), 2 (bad usage) and 130 (interrupted) have no class.
"""


class KestrelError(Exception):
    """Something failed that has no code of its own."""

    exit_code = 1


class InputError(KestrelError, ValueError):
    """The data or the options are wrong; retrying cannot help."""

    exit_code = 3


class ConflictError(KestrelError):
    """The name is taken: OUT exists, or the job id has other parameters."""

    exit_code = 4


class NotFoundError(KestrelError, LookupError):
    """There is no such file, dataset, batch, job or id."""

    exit_code = 5


class NotCommittedError(KestrelError):
    """The job exists, but has no result yet."""

    exit_code = 6


class UnavailableError(KestrelError):
    """Too little of the cluster answers; the same command is safe to retry."""

    exit_code = 7


class JobFailedError(KestrelError):
    """The job failed or was cancelled, and committed nothing."""

    exit_code = 8


class StorageError(KestrelError):
    """A disk is full or failing."""

    exit_code = 9


class DataLostError(KestrelError):
    """Every copy of a file is gone or corrupt."""

    exit_code = 10


class AccessDeniedError(KestrelError):
    """The cluster refused the credential."""

    exit_code = 11


class WrongResultError(KestrelError):
    """`verify`, or a reader, found that a result is not the exact answer for its input."""

    exit_code = 12
