"""A process's membership in a job."""

from __future__ import annotations

import contextlib
import math
import os
import sys
import threading
import time
import traceback
import weakref
from collections.abc import Iterator
from types import TracebackType

from spotps import _native
from spotps.errors import Error, JobEnded
from spotps.job_info import JobInfo, convert_job_info
from spotps.reachability import count_private_references
from spotps.unit import Unit

# How long units() waits for another unit while no other thread could push the previous one.
UNPUSHED_UNIT_TIMEOUT_SECONDS = 10
# How long it waits before the costly check whether another thread can reach that unit.
REACHABILITY_CHECK_DELAY_SECONDS = 1
POLL_INTERVAL_SECONDS = 0.01


class Worker:
    """Takes units from a job. A native thread sends heartbeats, whatever holds the GIL.

    The constructor blocks until a job is running. Use the worker in a `with` block. An exception
    that leaves the block fails the open units, with its text as the reason.

    Args:
        coordinators: "host:port,...". Default: $SPOTPS_COORDINATORS.
        credentials: The directory of the worker's TLS credentials. Default: $SPOTPS_CREDENTIALS,
            or else plaintext on loopback.
        name: Shown in status. Default: $SPOTPS_WORKER_NAME, or else "<host name>:<pid>".
        pipeline_depth: The number of units that the caller works on at once.
        drain_on_sigterm: Makes SIGTERM end units() after the running unit.
        spot_notice: "aws", "gcp" or "azure", to drain on that cloud's revocation notice. Default:
            $SPOTPS_SPOT_NOTICE, or else none.
        spot_notice_address: The metadata service's base URL. Default: $SPOTPS_SPOT_NOTICE_ADDRESS,
            or else the provider's own.
        coordinator_timeout_seconds: The worker fails after this long without a coordinator.
        input_memory_mib: The budget for input that is read ahead. Default: half of what the
            process may use.
        accepts_runs: In a large job with --data and dense layers, one Unit may have the rows of
            several partitions. Default: whether the program has imported spotps.torch.
    """

    def __init__(self, coordinators: str | None = None, *,
                 credentials: str | os.PathLike[str] | None = None, name: str | None = None,
                 pipeline_depth: int = 1, drain_on_sigterm: bool = True,
                 spot_notice: str | None = None, spot_notice_address: str | None = None,
                 coordinator_timeout_seconds: float = 300, input_memory_mib: int = 0,
                 accepts_runs: bool | None = None) -> None:
        self._native_worker: _native.Worker | None = None
        self._job: JobInfo | None = None
        self._pipeline_depth = pipeline_depth
        # By attempt ID. Threads share both without a lock, which a fork could leave held.
        self._units: weakref.WeakValueDictionary[int, Unit] = weakref.WeakValueDictionary()
        self._receiving_thread_ids: set[int] = set()  # Those in next_unit.
        # A worker that arrives after the end of the job has no units, which is not a failure.
        with contextlib.suppress(JobEnded):
            self._native_worker = _native.Worker(
                coordinators or "", os.fspath(credentials or ""), name or "", pipeline_depth,
                drain_on_sigterm, spot_notice or "", spot_notice_address or "",
                round(coordinator_timeout_seconds * 1000), input_memory_mib,
                "spotps.torch" in sys.modules if accepts_runs is None else accepts_runs)
            self._job = convert_job_info(self._native_worker.get_job())

    @property
    def job(self) -> JobInfo:
        if self._job is None:
            raise JobEnded("the job ended, or the worker was drained, before the worker joined")
        return self._job

    def units(self) -> Iterator[Unit]:
        """Yields units until the job ends or the worker is drained.

        Raises Error if the job or the worker has failed.
        """
        unit = self.next_unit()
        while unit is not None:
            own_reference_count = sys.getrefcount(unit)
            yield unit
            reference_count = sys.getrefcount(unit) - own_reference_count
            unit = self._wait_with_open_unit(unit, reference_count) or self.next_unit()
        if not self._receiving_thread_ids and all(unit.has_ended() for unit in self._list_units()):
            self.close()

    def next_unit(self, *, block: bool = True) -> Unit | None:
        """Returns the next unit, or None at the end, or None if block is false and none is granted.

        Do not block while holding an unpushed unit: the staleness bound may be waiting for it.
        """
        native_worker = self._native_worker
        self._receiving_thread_ids.add(threading.get_ident())
        try:
            while native_worker and (native_unit := native_worker.take_unit(block)) is not None:
                unit = Unit(native_unit, self.job)
                if not unit.has_ended():  # It has if its input is empty or cannot be read.
                    self._units[unit.attempt_id] = unit
                    return unit
            return None
        finally:
            self._receiving_thread_ids.discard(threading.get_ident())
            del native_worker  # A traceback must not keep it, with its SIGTERM handler.

    def drain(self) -> None:
        """Takes no more units. Those already returned can still be pushed.

        The worker ends once a pull or push has waited for 20 s since the drain.
        """
        if self._native_worker:
            self._native_worker.drain()

    def close(self) -> None:
        """Releases the open units, waits for the pushes in progress, and disconnects.

        Raises Error if the job or the worker has failed.
        """
        native_worker, self._native_worker = self._native_worker, None
        try:
            if native_worker:
                with contextlib.suppress(JobEnded):
                    native_worker.finish()
        finally:
            del native_worker  # As in next_unit.

    def __enter__(self) -> Worker:
        return self

    def __exit__(self, exception_type: type[BaseException] | None, exception: BaseException | None,
                 exception_traceback: TracebackType | None) -> bool:
        if exception is None or isinstance(exception, JobEnded):
            self.close()
            return exception is not None
        if isinstance(exception, KeyboardInterrupt):
            self.drain()
            for unit in self._list_units():
                unit.release()
            self._native_worker = None  # Does not wait for the pushes in progress.
            return False
        if isinstance(exception, Exception):
            for unit in self._list_units():
                unit.fail(describe_exception(exception))
        with contextlib.suppress(Error):
            self.close()
        return False

    def _list_units(self) -> list[Unit]:
        return [unit for reference in self._units.valuerefs() if (unit := reference()) is not None]

    def _wait_with_open_unit(self, unit: Unit, reference_count: int) -> Unit | None:
        """Returns another unit, or None once unit has ended or is revoked.

        A loop body that skips the push would otherwise block the job. While another thread can
        reach the unit, only the coordinator can tell whether it is slow or hung. reference_count
        is the number of references to unit that the loop body has left.
        """
        timeout_seconds = UNPUSHED_UNIT_TIMEOUT_SECONDS if self._pipeline_depth > 1 else 0
        deadline = time.monotonic() + timeout_seconds
        check_time = time.monotonic() + REACHABILITY_CHECK_DELAY_SECONDS
        is_shared = True
        while not unit.has_ended():
            if next_unit := self.next_unit(block=False):
                return next_unit
            if time.monotonic() >= check_time:
                check_time = math.inf
                loop_frame = sys._getframe(1).f_back  # The caller of units().
                is_shared = reference_count > count_private_references(unit, loop_frame)
            if is_shared and threading.active_count() > 1:
                if unit.is_revoked():
                    return None
            elif unit.is_revoked():
                unit.release()
            elif time.monotonic() >= deadline:
                unit._native_unit.fail_as_invalid("the loop over units() continued without a push")
            time.sleep(POLL_INTERVAL_SECONDS)
        return None


def describe_exception(exception: BaseException) -> str:
    """Returns the exception's type and message, and its innermost line outside this package."""
    frames = [frame for frame in traceback.extract_tb(exception.__traceback__)
              if os.path.dirname(frame.filename) != os.path.dirname(__file__)]
    location = f" at {frames[-1].filename}:{frames[-1].lineno}" if frames else ""
    return f"{type(exception).__name__}{location}: {exception}"
