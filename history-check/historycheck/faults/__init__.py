"""A cluster on this machine, and the harm done to it."""
