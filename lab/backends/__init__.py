"""Where a run happens: on this machine, on many machines, or in the simulator.

The modules at this level drive real processes, and are shared by `local` and `machines`.
"""
