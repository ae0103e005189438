"""The parser of every command line, under which an option that is repeated never loses a value."""

import argparse
from typing import Any


class Parser(argparse.ArgumentParser):
    """An option that takes several values adds them up when it is repeated, and any other refuses a second value.

    argparse would keep the last and say nothing. This holds for every option that names no `action` of its own,
    in groups and subcommands too.
    """

    def __init__(self, *args: Any, **keywords: Any) -> None:
        super().__init__(*args, **keywords)
        #: The options that the command line has named so far.
        self.given: set[str] = set()
        for name in (None, "store"):
            self.register("action", name, _Store)

    def parse_known_args(self, args: Any = None, namespace: Any = None) -> tuple[Any, list[str]]:
        """Starts afresh, so that one parser can read several command lines."""
        self.given.clear()
        return super().parse_known_args(args, namespace)


class _Store(argparse.Action):
    def __call__(
        self,
        parser: argparse.ArgumentParser,
        namespace: argparse.Namespace,
        values: Any,
        option_string: str | None = None,
    ) -> None:
        assert isinstance(parser, Parser)
        if self.dest in parser.given:
            earlier = getattr(namespace, self.dest)
            if self.nargs in (argparse.ONE_OR_MORE, argparse.ZERO_OR_MORE):
                values = [*earlier, *values]
            elif values != earlier:
                raise argparse.ArgumentError(self, "takes one value, and was given two; leave one out")
        parser.given.add(self.dest)
        setattr(namespace, self.dest, values)
