"""The order, the errors and the memory of unusual input."""

import gzip
import json
import os
import random
import sys

import pytest

import spotps
from harness import make_command, run_spotps
from job_commands import read_key_counts
from parquet_files import write_parquet_files
from storage_server import make_environment
from test_input_consistency import convert_text, predict_row, run_train
from test_splits import MIB, read_peak_memory, server, start_job, wait_for_peak_memory  # noqa: F401
from test_value_keys import train_model


@pytest.mark.parametrize("hours, expected_hours", [([1, 10, 2], [1, 2, 10]),
                                                   ([10, 2, 1], [10, 2, 1])])
def test_expanded_pattern_is_read_in_name_order(tmp_path, hours, expected_hours):
    for hour in hours:
        (tmp_path / f"hour={hour}").write_text(f"1 {hour}:1\n")
    run_spotps("convert", "--data", *(tmp_path / f"hour={hour}" for hour in hours),
               "--output", tmp_path / "rows.spotps")
    assert [key for examples in spotps.read_examples(tmp_path / "rows.spotps")
            for key in examples.keys.tolist()] == expected_hours


def test_predict_refuses_an_expanded_pattern_that_is_not_in_name_order(tmp_path):
    paths = [tmp_path / "part-10", tmp_path / "part-2"]
    paths[0].write_text("label,site\n" + "1,a\n0,b\n" * 100)
    paths[1].write_text("label,site\n" + "0,b\n1,a\n" * 100)
    arguments = ["predict", "--model", train_model(tmp_path / "out", *paths), "--data"]
    result = run_spotps(*arguments, *paths, check=False)
    assert (result.returncode, result.stdout) == (1, "") and "Quote the pattern" in result.stderr
    expected_output = "".join(run_spotps(*arguments, path).stdout for path in reversed(paths))
    assert run_spotps(*arguments, tmp_path / "part-*").stdout == expected_output
    result = run_spotps(*arguments, *reversed(paths))
    assert result.stdout == expected_output and "precede" not in result.stderr
    result = run_spotps(*arguments, *paths, "--keep-columns", "site")
    assert result.stdout.split()[1::2] == expected_output.split()
    assert "part-2 precede" in result.stderr


def test_reserved_key_of_a_converted_file_is_a_malformed_row(tmp_path):
    (tmp_path / "train.svm").write_text("1 1:1\n0 2:1\n0 2:1\n" * 100)
    arguments = ["predict", "--model", train_model(tmp_path / "out", tmp_path / "train.svm"),
                 "--data", convert_text(tmp_path / "rows.svm", "0 1:1\n0 -1:1 1:1\n0 1:1\n")]
    assert "row 2 has feature index" in run_spotps(*arguments, check=False).stderr
    first, second, third = run_spotps(*arguments, "--max-bad-rows", 1).stdout.split()
    assert first == third and second == "nan"


def test_header_beyond_the_column_limit_is_refused(tmp_path):
    (tmp_path / "rows").write_text("label,site" + "," * 2**21 + "\n1,2\n0,3\n")
    result = run_spotps("convert", "--data", tmp_path / "rows", "--output", tmp_path / "out",
                        check=False)
    assert "limit of 2097152 columns" in result.stderr


def measure_planning_memory(start_train, data):
    train = start_train("--data", data, "--model", "integer", "--workers", 0, "--servers", 2,
                        "--coordinator-count", 1)
    train.wait_for_status(lambda status: status["phase"] == "running")
    return read_peak_memory(train)


def test_planning_memory_does_not_follow_the_length_of_lists(start_train, tmp_path):
    write_parquet_files((tmp_path / "rows", {"label": [0, 1] * 15_000,
                                             "ids": [list(range(400))] * 30_000}, {}))
    assert measure_planning_memory(start_train, tmp_path / "rows") < 600 * MIB


def test_planning_memory_does_not_follow_the_number_of_column_orders(start_train, tmp_path):
    names = [f"column{index}" for index in range(12)]
    rows = "".join(f"{row % 2}" + f",{row % 10}" * len(names) + "\n" for row in range(10_000))
    (tmp_path / "rows").mkdir()
    for index in range(150):
        random.Random(index).shuffle(names)
        (tmp_path / "rows" / f"{index}.csv").write_text(f"label,{','.join(names)}\n{rows}")
    assert measure_planning_memory(start_train, tmp_path / "rows") < 600 * MIB


