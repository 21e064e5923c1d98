"""Input whose page sizes or malformed rows the samples of the planner do not show."""

import pytest

from parquet_files import write_parquet_files
from storage_server import StorageServer, make_environment
from test_splits import MIB, server, start_job, wait_for_peak_memory  # noqa: F401

# ColumnMetaData.encoding_stats in Thrift's compact protocol.
ONE_PLAIN_DATA_PAGE = b"\x1c\x15\x00\x15\x00\x15\x02\x00"
EMPTY_STRUCT_LIST = b"\x0c"


def remove_page_counts(contents: bytes, chunk_count: int) -> bytes:
    """contents is a Parquet file of chunk_count column chunks, each with one plain data page."""
    footer_offset = len(contents) - 8 - int.from_bytes(contents[-8:-4], "little")
    footer = contents[footer_offset:-8]
    if footer.count(ONE_PLAIN_DATA_PAGE) != chunk_count:
        pytest.fail(f"the footer does not have {chunk_count} chunks of one plain data page")
    footer = footer.replace(ONE_PLAIN_DATA_PAGE, EMPTY_STRUCT_LIST)
    return contents[:footer_offset] + footer + len(footer).to_bytes(4, "little") + b"PAR1"


@pytest.mark.xfail(strict=True, raises=AssertionError,
                   reason="journal/bugs/large-pages-exceed-input-memory.md")
def test_uncounted_large_pages_stay_within_the_input_memory(server, start_job,  # noqa: F811
                                                            start_spotps, tmp_path) -> None:
    """A row group has one page of 32 MiB."""
    rows = range(16 * 32_768)
    texts = [f"{index:01024}" for index in range(4)]
    write_parquet_files((
        tmp_path / "table",
        {"label": [row % 2 for row in rows], "note": [texts[row % 4] for row in rows]},
        {"row_group_size": 32_768, "max_rows_per_page": 32_768, "data_page_size": 100 * MIB,
         "use_dictionary": False, "compression": "zstd"}))
    server.put_object("/bucket/clicks",
                      remove_page_counts((tmp_path / "table").read_bytes(), chunk_count=32))
    worker = start_spotps("worker", "--coordinators", start_job("--epochs", 2).get_coordinators(),
                          "--threads", 16, "--input-memory-mib", 64,
                          environment=make_environment(server.url))
    assert wait_for_peak_memory(worker) < 200 * MIB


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
