"""Runs a workload in virtual time, by driving the fleet simulator in lab/fleet."""
