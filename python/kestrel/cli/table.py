"""Columns for people. Scripts have `--json`."""


def print_table(rows: list[dict[str, str]]) -> None:
    """Prints at least one row in aligned columns, under the first row's keys."""
    widths = {name: max(len(name), *(len(row[name]) for row in rows)) for name in rows[0]}
    for row in [{name: name for name in widths}, *rows]:
        print("  ".join(row[name].ljust(width) for name, width in widths.items()).rstrip())
