"""A small picture of one point among its neighbours, made from the lists alone.

Each neighbour is drawn at its true distance from the point. Its direction comes from classical multidimensional scaling
of the distances between neighbours. Their own lists give some of those, and shortest paths stand in for the rest.
"""

from collections.abc import Mapping

import numpy as np

from kestrel.report.markup import Markup, chart, tag

SIZE = 240
#: The farthest neighbour's distance from the middle, in pixels.
RADIUS = 78.0


def k_distance(row: dict) -> float:
    """The distance to the last neighbour in a row's list."""
    return row["distances"][-1]


def picture(point: dict, neighbours: list[int], rows: Mapping[int, dict]) -> Markup | None:
    """`neighbours` are the first of the point's, and `rows` has each one's own row."""
    distances = np.array(point["distances"][: len(neighbours)])
    if not len(distances) or not 0 < (unit := k_distance(point)) < np.inf:
        return None
    angles = _directions(distances / unit, neighbours, rows, unit)
    xs, ys = (SIZE / 2 + RADIUS * distances / unit * turn(angles) for turn in (np.cos, np.sin))
    places = list(zip(xs.tolist(), ys.tolist(), neighbours, strict=True))
    halos = [
        _circle(x, y, min(RADIUS * k_distance(rows[other]) / unit, RADIUS * 2), "halo")
        for x, y, other in places
    ]
    dots = [_circle(x, y, 3, "neighbour", other) for x, y, other in places]
    middle = [
        _circle(SIZE / 2, SIZE / 2, radius, style) for radius, style in ((RADIUS, "ring"), (5, "point"))
    ]
    return chart(
        "The point among its neighbours", SIZE, SIZE, tag("svg", halos, width=SIZE, height=SIZE), middle, dots
    )


def _circle(x: float, y: float, radius: float, style: str, tip: object = None) -> Markup:
    return tag("circle", None if tip is None else tag("title", tip), cx=x, cy=y, r=radius, class_=style)


def _directions(
    distances: np.ndarray, neighbours: list[int], rows: Mapping[int, dict], unit: float
) -> np.ndarray:
    """An angle for each neighbour. `distances` are in the `unit` of the point's k-distance."""
    between, places = distances[:, None] + distances, {other: place for place, other in enumerate(neighbours)}
    for place, one in enumerate(neighbours):
        for other, distance in zip(rows[one]["neighbors"], rows[one]["distances"], strict=True):
            if other in places:
                between[place, places[other]] = between[places[other], place] = min(distance / unit, 2)
    np.fill_diagonal(between, 0)
    for by in range(len(between)):
        between = np.minimum(between, between[:, by, None] + between[by])
    # The law of cosines gives the inner products of the offsets from the point.
    values, vectors = np.linalg.eigh((distances[:, None] ** 2 + distances**2 - between**2) / 2)
    plane = np.pad(vectors * np.sqrt(values.clip(0)), ((0, 0), (1, 0)))[:, -2:]
    plane *= np.where(plane.sum(axis=0) < 0, -1, 1)
    return np.arctan2(plane[:, 0], plane[:, 1])
