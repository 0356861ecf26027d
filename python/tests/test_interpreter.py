"""The GIL, signals, fork, descriptors and the exit."""

import os
import signal
import subprocess
import sys
import threading
import time
from pathlib import Path

import pytest
import shardkeep


def interrupt(call):
    """The timer is a Python thread, so it fires only if the call lets go of the GIL."""
    threading.Timer(0.3, os.kill, [os.getpid(), signal.SIGINT]).start()
    with pytest.raises(KeyboardInterrupt):
        call()


@pytest.fixture(autouse=True)
def ctrl_c_raises():
    """A shell has its background jobs ignore it."""
    before = signal.signal(signal.SIGINT, signal.default_int_handler)
    yield
    signal.signal(signal.SIGINT, before)


def test_ctrl_c_ends_a_call_and_the_handle_goes_on(own_cluster, paused):
    session = own_cluster.connect(timeout=120).create("s")
    session.append(b"first")
    blocks = session.blocks()
    with paused():
        interrupt(lambda: session.read(0))
        interrupt(lambda: next(blocks))
        interrupt(lambda: session.append(b"withdrawn, because no node had stored it"))
    assert session.append(b"second") == 1
    assert session.read(1) == b"second"
    assert list(blocks) == [(0, b"first")]


def test_ctrl_c_gives_a_mutable_buffer_back(own_cluster, paused):
    client = own_cluster.connect(timeout=120)
    session, old = client.create("s"), os.urandom(1 << 20)
    session.append(old)
    buffer = bytearray(os.urandom(1 << 20))
    with paused():
        interrupt(lambda: session.write(0, buffer))
        buffer.clear()
    assert session.read(0) == client.resume("s").read(0) == old


def test_an_iterator_skips_no_block_wherever_it_is_interrupted(session):
    """Raises at the start and the end of each function that `next` calls, one after another."""
    session.extend(bytes(range(100)), block_bytes=1)
    blocks, seen = session.blocks(), []
    left = 0

    def interrupt_in_turn(frame, event, _):
        nonlocal left
        is_ours = "shardkeep" in frame.f_globals["__name__"]
        if is_ours and event in ("call", "c_return") and (left := left - 1) == 0:
            raise KeyboardInterrupt

    for turn in range(1, 40):
        left = turn
        sys.setprofile(interrupt_in_turn)
        try:
            seen.append(next(blocks))
        except KeyboardInterrupt:
            pass
        finally:
            sys.setprofile(None)
    assert 0 < len(seen) < 39
    assert [index for index, _ in [*seen, *blocks]] == list(range(100))


def test_no_python_code_runs_while_an_error_is_being_converted(session):
    """So neither Ctrl-C nor the interpreter's exit can interrupt the conversion."""
    find, called = session._native.find, []
    sys.setprofile(lambda frame, event, _: event == "call" and called.append(frame.f_code.co_name))
    try:
        find(b"missing")
    except shardkeep.NotFound:
        called.append("the handler")
    finally:
        sys.setprofile(None)
    assert called == ["the handler"]


def test_not_even_the_constructor_of_lost_runs_in_the_conversion(own_cluster, wipe):
    client = own_cluster.connect()
    client.create("s").append(b"x")
    wipe()
    called = []
    sys.setprofile(lambda frame, event, _: event == "call" and called.append(frame.f_code))
    try:
        with pytest.raises(shardkeep.Lost) as lost:
            client.resume("s")
    finally:
        sys.setprofile(None)
    assert shardkeep.Lost.__init__.__code__ not in called
    assert lost.value.blocks == []


def test_a_handle_closes_while_another_thread_finishes_making_an_iterator(session):
    iterators = [session.blocks() for _ in range(12)]
    latecomers = iterators[6:]
    session._iterators -= set(latecomers)

    def add_one_at_each_step(frame, event, _):
        if event == "call" and frame.f_globals["__name__"] == "_weakrefset" and latecomers:
            session._iterators.add(latecomers.pop())

    sys.setprofile(add_one_at_each_step)
    try:
        session.close()
    finally:
        sys.setprofile(None)
    assert not latecomers


