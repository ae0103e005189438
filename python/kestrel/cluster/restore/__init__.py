"""Backups, and what follows a restore: which catalog may answer, and the orphans with their labels."""
