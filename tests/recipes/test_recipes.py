"""Each recipe gives its library the graph that the library's own exact search finds. `make recipes` runs these."""

import numpy as np

from tests.examples import examples


def follow(library: str) -> dict:
    """Runs the recipe that imports `library`, and returns its variables."""
    (_, shared), *recipes = examples("recipes.md")
    (recipe,) = (text for _, text in recipes if library in text.partition("\n")[0])
    exec(shared + recipe, names := {})  # noqa: S102
    return names


def assert_same(graph, expected):
    assert graph.nnz == expected.nnz > 0
    np.testing.assert_allclose(graph.toarray(), expected.toarray(), rtol=2e-3, atol=1e-3 * expected.max())


def test_umap():
    made = follow("umap")
    own = made["umap"].UMAP(n_neighbors=15, metric="cosine").fit(made["points"])
    assert_same(made["reducer"].graph_, own.graph_)
    assert made["layout"].shape == (1000, 2)


def test_opentsne():
    made = follow("openTSNE")
    own = made["openTSNE"].affinity.PerplexityBasedNN(made["points"], perplexity=30, method="exact")
    assert_same(made["affinities"].P, own.P)
    assert made["layout"].shape == (1000, 2)


def test_scanpy():
    made = follow("scanpy")
    own = made["scanpy"].AnnData(made["points"])
    made["scanpy"].pp.neighbors(own, transformer="sklearn")
    assert_same(made["cells"].obsp["connectivities"], own.obsp["connectivities"])


def test_pyod():
    from pyod.models.knn import KNN

    made = follow("pyod")
    own = made["LOF"](n_neighbors=20).fit(made["points"])
    np.testing.assert_allclose(made["detector"].decision_scores_, own.decision_scores_, rtol=1e-4)
    np.testing.assert_allclose(
        made["knn_scores"], KNN(n_neighbors=20).fit(made["points"]).decision_scores_, rtol=1e-4
    )
