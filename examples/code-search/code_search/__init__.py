"""Hybrid search over a git checkout, on coldtier."""
