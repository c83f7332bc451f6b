"""Clients that use a cluster over HTTP and record every call. They judge nothing."""
