"""What a run will do: the workload file, and all that the seed draws from it before the start."""
