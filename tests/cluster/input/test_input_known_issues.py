"""Input whose page sizes or malformed rows the samples of the planner do not show."""

import pytest

from storage_server import StorageServer, make_environment
from test_splits import MIB, server, start_job  # noqa: F401


def test_pause_names_a_malformed_row_without_reading_earlier_rows(
        server, start_job, start_spotps) -> None:  # noqa: F811
    """Denied reads of the first 50 MiB end a search from the start, as its timeout would."""
    rows = "".join(f"{row % 2},s{row:0100}\n" for row in range(1000))
    # The input is large enough that the planner reads only samples of it.
    text = "label,site\n" + rows * 1004 + ("7,broken-row\n" + rows * 100) * 3
    server.put_object("/bucket/clicks", text.encode())
    train = start_job("--max-bad-rows", 2, "--order", "time")

    def deny_early_reads(request):
        offset = int(request.headers.get("Range", "bytes=0-").removeprefix("bytes=").split("-")[0])
        return "deny" if offset < 50 * MIB else None

    server.select_request_fault = deny_early_reads
    with StorageServer() as worker_server:
        worker_server.objects = server.objects
        start_spotps("worker", "--coordinators", train.get_coordinators(), "--threads", 2,
                     environment=make_environment(worker_server.url))
        train.wait_for_exit()
    output = train.read_log()
    if "is paused" not in output or "--max-bad-rows" not in output:
        pytest.fail(f"the job did not pause for --max-bad-rows:\n{output}")
    assert "broken-row" in output