def test_a_write_that_lacks_a_descriptor_to_wait_on_is_not_made(script, cluster, name):
    source = """
        import asyncio, resource, sys, shardkeep
        from contextlib import contextmanager
        seeds, name = sys.argv[1:]

        @contextmanager
        def no_descriptors():
            limits = resource.getrlimit(resource.RLIMIT_NOFILE)
            resource.setrlimit(resource.RLIMIT_NOFILE, (0, limits[1]))
            try:
                yield
            except OSError:
                print("refused")
            resource.setrlimit(resource.RLIMIT_NOFILE, limits)

        async def main():
            session = shardkeep.connect(seeds).create(name)
            session.append(b"first")
            with no_descriptors():
                session.append(b"refused")
            print(session.append(b"second"))
            session = await shardkeep.aio.connect(seeds).resume(name)
            with no_descriptors():
                await session.append(b"refused")
            print(await session.append(b"third"))

        asyncio.run(main())
    """
    assert script(source, cluster.seeds, name).split() == ["refused", "1", "refused", "2"]


def test_connecting_without_descriptors_is_unavailable_and_leaks_none(script, cluster):
    source = """
        import os, resource, sys, shardkeep
        resource.setrlimit(resource.RLIMIT_NOFILE, (128, 128))

        def take_all():
            taken = []
            try:
                while True:
                    taken.append(os.dup(1))
            except OSError:
                return taken

        for free in (0, 1):
            taken = take_all()
            for _ in range(free):
                os.close(taken.pop())
            try:
                shardkeep.connect(sys.argv[1])
            except shardkeep.Unavailable as error:
                print("open files" in str(error), len(again := take_all()))
            for descriptor in taken + again:
                os.close(descriptor)
        shardkeep.connect(sys.argv[1]).sessions()
    """
    assert script(source, cluster.seeds).split() == ["True", "0", "True", "1"]


def test_a_forked_child_has_the_client_but_no_handle_and_leaves_its_parent_alone(script):
    assert script("""
        import os, sys, shardkeep
        cluster = shardkeep.LocalCluster(racks=14, memory="8MiB")
        client = cluster.connect()
        session = client.create("s")
        view = session.view(session.append(b"parent"))
        blocks = session.blocks()
        if os.fork() == 0:
            for call in (lambda: session.append(b"x"), lambda: next(blocks)):
                try:
                    call()
                except shardkeep.Invalid as error:
                    print("fork" in str(error))
            print(client.sessions())
            client.close()
            print(bytes(view), cluster.connect().open("s").read(0))
            sys.exit()
        print(os.wait()[1], session.append(b"more"))
    """).splitlines() == ["True", "True", "['s']", "b'parent' b'parent'", "0 1"]


def test_a_client_that_is_made_at_import_serves_forked_workers(script, cluster, name):
    """As under Celery, or Gunicorn with --preload."""
    source = """
        import asyncio, multiprocessing, os, sys, shardkeep
        os.environ["SHARDKEEP_SEEDS"], name = sys.argv[1:]
        blocking, asynchronous = shardkeep.connect(), shardkeep.aio.connect()
        os.environ.update(SHARDKEEP_SEEDS="127.0.0.1:1", SHARDKEEP_TLS="other.pem")

        def work(number):
            blocking.create(f"{name}{number}").append(b"%d" % number)
            return asyncio.run(read(number))

        async def read(number):
            return await (await asynchronous.open(f"{name}{number}")).read(0)

        with multiprocessing.get_context("fork").Pool(2) as pool:
            print(pool.map(work, range(4)), len(blocking.sessions(name)))
    """
    assert script(source, cluster.seeds, name) == "[b'0', b'1', b'2', b'3'] 4\n"


