"""A Python worker leaves its process usable after close, across fork and at exit."""

import signal
import sys
import threading
import weakref

import pytest

import spotps
import spotps.worker
from spotps.reachability import count_private_references

CUSTOM_JOB = ["--model", "custom", "--table", "t:int64:1:add", "--partitions", 4,
              "--clocks", 100_000]


@pytest.fixture
def start_program(start_train, start_process):
    """start_program(text) runs text as a worker of an endless job."""
    def start(text):
        coordinators = start_train(*CUSTOM_JOB).get_coordinators()
        program = "import os, signal, sys, threading, time, spotps\n" + text
        return start_process([sys.executable, "-c", program], {"SPOTPS_COORDINATORS": coordinators})
    return start


def test_forked_child_drops_the_objects_of_its_parent(start_program):
    start_program("""
with spotps.Worker() as closed_worker:
    push = closed_worker.next_unit().start_push()
with spotps.Worker() as worker:
    unit = worker.next_unit()
    if os.fork() == 0:
        signal.alarm(30)
        del push
        assert worker.next_unit() is None
        try:
            unit.push()
            sys.exit("the parent's unit is usable")
        except spotps.JobEnded:
            del unit
        with spotps.Worker() as own_worker:
            own_worker.next_unit().push()
        sys.exit(0)
    unit.release()
    assert os.wait()[1] == 0
    while not worker.next_unit().push():
        pass
""").wait_for_success()


def test_process_exits_while_daemon_threads_are_in_blocking_calls(start_program):
    start_program("""
def run_units():
    for unit in worker.units():
        unit.push()
        has_pushed.set()

worker = spotps.Worker(pipeline_depth=3)
has_pushed = threading.Event()
for _ in range(8):
    threading.Thread(target=run_units, daemon=True).start()
has_pushed.wait()

class SlowFinalizer:
    def __del__(self, sleep=time.sleep):
        sleep(0.5)  # The threads ask for the GIL while the interpreter exits.

sys.finalizer = SlowFinalizer()
""").wait_for_success()


@pytest.mark.parametrize("statement, expected_status", [
    ("pass", -signal.SIGTERM), ("signal.signal(signal.SIGTERM, lambda *_: sys.exit(7))", 7)])
def test_close_returns_sigterm_to_the_program(start_program, statement, expected_status):
    program = start_program(f"""
with spotps.Worker() as worker:
    unit = worker.next_unit()
    push = unit.start_push()
    {statement}
if {expected_status} > 0:
    del unit, push
os.kill(os.getpid(), signal.SIGTERM)
time.sleep(10)
""")
    assert program.wait_for_exit() == expected_status


def test_drained_worker_stays_open_while_a_thread_receives_a_unit(start_train, monkeypatch):
    is_receiving, has_loop_ended = threading.Event(), threading.Event()

    def make_unit_slowly(*arguments):
        is_receiving.set()
        has_loop_ended.wait()
        return spotps.Unit(*arguments)

    monkeypatch.setattr(spotps.worker, "Unit", make_unit_slowly)
    units = []
    with spotps.Worker(start_train(*CUSTOM_JOB).get_coordinators()) as worker:
        thread = threading.Thread(target=lambda: units.append(worker.next_unit()), daemon=True)
        thread.start()
        is_receiving.wait()
        worker.drain()
        assert list(worker.units()) == []
        has_loop_ended.set()
        thread.join()
        try:
            rows = units[0].pull("t", [1]).tolist()
        except spotps.JobEnded:
            rows = None
        assert rows == [[0]]


@pytest.mark.parametrize("loop", [
    "for unit in worker.units(): ignore(unit)", "run_loop(worker.units())",
    "run_loop(unit for unit in worker.units())"])
def test_loop_that_never_pushes_fails_its_unit_beside_an_idle_thread(start_program, loop):
    program = start_program(f"""
def ignore(unit):
    timer = threading.Timer(5, os._exit, [0])  # Starts at the first unit, so it excludes startup.
    timer.daemon = True
    timer.start()
    return unit.clock

def run_loop(units):
    for unit in units:
        ignore(unit)

threading.Thread(target=threading.Event().wait, daemon=True).start()
with spotps.Worker() as worker:
    {loop}
""")
    program.wait_for_exit()
    assert "continued without a push" in program.read_log()


@pytest.mark.parametrize("is_in_function", [False, True])
@pytest.mark.parametrize("callback", ["unit.push", "lambda: unit.push()"])
def test_unit_that_another_thread_can_reach_is_not_failed(start_program, callback, is_in_function):
    start_program(f"""
spotps.worker.REACHABILITY_CHECK_DELAY_SECONDS = 0
spotps._native.Unit.fail_as_invalid = lambda _, reason: os._exit(1)
{"def run_loop():" if is_in_function else "if True:"}
    with spotps.Worker() as worker:
        for unit in worker.units():
            threading.Timer(0.5, {callback}).start()
            worker.drain()
{"run_loop()" if is_in_function else ""}
""").wait_for_success()


def test_reachability_check_does_not_keep_the_object():
    value = threading.Event()
    reference = weakref.ref(value)
    reference_count = count_private_references(value, sys._getframe())
    del value
    assert reference_count == 1
    assert reference() is None
