"""HTML and SVG elements. Text is escaped unless it is already `Markup`, so no name can become a tag."""

import html
import itertools
import math
from collections.abc import Iterable, Sequence
from typing import NamedTuple


class Markup(str):
    """The output of `tag`."""


def tag(name: str, *children: object, **attributes: object) -> Markup:
    """Children may be nested in iterables, and None is left out. `class_` is `class`, and `a_b` is `a-b`."""
    pairs = (
        f' {key.rstrip("_").replace("_", "-")}="{html.escape(_number(value))}"'
        for key, value in attributes.items()
        if value is not None
    )
    return Markup(f"<{name}{''.join(pairs)}>{_flatten(children)}</{name}>")


def _number(value: object) -> str:
    return f"{round(value, 2):g}" if isinstance(value, float) else str(value)


def _flatten(child: object) -> str:
    if isinstance(child, Markup):
        return child
    if isinstance(child, Iterable) and not isinstance(child, str):
        return "".join(map(_flatten, child))
    return "" if child is None else html.escape(str(child))


def section(name: str, title: str, caption: str, *body: object) -> Markup:
    """A part of the page with a title and a caption. `name` is its anchor."""
    return tag("section", tag("h2", title), tag("p", caption, class_="caption"), body, id=name)


def table(
    columns: Sequence[str],
    rows: Iterable[Sequence[object]],
    numeric: Sequence[int] = (),
    details: Iterable[Markup] = (),
) -> Markup:
    """The columns numbered in `numeric` are aligned to the right. Each of `details` shows under its row while a
    `details` element in that row is open."""

    def row(cell: str, values: Sequence[object]) -> Markup:
        cells = (
            tag(cell, value, class_="number" if i in numeric else None) for i, value in enumerate(values)
        )
        return tag("tr", cells)

    below = (tag("tr", tag("td", each, colspan=len(columns)), class_="below") for each in details)
    lines = itertools.zip_longest((row("td", each) for each in rows), below)
    body = tag("table", tag("thead", row("th", columns)), tag("tbody", lines))
    return tag("div", body, class_="scroll")


def chart(label: str, width: float, height: float, *shapes: object) -> Markup:
    """An SVG picture, which screen readers know by `label`."""
    return tag("svg", shapes, viewBox=f"0 0 {width} {math.ceil(height)}", role="img", aria_label=label)


def text(x: float, y: float, words: object, anchor: str = "middle", style: str | None = None) -> Markup:
    """Words in a chart. `style` names a class of the style sheet."""
    return tag("text", words, x=x, y=y, text_anchor=anchor, class_=style)


def box(x: float, y: float, width: float, height: float, tip: str | None = None, **style: object) -> Markup:
    """A rectangle in a chart, which shows `tip` under the pointer."""
    return tag("rect", tip and tag("title", tip), x=x, y=y, width=width, height=height, **style)


def rule(x1: float, y1: float, x2: float, y2: float, style: str = "grid") -> Markup:
    """A straight line in a chart."""
    return tag("line", x1=x1, y1=y1, x2=x2, y2=y2, class_=style)


class Scale(NamedTuple):
    """Maps `low`..`high` to the pixels `start`..`stop`."""

    low: float
    high: float
    start: float
    stop: float

    def __call__(self, value: float) -> float:
        """The coordinate of `value`."""
        return self.start + (value - self.low) / (self.high - self.low) * (self.stop - self.start)

    def ticks(self, count_max: int) -> list[float]:
        """Round values in the range."""
        least = (self.high - self.low) / count_max
        power = 10 ** math.floor(math.log10(least))
        step = next(power * factor for factor in (1, 2, 5, 10) if power * factor >= least)
        return [i * step for i in range(math.ceil(self.low / step), math.floor(self.high / step) + 1)]


#: Hue and saturation for each round. None is red, which is kept for faults.
_ROUND_TINTS = ((220, 12), (214, 68), (168, 58), (40, 90), (268, 46))


def round_colour(round_number: int, lightness: float = 48) -> str:
    """The CSS colour of a round, which is the same in every chart."""
    hue, saturation = _ROUND_TINTS[round_number]
    return f"hsl({hue} {saturation}% {lightness:.0f}%)"