def test_pause_names_the_malformed_row_beyond_the_limit(tmp_path):
    (tmp_path / "clicks.csv").write_text("label,site\n" + "".join(
        "7,broken-row\n" if row in (100_001, 250_003, 430_007) else f"{row % 2},s{row % 1000}\n"
        for row in range(600_000)))
    result = run_train(tmp_path / "out", "--model", "integer", "--data", tmp_path / "clicks.csv",
                       "--max-bad-rows", 2, check=False)
    assert "clicks.csv:" in result.stderr and "broken-row" in result.stderr


def train_on_lists_with_commas(directory):
    write_parquet_files((directory / "rows", {"label": [1, 0] * 100,
                                              "tags": [["a,b", "c"], ["d", "e"]] * 100}, {}))
    return train_model(directory / "out", directory / "rows")


def test_predictor_refuses_a_list_that_is_joined_by_a_character_of_its_elements(tmp_path):
    model = train_on_lists_with_commas(tmp_path)
    assert "expected a list" in str(predict_row(model, {"tags": "d,e"}))


def test_list_that_is_joined_by_a_character_of_its_elements_is_refused(tmp_path):
    model = train_on_lists_with_commas(tmp_path)
    path = tmp_path / "joined.csv"
    path.write_text("label,tags\n" + '1,"a,b,c"\n0,"d,e"\n' * 100)
    arguments = ["predict", "--model", model, "--data", path]
    for result in [run_spotps(*arguments, check=False),
                   run_train(tmp_path / "new", "--data", path, "--init-model", model, check=False)]:
        assert 'joined.csv: column "tags" is the text "a,b,c"; expected a list' in result.stderr
    run_spotps(*arguments, "--accept-column-changes", "tags")
    for elements in (["a,b"], ["c"], ["a,b", "c"], ["d,new", "e"]):
        assert predict_row(model, {"tags": "|".join(elements)}) == \
            predict_row(model, {"tags": elements})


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


@pytest.mark.parametrize("has_page_counts", [True, False])
def test_large_pages_stay_within_the_input_memory(server, start_job,  # noqa: F811
                                                  start_spotps, tmp_path, has_page_counts):
    """A row group has one page of 32 MiB."""
    rows = range(16 * 32_768)
    texts = [f"{index:01024}" for index in range(4)]
    write_parquet_files((
        tmp_path / "table",
        {"label": [row % 2 for row in rows], "note": [texts[row % 4] for row in rows]},
        {"row_group_size": 32_768, "max_rows_per_page": 32_768, "data_page_size": 100 * MIB,
         "use_dictionary": False, "compression": "zstd"}))
    contents = (tmp_path / "table").read_bytes()
    server.put_object("/bucket/clicks",
                      contents if has_page_counts else remove_page_counts(contents, chunk_count=32))
    worker = start_spotps("worker", "--coordinators", start_job("--epochs", 2).get_coordinators(),
                          "--threads", 16, "--input-memory-mib", 64,
                          environment=make_environment(server.url))
    assert wait_for_peak_memory(worker) < 200 * MIB


MEASURING_WORKER = """
import os, pathlib, sys, spotps
os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[:3])
def read_size(name):
    return 1024 * int(pathlib.Path("/proc/self/status").read_text().split(name + ":")[1].split()[0])
initial_size = read_size("VmRSS")
with spotps.Worker(input_memory_mib=int(sys.argv[2])) as worker:
    for unit in worker.units():
        unit.update("counts", [0], [len(unit.examples)])
        unit.push()
        pathlib.Path(sys.argv[1]).write_text(str(read_size("VmHWM") - initial_size))
"""


def train_measuring_worker(tmp_path, input_memory_mib, command_prefix=""):
    write_parquet_files((tmp_path / "rows", {"label": [0, 1] * 500_000,
                                             "ids": [list(range(40))] * 1_000_000},
                         {"row_group_size": 20_000}))
    (tmp_path / "worker.py").write_text(MEASURING_WORKER)
    return run_train(
        tmp_path / "out", "--model", "custom", "--table", "counts:int64:1:add",
        "--data", tmp_path / "rows", "--order", "shuffle", "--worker-command",
        f"{command_prefix}{sys.executable} {tmp_path}/worker.py {tmp_path}/growth "
        f"{input_memory_mib}")


def test_custom_worker_on_shuffled_parquet_stays_near_the_input_memory(tmp_path):
    train_measuring_worker(tmp_path, input_memory_mib=150)
    assert int((tmp_path / "growth").read_text()) < 280 * MIB


def test_custom_worker_on_shuffled_parquet_survives_a_data_limit(tmp_path):
    result = train_measuring_worker(
        tmp_path, input_memory_mib=0,
        command_prefix=f"env OPENBLAS_NUM_THREADS=1 prlimit --data={400 * MIB} ")
    assert "killed by signal" not in result.stderr


