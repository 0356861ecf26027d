"""Runs a workload on real processes on this machine, over loopback or shaped links."""
