"""Seeded histories of a cluster with an archive, and checks of the restores from it."""