THREADED_WORKER = """
import pathlib, sys, threading, spotps
def read_size():
    return 1024 * int(pathlib.Path("/proc/self/status").read_text().split("VmSize:")[1].split()[0])
threading.stack_size(1 << 20)
with spotps.Worker() as worker:
    for unit in worker.units():
        unit.push()
initial_size = read_size()
barrier = threading.Barrier(17)
for _ in range(16):
    threading.Thread(target=lambda: (bytearray(4096), barrier.wait())).start()
barrier.wait()
pathlib.Path(sys.argv[1]).write_text(str(read_size() - initial_size))
"""


def test_threads_of_a_custom_worker_reserve_no_arenas_under_an_address_space_limit(tmp_path):
    (tmp_path / "rows.svm").write_text("1 1:1\n0 2:1\n" * 100)
    (tmp_path / "worker.py").write_text(THREADED_WORKER)
    run_train(tmp_path / "out", "--model", "custom", "--table", "counts:int64:1:add",
              "--data", tmp_path / "rows.svm", "--worker-command",
              f"prlimit --as={16_384 * MIB} {sys.executable} {tmp_path}/worker.py "
              f"{tmp_path}/growth")
    assert int((tmp_path / "growth").read_text()) < 64 * MIB


def test_worker_on_shuffled_text_survives_a_data_limit(server, start_job,  # noqa: F811
                                                       start_process):
    features = " ".join(f"{key}:1" for key in range(1, 41))
    server.put_object("/bucket/clicks", f"0 {features}\n1 {features}\n".encode() * 500_000)
    train = start_job("--order", "shuffle")
    command = make_command(["worker", "--coordinators", train.get_coordinators(), "--threads", 8])
    cpus = ",".join(map(str, sorted(os.sched_getaffinity(0))[:3]))
    worker = start_process(["taskset", "-c", cpus, "prlimit", f"--data={300 * MIB}", *command],
                           make_environment(server.url))
    worker.wait_for_success()


def write_burst(path, long_rows):
    """The long rows are at an offset that the planner does not sample."""
    short_rows = "".join(f"{row % 2},{row % 10},{row % 7}\n" for row in range(1000))
    text = "label,a,b\n" + short_rows * 504 + "".join(long_rows) + short_rows * 494
    path.write_bytes(gzip.compress(text.encode(), 1))
    return ["--data", path, "--list-columns", "a,b", "--cross", "a,b", "--order", "time",
            "--epochs", 1, "--learning-rate", 0.001]


def make_list_text(prefix):
    return "|".join(f"{prefix}{index}" for index in range(256))


def test_burst_of_long_rows_in_compressed_text_trains(tmp_path):
    arguments = write_burst(tmp_path / "rows.csv.gz",
                            [f"0,{make_list_text('e')},{make_list_text('e')}\n"] * 2300)
    result = run_train(tmp_path / "out", *arguments, check=False)
    assert result.returncode in (0, 3), result.stderr


COUNTING_WORKER_PROGRAM = """
import spotps
with spotps.Worker() as worker:
    for unit in worker.units():
        unit.update("counts", [1], [len(unit.examples.labels)])
        unit.push()
"""


def test_custom_job_with_a_burst_of_long_rows_reads_every_row(tmp_path):
    long_row = f"0,{make_list_text('e')},{make_list_text('e')}\n"
    arguments = write_burst(tmp_path / "rows.csv.gz", [long_row] * 2100)
    (tmp_path / "worker.py").write_text(COUNTING_WORKER_PROGRAM)
    run_train(tmp_path / "out", *arguments[:arguments.index("--learning-rate")], "--model",
              "custom", "--table", "counts:int64:1:add", "--unit-size", 8000, "--worker-command",
              f"{sys.executable} {tmp_path}/worker.py")
    assert read_key_counts(tmp_path / "out") == {1: 1_000_100}


def test_burst_of_new_keys_trains(tmp_path):
    arguments = write_burst(tmp_path / "rows.csv.gz", [
        f"0,{make_list_text(f'{row}e')},{make_list_text('e')}\n" for row in range(230)])
    result = run_train(tmp_path / "out", *arguments, "--model", "fm",
                       "--factor-learning-rate", 0.01, "--unit-size", 4096, check=False)
    assert result.returncode in (0, 3), result.stderr


