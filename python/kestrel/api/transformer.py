"""Kestrel's search as a step of a scikit-learn pipeline."""

import re
from numbers import Integral
from typing import Literal, Self

import numpy as np

try:
    from scipy import sparse
    from sklearn import get_config
    from sklearn.base import BaseEstimator, ClassNamePrefixFeaturesOutMixin, TransformerMixin
    from sklearn.utils.validation import check_is_fitted, validate_data
except ModuleNotFoundError as error:
    raise ImportError("KNeighborsTransformer needs scikit-learn: pip install scikit-learn") from error

from kestrel import _native
from kestrel.core.floats import with_default_floats
from kestrel.core.options import METRICS
from kestrel.errors import InputError
from kestrel.io import columns, frames, inputs
from kestrel.io.vectors import dense
from kestrel.runtime import local

_REMEDY = "drop it, or if it is a feature, give X.to_numpy()"
Mode = Literal["distance", "connectivity"]


class KNeighborsTransformer(ClassNamePrefixFeaturesOutMixin, TransformerMixin, BaseEstimator):
    """Turns points into the sparse graph of their exact nearest neighbours.

    It can stand in for `sklearn.neighbors.KNeighborsTransformer`, ahead of any estimator with
    `metric="precomputed"`. Unlike there, ties always go to the earlier fitted row, and a frame
    with a column that looks like an id is refused. The fitted points are held in memory; for more than
    fit, see `kestrel.knn`.

    Parameters
    ----------
    mode : "distance" or "connectivity"
        Whether the graph holds distances or ones.
    n_neighbors : int
        A fitted point is its own nearest neighbour. So, as in scikit-learn, `transform` stores one
        more than this for each row in "distance" mode.
    metric : "euclidean" or "cosine"
        The cosine distance is one minus the cosine of the angle. A zero vector has none, and is refused.
    round_float64 : bool
        Round the points and the queries to float32, and give the exact lists of those. By default
        float64 is searched with its own values.
    n_jobs : int, optional
        Threads. None and -1 mean one for each core, -2 one fewer, and so on.

    Attributes
    ----------
    effective_metric_ : str
        The metric for which the points were indexed.
    n_features_in_ : int
    feature_names_in_ : ndarray of shape (`n_features_in_`,)
        Only if the fitted data had column names.
    n_samples_fit_ : int

    Examples
    --------
    >>> from sklearn.cluster import DBSCAN
    >>> from sklearn.pipeline import make_pipeline
    >>> from kestrel import KNeighborsTransformer
    >>> X = [[0, 0], [0, 1], [1, 0], [9, 9], [9, 8], [8, 9], [30, 0]]
    >>> graph = KNeighborsTransformer(n_neighbors=3)
    >>> make_pipeline(graph, DBSCAN(eps=2, min_samples=3, metric="precomputed")).fit_predict(X)
    array([ 0,  0,  0,  1,  1,  1, -1])
    >>> graph.kneighbors([[30, 4]], n_neighbors=1)
    (array([[4.]]), array([[6]]))
    """

    def __init__(
        self,
        *,
        mode: Mode = "distance",
        n_neighbors: int = 5,
        metric: Literal["euclidean", "cosine"] = "euclidean",
        round_float64: bool = False,
        n_jobs: int | None = None,
    ):
        self.mode = mode
        self.n_neighbors = n_neighbors
        self.metric = metric
        self.round_float64 = round_float64
        self.n_jobs = n_jobs

    @with_default_floats
    def fit(self, X, y=None) -> Self:
        """Indexes `X`, of shape (n_samples, n_features). `y` is ignored."""
        _check_mode(self.mode)
        _check_count(self.n_neighbors)
        if self.metric not in METRICS:
            raise InputError(f"metric is {self.metric!r}: choose {' or '.join(METRICS)}")
        X = _with_columns(X)
        _refuse_ids(X)
        matrix, labels = self._validated(X, copy=True), _labels(X)
        columns.refuse_counters(columns.counters(zip(labels, matrix.T, strict=False)), _REMEDY)
        self._fit_X, self._labels = matrix, labels
        self.effective_metric_ = self.metric
        self._build_index()
        self.n_samples_fit_ = self._n_features_out = len(self._fit_X)
        return self

    @with_default_floats
    def transform(self, X):
        """The CSR graph, of shape (len(X), `n_samples_fit_`), from each row of `X` to its neighbours."""
        return self.kneighbors_graph(X, self.n_neighbors + (self.mode == "distance"), self.mode)

    @with_default_floats
    def fit_transform(self, X, y=None):
        """The same as `fit(X).transform(X)`, but faster: the points are arranged only once."""
        nearest = self.fit(X)._nearest(None, self.n_neighbors + (self.mode == "distance"), with_self=True)
        return self._graph(*nearest, self.mode)

    @with_default_floats
    def kneighbors(self, X=None, n_neighbors: int | None = None, return_distance: bool = True):
        """The distances to, and row numbers of, the fitted points nearest to each row of `X`.

        Both have shape (len(X), n_neighbors), nearest first. Without `X`, the queries are the fitted
        points, and none is its own neighbour.
        """
        distances, rows = self._nearest(X, self.n_neighbors if n_neighbors is None else n_neighbors)
        return (distances, rows) if return_distance else rows

    @with_default_floats
    def kneighbors_graph(self, X=None, n_neighbors: int | None = None, mode: Mode = "connectivity"):
        """`kneighbors` as a CSR graph. Each row is nearest first, and keeps its zeros."""
        _check_mode(mode)
        return self._graph(*self.kneighbors(X, n_neighbors), mode)

    @with_default_floats
    def radius_neighbors(self, X=None, radius: float = 1.0, return_distance: bool = True, sort_results=True):
        """The distances to, and row numbers of, the fitted points within `radius` of each row of `X`.

        Both hold an array for each row, which is always sorted nearest first. The distances are float32.
        `X` is as for `kneighbors`.
        """
        found = self._within(X, radius)
        distances, rows = np.empty(len(found), object), np.empty(len(found), object)
        for at in range(len(found)):
            rows[at], distances[at] = found[at]
        return (distances, rows) if return_distance else rows

    @with_default_floats
    def radius_neighbors_graph(
        self, X=None, radius: float = 1.0, mode: Mode = "connectivity", sort_results=True
    ):
        """`radius_neighbors` as a CSR graph, which keeps its zeros."""
        _check_mode(mode)
        found = self._within(X, radius)
        return self._graph(found.distances, found.neighbor_rows, mode, found.offsets)

    def _queries(self, X) -> tuple[np.ndarray, _native.Input | None]:
        """The rows to search for, and unless they are the fitted points, the same as the engine reads them."""
        check_is_fitted(self)
        if X is None:
            return self._fit_X, None
        matrix = self._validated(X := _with_columns(X), reset=False)
        # scikit-learn compares only labels that are strings, and only in the kinds of table that it knows.
        fitted, labels = getattr(self, "_labels", ()), _labels(X)
        if _is_unnamed_beside(fitted, labels) or _is_unnamed_beside(labels, fitted):
            fitted = ()
        if (ordered := columns.in_order_of(fitted, labels, "the fitted data", "X")) != labels:
            matrix = matrix[:, list(map(labels.index, ordered))]
        return matrix, self._input(matrix)

    def _nearest(self, X, n_neighbors: int, with_self: bool = False) -> tuple[np.ndarray, np.ndarray]:
        (matrix, queries), k = self._queries(X), _check_count(n_neighbors)
        if (needed := k + (X is None and not with_self)) > self.n_samples_fit_:
            raise InputError(
                f"{needed} neighbours are needed, counting each point itself, but n_samples = "
                f"{self.n_samples_fit_}; fit more points, or lower n_neighbors"
            )
        rows = np.empty((len(matrix), k), np.int64)
        distances = np.empty(rows.shape, np.float32 if matrix.dtype == np.float32 else np.float64)
        self._index.nearest(queries, k, rows, distances, self._threads(), with_self)
        return distances, rows

    def _within(self, X, radius: float):
        from kestrel.api.radius import RadiusSearch, squared_limit

        (matrix, queries), limit = self._queries(X), squared_limit(radius, self.effective_metric_)
        asked = queries, np.arange(len(matrix)), None
        search = RadiusSearch(self._index, np.arange(self.n_samples_fit_), *asked, limit, self._threads())
        return search.whole(local.memory_bytes(None), None)

    def _graph(self, distances: np.ndarray, rows: np.ndarray, mode: Mode, starts: np.ndarray | None = None):
        """Without `starts`, the first two are matrices."""
        starts = np.arange(0, rows.size + 1, rows.shape[1]) if starts is None else starts
        weights = distances if mode == "distance" else np.ones_like(distances)
        graph = sparse.csr_array if get_config().get("sparse_interface") == "sparray" else sparse.csr_matrix
        return graph((weights.ravel(), rows.ravel(), starts), shape=(len(starts) - 1, self.n_samples_fit_))

    def _validated(self, X, **options: bool) -> np.ndarray:
        """`X` as a matrix of its own type, so that an integer which float64 would change is seen, and refused."""
        X = dense(X) if sparse.issparse(X) else X
        X = X.sparse.to_dense() if hasattr(getattr(X, "sparse", None), "to_dense") else X
        for name, dtype in frames.typed_columns(X):
            if re.search("date|time|duration|period", str(dtype), re.IGNORECASE):  # Its unit would be lost.
                raise InputError(
                    f"column {name!r} is {dtype}; convert it to a plain number, in one unit everywhere"
                )
        matrix = validate_data(self, X, dtype="numeric", **options)
        inputs.refuse_changed(X, matrix, self.round_float64)
        # A frame of mixed types has become float64 by now, so its columns of integers are checked by themselves.
        for name, dtype in frames.typed_columns(X):
            if "int64" in str(dtype).lower():
                inputs.to_arrays(np.asarray(X[name]).reshape(len(matrix), -1), may_round=self.round_float64)
        return matrix

    def _build_index(self) -> None:
        self._index = _native.Index(
            self._input(self._fit_X), self._threads(), self.effective_metric_ == "cosine"
        )

    def _input(self, points: np.ndarray) -> _native.Input:
        return inputs.from_memory(
            points, round_float64=bool(self.round_float64), metric=self.effective_metric_
        ).unrounded()

    def _threads(self) -> int:
        jobs = -1 if self.n_jobs is None else self.n_jobs
        if not isinstance(jobs, Integral) or jobs == 0:
            raise InputError(f"n_jobs is {jobs!r}: choose a number of threads, or None for all")
        return int(jobs if jobs > 0 else max(1, _native.usable_cores() + 1 + jobs))

    def __getstate__(self):
        return {name: value for name, value in super().__getstate__().items() if name != "_index"}

    @with_default_floats
    def __setstate__(self, state):
        super().__setstate__(state)
        if "_fit_X" in state:
            self._build_index()

    def __sklearn_tags__(self):
        tags = super().__sklearn_tags__()
        tags.transformer_tags.preserves_dtype = ["float64", "float32"]
        tags.input_tags.sparse = True
        return tags


