"""The `kestrel` command.

Each module named in `COMMANDS` has `register(commands)`, which adds its subparsers and gives each a
`run` default: a function from the parsed arguments to an exit code, or to None for success.
Every module is imported at each start, so they import anything heavy inside `run`.
"""

import argparse
import codecs
import errno
import importlib
import io
import os
import signal
import sys
import textwrap

from kestrel import errors
from kestrel.cli.notes import NOTES
from kestrel.core.command_line import Parser
from kestrel.core.floats import with_default_floats

COMMANDS = [
    # One module of this package on each line, in the order of the help text.
    "knn",
    "datasets",
    "jobs",
    "results",
    "outliers",
    "report",
    "night",
    "cluster",
    "status",
    "catalog",
]

#: What each command's help ends with.
EXAMPLES = {
    "knn": [
        "points.npy found --k 15",
        "embeddings/ found --metric cosine --vector-column embedding",
        "base.fvecs truth --queries queries.fvecs --k 100",
        "readings.parquet found --vector-column x,y,z --scores --memory 4GiB",
    ],
    "neighbors": ["found/ 42", "night-1 42 --json"],
    "outliers": [
        "found/ --top 10",
        "night-2 --by card_id --where 'amount>100' --exclude card_id=@frozen.csv --new-since night-1",
    ],
    "groups": ["night-1", "night-1 --members 1 --by card_id"],
    "explain": ["night-1 --where card_id=4711"],
    "score": ["night-1 late.parquet --keep card_id", "found/ late.npy --points points.npy"],
    "expire": ["cards --batches-before 2026-03-01 --jobs-before 2026-03-24"],
    "verify": ["points.npy found", "base.fvecs truth --queries queries.fvecs", "night-1 --rows 10000"],
    "up": ["/tmp/cluster --nodes 4"],
    "ingest": ["cards monday/ --batch monday", "texts embeddings.parquet --metric cosine"],
    "plan": ["cards --k 20"],
    "run": ["cards --job night-1 --scores"],
    "night": ["--config /etc/kestrel/night.toml", "2027-01-08 --config night.toml"],
    "export": ["night-1 found"],
}

EXIT_USAGE = 2
EXIT_INTERRUPTED = 128 + signal.SIGINT
EXIT_BROKEN_PIPE = 128 + signal.SIGPIPE


class _Parser(Parser):
    def error(self, message):
        self.exit(EXIT_USAGE, f"{self.prog}: error: {message} (see `{self.prog} --help`)\n")


class _KeepsIndentedLines(argparse.HelpFormatter):
    """Wraps each paragraph of a description, and leaves a list of examples as it is."""

    def _fill_text(self, text, width, indent):
        fill = super()._fill_text
        if "\n  " in text:
            return text
        return "\n\n".join(fill(paragraph, width, indent) for paragraph in text.split("\n\n"))


class _Version(argparse.Action):
    def __call__(self, parser, *_):
        from kestrel import _native

        print(f"kestrel {_native.__version__} ({_native.kernels()[0]})")
        parser.exit()


def _exit_codes() -> str:
    meanings = {0: "Success.", EXIT_USAGE: "Bad usage.", EXIT_INTERRUPTED: "Interrupted."}
    for error in [errors.KestrelError, *errors.KestrelError.__subclasses__()]:
        meanings.setdefault(error.exit_code, error.__doc__)
    return "exit codes:\n" + "\n".join(f"  {code:>3}  {meanings[code]}" for code in sorted(meanings))


def _parser() -> argparse.ArgumentParser:
    parser = _Parser(
        prog="kestrel",
        description="The exact k nearest neighbours of every point, on one machine or a thousand.",
        epilog=_exit_codes(),
        formatter_class=argparse.RawDescriptionHelpFormatter,
    )
    parser.add_argument("--version", action=_Version, nargs=0, help="show the version and exit")
    commands = parser.add_subparsers(title="commands", metavar="COMMAND", required=True)
    for name in COMMANDS:
        importlib.import_module(f"{__name__}.{name}").register(commands)
    for name, examples in EXAMPLES.items():
        commands.choices[name].epilog = "examples:" + "".join(
            f"\n  kestrel {name} {each}" for each in examples
        )
    for name, command in commands.choices.items():
        command.formatter_class = _KeepsIndentedLines
        if name in NOTES:
            command.description = f"{command.description or ''}\n{textwrap.dedent(NOTES[name])}".strip()
    return parser


def _fail(message: object, exit_code: int) -> int:
    print("kestrel: error:", *str(message).splitlines(), file=sys.stderr)
    return exit_code


def _as_utf8(error: UnicodeEncodeError) -> tuple[bytes, int]:
    """A letter that the locale lacks is printed in UTF-8, and a path that is not UTF-8 as its bytes."""
    return error.object[error.start : error.end].encode(errors="surrogateescape"), error.end


@with_default_floats
def main(argv: list[str] | None = None) -> int:
    """Runs one command. With KESTREL_TRACEBACK set, errors keep their tracebacks."""
    if argv is None and sys.argv[1:2] in (["host"], ["node"]):
        # SIGTERM is their notice. It waits until they have loaded and can take it.
        signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGTERM])
    # Commands have threads of their own, and OpenBLAS's would spin on every core as NumPy loads.
    os.environ.setdefault("OPENBLAS_NUM_THREADS", "1")
    arguments = _parser().parse_args(argv)
    if sys.stdout is sys.__stdout__ and isinstance(getattr(sys.stdout, "buffer", None), io.RawIOBase):
        # Under PYTHONUNBUFFERED, the rest of a write that a signal cuts short would be dropped.
        sys.stdout = os.fdopen(
            sys.stdout.fileno(), "w", 1, sys.stdout.encoding, sys.stdout.errors, closefd=False
        )
    if isinstance(sys.stdout, io.TextIOWrapper) and sys.stdout.errors in ("strict", "surrogateescape"):
        codecs.register_error("kestrel", _as_utf8)
        sys.stdout.reconfigure(errors="kestrel")
    if os.environ.get("KESTREL_TRACEBACK"):
        return arguments.run(arguments) or 0
    try:
        return arguments.run(arguments) or 0
    except errors.KestrelError as error:
        return _fail(error, error.exit_code)
    except KeyboardInterrupt:
        print("kestrel: interrupted", file=sys.stderr)
        return EXIT_INTERRUPTED
    except BrokenPipeError:
        # The reader left, as `head` does. Keep the interpreter's last flush from complaining too.
        os.dup2(os.open(os.devnull, os.O_WRONLY), sys.stdout.fileno())
        return EXIT_BROKEN_PIPE
    except OSError as error:
        is_storage = error.errno in (errno.ENOSPC, errno.EDQUOT, errno.EIO)
        return _fail(error, (errors.StorageError if is_storage else errors.KestrelError).exit_code)
    except Exception as error:  # noqa: BLE001
        return _fail(f"{error!r} (a bug: KESTREL_TRACEBACK=1 shows where)", errors.KestrelError.exit_code)