def write_parquet_burst(path, short_list_length=1):
    """Returns the arguments of an fm job on 15 million distinct keys in 230 consecutive rows."""
    short_rows = [list(range(row, row + short_list_length)) for row in range(10)] * 50_400
    long_rows = [list(range(256 * row, 256 * row + 256)) for row in range(230)]
    write_parquet_files((path, {"label": [0, 1] * 499_115,
                                "a": short_rows + long_rows + short_rows[:494_000],
                                "b": short_rows + long_rows[:1] * 230 + short_rows[:494_000]},
                         {}))
    return ["--cross", "a,b", "--model", "fm", "--order", "time", "--epochs", 1,
            "--learning-rate", 0.001, "--factor-learning-rate", 0.01, "--unit-size", 4096]


def test_burst_of_new_keys_in_parquet_trains(tmp_path):
    arguments = write_parquet_burst(tmp_path / "rows")
    result = run_train(tmp_path / "out", "--data", tmp_path / "rows", *arguments, check=False)
    assert result.returncode in (0, 3), result.stderr


def test_burst_of_new_keys_in_remote_parquet_trains(server, tmp_path):  # noqa: F811
    arguments = write_parquet_burst(tmp_path / "rows")
    server.put_object("/bucket/clicks", (tmp_path / "rows").read_bytes())
    result = run_spotps("train", "--workers", 1, "--servers", 2, "--coordinator-count", 1,
                        "--output", tmp_path / "out", "--data", "s3://bucket/clicks", *arguments,
                        check=False, env=make_environment(server.url))
    assert result.returncode in (0, 3), result.stderr


@pytest.mark.xfail(strict=True, raises=AssertionError,
                   reason="journal/bugs/burst-pauses-remote-input.md")
def test_burst_of_new_keys_beyond_the_scan_trains(tmp_path):
    """The rows before the burst have over 2^26 features."""
    arguments = write_parquet_burst(tmp_path / "rows", short_list_length=11)
    result = run_train(tmp_path / "out", "--data", tmp_path / "rows", *arguments, check=False)
    assert result.returncode in (0, 3), result.stderr


def test_small_job_with_a_burst_of_new_keys_has_one_partition(tmp_path):
    short_rows = "".join(f"{row % 2} {1 + row % 10}:1 {11 + row % 7}:1\n" for row in range(4096))
    long_rows = "".join(
        f"{row % 2} " + " ".join(f"{100 + 700 * row + index}:1" for index in range(700)) + "\n"
        for row in range(4096))
    path = tmp_path / "rows.svm.gz"
    path.write_bytes(gzip.compress((short_rows * 25 + long_rows + short_rows * 50).encode(), 1))
    result = run_train(tmp_path / "out", "--data", path, "--model", "fm", "--order", "time",
                       "--epochs", 1, "--learning-rate", 0.001, "--factor-learning-rate", 0.01,
                       check=False)
    assert result.returncode in (0, 3) and "consecutive long rows" in result.stderr, result.stderr
    assert json.loads((tmp_path / "out" / "report.json").read_text())["partition_count"] == 1


def train_on_consecutive_keys(tmp_path, long_row_count, short_row_count):
    """Returns the log. Each long row has 65,536 new keys, which compress to almost nothing."""
    short_rows = "".join(f"{row % 2} {1 + row % 10}:1 {11 + row % 7}:1\n" for row in range(4096))
    long_rows = "".join(
        f"{row % 2} " + ":1 ".join(map(str, range(row << 16, row + 1 << 16))) + ":1\n"
        for row in range(1, 1 + long_row_count))
    path = tmp_path / "rows.svm.gz"
    text = short_rows * 59 + long_rows + short_rows * (short_row_count // 4096 - 59)
    path.write_bytes(gzip.compress(text.encode(), 1))
    result = run_train(tmp_path / "out", "--data", path, "--model", "fm", "--order", "time",
                       "--epochs", 1, "--learning-rate", 0.001, "--factor-learning-rate", 0.01,
                       check=False)
    assert result.returncode in (0, 3), result.stderr
    return result.stderr


@pytest.mark.skipif(not os.environ.get("SPOTPS_LONG_TESTS"), reason="trains 13 million keys")
def test_burst_of_consecutive_keys_trains(tmp_path):
    train_on_consecutive_keys(tmp_path, long_row_count=200, short_row_count=1_000_000)


@pytest.mark.parametrize("short_row_count, is_divided", [(300_000, False), (1_000_000, True)])
def test_burst_that_fits_in_a_push_divides_only_units_that_merge(tmp_path, short_row_count,
                                                                 is_divided):
    log = train_on_consecutive_keys(tmp_path, 40, short_row_count)
    assert ("consecutive long rows" in log) == is_divided