@pytest.mark.parametrize("library", ["eventlet", "gevent"])
def test_green_threads_make_blocking_calls_side_by_side(script, cluster, name, library):
    pytest.importorskip(library)
    source = """
        import importlib, sys, warnings
        warnings.simplefilter("ignore")
        green = importlib.import_module(sys.argv[3])
        if sys.argv[3] == "eventlet":
            green.monkey_patch()
        else:
            importlib.import_module("gevent.monkey").patch_all()
        import os, resource, shardkeep
        resource.setrlimit(resource.RLIMIT_NOFILE, (4096, 4096))
        descriptors = [os.dup(1) for _ in range(1100)]
        client, steps = shardkeep.connect(sys.argv[1]), []

        def work(number):
            steps.append("began")
            session = client.create(f"{sys.argv[2]}{number}")
            session.append(b"%d" % number)
            session.restore(buffer := bytearray(1), on_block=lambda *_: None)
            steps.append("ended")
            return int(buffer)

        threads = [green.spawn(work, number) for number in range(4)]
        print([t.wait() if sys.argv[3] == "eventlet" else t.get() for t in threads], steps[1])
    """
    assert script(source, cluster.seeds, name, library) == "[0, 1, 2, 3] began\n"


def test_a_local_cluster_ignores_the_variables_of_a_secure_one(monkeypatch, tmp_path):
    program = Path(shardkeep.__file__).parent / "bin" / "shardkeep"
    subprocess.run([program, "certs", tmp_path], check=True)
    token = subprocess.check_output([program, "token", tmp_path, "--admin"], text=True)
    for variable, value in {"TLS": tmp_path, "TOKEN": token, "CLUSTER": "real"}.items():
        monkeypatch.setenv(f"SHARDKEEP_{variable}", str(value))
    with shardkeep.LocalCluster(racks=9, memory="16MiB") as cluster:
        assert cluster.connect().create("s").append(b"x") == 0
        with pytest.raises(shardkeep.Invalid, match="in the clear"):
            cluster.connect(token=token)


def test_the_interpreter_exits_cleanly_under_busy_daemon_threads(script, cluster, name):
    source = """
        import sys, threading, time, shardkeep
        session = shardkeep.connect(sys.argv[1]).create(sys.argv[2])
        session.append(bytes(100_000))
        def work():
            while True:
                session.read_into(0, bytearray(100_000))
                list(session.blocks(copy=False))
        for _ in range(4):
            threading.Thread(target=work, daemon=True).start()
        time.sleep(0.2)
    """
    for attempt in range(5):
        script(source, cluster.seeds, f"{name}{attempt}")


def test_a_closed_client_leaves_no_descriptor_in_the_iterators_and_errors_that_are_kept(
    script, cluster, name
):
    source = """
        import asyncio, gc, os, sys, time, shardkeep
        seeds, name = sys.argv[1:]
        gc.disable()
        kept = []

        def blocking():
            with shardkeep.connect(seeds) as client:
                session = client.create(name)
                session.extend(b"ab", block_bytes=1)
                kept.extend([client, session, session.view(0), session.blocks()])
                next(kept[-1])
                try:
                    session.read(2)
                except shardkeep.NotFound as error:
                    kept.append(error)

        async def asynchronous():
            async with shardkeep.aio.connect(seeds) as client:
                session = await client.resume(name)
                kept.extend([client, session, session.blocks()])
                await anext(kept[-1])
                kept.extend(await asyncio.gather(session.read(2), return_exceptions=True))

        before = len(os.listdir("/proc/self/fd"))
        blocking()
        asyncio.run(asynchronous())
        deadline = time.monotonic() + 60  # A client's own thread may be the last to let go of it.
        while len(os.listdir("/proc/self/fd")) > before and time.monotonic() < deadline:
            time.sleep(0.01)
        print(len(kept), len(os.listdir("/proc/self/fd")) - before)
    """
    assert script(source, cluster.seeds, name).split() == ["9", "0"]


def test_a_local_cluster_goes_when_its_process_is_killed(script):
    source = """
        import os, shardkeep
        cluster = shardkeep.LocalCluster(racks=14, memory="8MiB")
        print(cluster.directory, *(node["arena"] for node in cluster.nodes), flush=True)
        os.kill(os.getpid(), 9)
    """
    remains = script(source, code=-signal.SIGKILL).split()
    assert len(remains) == 15
    deadline = time.monotonic() + 90
    while any(Path(path).exists() for path in remains):
        assert time.monotonic() < deadline
        time.sleep(0.05)
