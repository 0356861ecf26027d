"""The lab runs a workload file, on real processes or in a simulator, and reports on it.

Start with cli.py. A run goes from scenario/ through backends/ to check/ and report/.
"""
