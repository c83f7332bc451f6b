"""Judges a finished record against a model. It talks to no cluster."""
