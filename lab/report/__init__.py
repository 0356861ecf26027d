"""Turns the records of a run into the report that workloads/FORMAT.md defines."""
