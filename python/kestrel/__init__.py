"""The exact k nearest neighbours of every point."""
