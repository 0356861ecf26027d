"""Tests the guarantees from outside, with only the Python package and the `shardkeep` program.

It shares no code with the lab, its checker or the simulator, so that it does not share their
mistakes. Start with cli.py, which runs each scene and then checks what was recorded.
"""
