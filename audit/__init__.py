"""An audit from outside. It shares nothing with the lab, its checker or the simulator."""
