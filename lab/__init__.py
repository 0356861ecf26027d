"""The fault lab: runs a workload file on real processes and reports on it. See docs/lab.md."""
