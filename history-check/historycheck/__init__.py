"""A black-box check of Tidemark's promises. It knows the HTTP API and the node's options, and nothing of the code."""