def _with_columns(X):
    """`X`, or a table of it if its rows have names."""
    return X if (table := frames.of_rows(X)) is None else table


def _labels(X) -> tuple[str, ...]:
    return tuple(str(label) for label, _ in frames.typed_columns(X))


def _is_unnamed_beside(labels: tuple[str, ...], others: tuple[str, ...]) -> bool:
    """Beside words, the labels 0, 1, ... are those of a bare matrix. Beside other numbers, they may be a pivot's."""
    return labels == tuple(map(str, range(len(labels)))) and not any(map(str.isdigit, others))


def _refuse_ids(X) -> None:
    """Floats under a name such as `card_id` pass, since an encoder earlier in a pipeline leaves its columns' names."""
    typed = [(str(name), dtype) for name, dtype in frames.typed_columns(X)]
    floats = {name for name, dtype in typed if "int" not in str(dtype).lower()}
    names = [
        name
        for name, _ in typed
        if name not in floats or columns.fold(name) == "id" or columns.is_saved_index(name)
    ]
    columns.refuse_ids_among(names, floats, _REMEDY)


def _check_mode(mode) -> None:
    if mode not in ("distance", "connectivity"):
        raise InputError(f'mode is {mode!r}: choose "distance" or "connectivity"')


def _check_count(n_neighbors) -> int:
    if not isinstance(n_neighbors, Integral) or n_neighbors < 1:
        raise InputError(f"n_neighbors is {n_neighbors!r}: choose a whole number, 1 or more")
    return int(n_neighbors)
