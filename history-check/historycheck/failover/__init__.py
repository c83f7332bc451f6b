"""Times how long commits and lookups pause when the sequencer is killed or frozen under the benchmark's peak load."""
