"""Puts the faults that have no targets, `delay` and `busy`, into effect."""

from .helper import Helper


class Conditions:
    """`spin_program` may be None if no event is `busy`."""

    def __init__(self, network, spin_program):
        self._network, self._spin_program = network, spin_program
        self._round_trip_s = self._threads_per_core = 0
        self._spinner = None
        self.only_core = None  # If set, `busy` spins on no other.

    def set(self, faults):
        """Takes all the faults that are in force. Those of one kind add up."""
        round_trip_s = sum(fault.event.round_trip_s for fault in faults)
        if round_trip_s != self._round_trip_s:
            self._network.set_delay(round_trip_s)
        threads_per_core = sum(fault.event.threads_per_core for fault in faults)
        if threads_per_core != self._threads_per_core:
            self.close()
            if threads_per_core:
                pin = () if self.only_core is None else ("taskset", "-c", self.only_core)
                self._spinner = Helper(*pin, self._spin_program, threads_per_core)
        self._round_trip_s, self._threads_per_core = round_trip_s, threads_per_core

    def close(self):
        if self._spinner:
            self._spinner.stop()
            self._spinner = None
