"""Runs a workload on many real machines, each of which plays its own part."""
