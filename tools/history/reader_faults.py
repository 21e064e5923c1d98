"""Hangs or slows the store's responses to one worker at a time, and checks that its splits move."""

import itertools
import math
import re
import time
from dataclasses import dataclass
from typing import Any, Iterator

from spotps.faults.records import AppliedFault

from .records import History
from .timing import LIMIT_SECONDS, Delay, compute_uptime_seconds

# A fault outlasts the limit, so only a reassignment meets it.
FAULT_SECONDS = LIMIT_SECONDS + 3


@dataclass(frozen=True)
class InputRequest:
    worker_name: str
    path: str
    first_offset: int
    last_offset: int
    time: float
    fault_kind: str | None

    def overlaps(self, other: "InputRequest") -> bool:
        return (self.path == other.path and self.first_offset <= other.last_offset and
                other.first_offset <= self.last_offset)


def find_worker_name(request: Any) -> str | None:
    match = re.search(r"Credential=(worker-\d+)/", request.headers.get("Authorization", ""))
    return match[1] if match else None


class ReaderFaults:
    """A worker's access key ID must be its name."""

    def __init__(self) -> None:
        self.requests: list[InputRequest] = []
        self._kinds = itertools.cycle(["hung_reader", "slow_reader"])
        self._fault: AppliedFault | None = None
        self._is_fault_due = False

    def apply_due_fault(self) -> None:
        """Targets the worker that reads next, since an idle one reads nothing."""
        self._is_fault_due = not self._get_active_fault()

    def handle_request(self, request: Any) -> str | None:
        """Returns the fault that the storage server applies to a read of the input."""
        name = find_worker_name(request)
        if not name:
            return None
        if self._is_fault_due and not self._get_active_fault():
            self._is_fault_due = False
            self._fault = AppliedFault(next(self._kinds), name, 0, time.monotonic(), None)
        fault = self._get_active_fault()
        kind = fault.kind if fault and fault.name == name else None
        first_offset, last_offset = map(int, re.findall(r"\d+", request.headers["Range"]))
        self.requests.append(
            InputRequest(name, request.path, first_offset, last_offset, time.monotonic(), kind))
        if kind == "hung_reader":
            time.sleep(FAULT_SECONDS)
        return "slow_body" if kind == "slow_reader" else None

    def _get_active_fault(self) -> AppliedFault | None:
        fault = self._fault
        return fault if fault and time.monotonic() < fault.start_time + FAULT_SECONDS else None


def measure_repeated_reads(requests: list[InputRequest], history: History) -> Iterator[Delay]:
    """From each hung or slow request to the first other request for any of its bytes.

    The same worker's faulty requests do not count. The delay is at most FAULT_SECONDS.
    """
    for request in (request for request in requests if request.fault_kind):
        recovery_time = min(
            (other.time for other in requests if other.overlaps(request) and
             (other.worker_name != request.worker_name or not other.fault_kind)), default=math.inf)
        if recovery_time > request.time:
            yield Delay("slow_reassignment",
                        f"the read of {request.path} on {request.worker_name}, "
                        f"after {request.fault_kind} at {request.time:.3f},",
                        compute_uptime_seconds(history, request.time,
                                               min(recovery_time, request.time + FAULT_SECONDS)))
