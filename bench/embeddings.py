#!/usr/bin/env python3
"""Writes the real sentence embeddings that `bench/peers.py --embeddings FOLDER` searches.

The sentences are the definitions of Princeton's WordNet, from Debian's package `wordnet-base`.
It needs the library sentence-transformers, which downloads the two models, and about half an hour of one core.
"""

import argparse
from pathlib import Path

import numpy as np
from sentence_transformers import SentenceTransformer

WORDNET = Path("/usr/share/wordnet")
#: How many sentences each model encodes.
MODELS = {"all-MiniLM-L6-v2": 100_000, "all-mpnet-base-v2": 40_000}


def definitions() -> list[str]:
    """In a random order, which is always the same."""
    lines = (line for file in sorted(WORDNET.glob("data.*")) for line in file.read_text().splitlines())
    texts = [line.partition(" | ")[2].partition('; "')[0].strip() for line in lines if " | " in line]
    return [texts[at] for at in np.random.default_rng(0).permutation(len(texts))]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("folder", type=Path)
    folder, texts = parser.parse_args().folder, definitions()
    folder.mkdir(exist_ok=True)
    for name, count in MODELS.items():
        model = SentenceTransformer(f"sentence-transformers/{name}")
        np.save(folder / f"{name}.npy", model.encode(texts[:count], batch_size=64))


if __name__ == "__main__":
    main()
