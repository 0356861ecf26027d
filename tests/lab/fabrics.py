"""Runs a test in a child process, since making a Fabric takes a process to another namespace."""

import multiprocessing

from drafts import BUILD, scenario

from lab.backends.local.fabric import Fabric
from lab.programs import find_condition_programs


def fabric_test(*events, **cluster):
    """Decorates a function of the fabric and its hosts. The events only decide what it can do."""

    def decorate(check):
        def build_and_check():
            drawn = scenario(*events, cluster=cluster)
            delay_program = find_condition_programs(drawn.workload, BUILD).delay
            fabric = Fabric(drawn.layout, drawn.workload.cluster, delay_program)
            fabric.shape()
            check(fabric, *drawn.layout.hosts)
            fabric.check()

        def test():
            child = multiprocessing.get_context("fork").Process(target=build_and_check)
            child.start()
            child.join()
            assert child.exitcode == 0

        return test

    return decorate
