"""Jobs on a Ray cluster that Kestrel did not start, and lakes of every kind. See docs/ray.md."""
