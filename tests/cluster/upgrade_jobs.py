"""The unfinished jobs of earlier releases in upgrade/. make_upgrade_fixtures.py makes them.

An archive has input/, the state of `train` in out/, and in expected/ the model with which the
release itself finished a copy. Commands run in the archive's directory. That of a "long-" job
lacks its input, which write_long_list_input makes, and its file list.
"""

import gzip
import os
import struct
import sys
from pathlib import Path

import xxhash

from harness import FIXTURE_DIRECTORY
from test_resume_faults import LONG_LIST_FILE_COUNT, write_files

RELEASES = ("0.1.0", "0.2.0")  # Their jobs are converted. Those of 0.3.0 open as they are.
# Jobs store absolute paths. These are valid in any working directory.
INPUT_DIRECTORY = "/proc/self/cwd/input"
INITIAL_MODEL_DIRECTORY = "/proc/self/cwd/initial"
VALIDATION_PATH = f"{INPUT_DIRECTORY}/part-1.svm"
REMOTE_INPUT = "s3://bucket/clicks"  # A job named "remote-" has its object in input/clicks.
HELD_OUT_PATH = "/proc/self/cwd/held-out.svm"
HELD_OUT_TABLE_PATH = "/proc/self/cwd/held-out.csv"
IGNORED_USER_SCHEMA = b"\x1a\x04user"  # The InputSchema of --ignore-columns user.
TEXT_ROW_COUNT = 12_000
PARQUET_ROW_COUNT = 100_000
# A key from LOCAL_KEY_OFFSET on occurs only in the LOCAL_KEY_SPAN rows from its offset's index on.
LOCAL_KEY_OFFSET = 1000
LOCAL_KEY_SPAN = 400
SMALL_TABLE_COUNT = 150
INPUT_FILE_TIMES = (1_700_000_000, 1_700_000_000)


def list_text_keys(row_index):
    return [1 + row_index % 10, LOCAL_KEY_OFFSET + row_index // LOCAL_KEY_SPAN * LOCAL_KEY_SPAN,
            LOCAL_KEY_OFFSET + row_index // 4 * 4 + 1]


def encode_gzip_table(line):
    """The cell -0 has had the key of 0 since release 0.4.0."""
    return gzip.compress(b"label,row,zero\n%s,%s,-0\n" % tuple(line.split()), 0, mtime=0)


def write_long_list_input(directory, encode=bytes):
    write_files(directory, LONG_LIST_FILE_COUNT, encode)
    for path in directory.rglob("*"):
        os.utime(path, INPUT_FILE_TIMES)


def get_archive_path(release, job_name):
    return FIXTURE_DIRECTORY / "upgrade" / f"{release}-{job_name}.tar.zst"


def list_table_arguments(tables):
    return ["--model", "custom", *(word for table in tables for word in ("--table", table))]


def describe_jobs(release):
    """Returns {job name: the arguments that `train` and `submit` share}."""
    data = ["--data", INPUT_DIRECTORY]
    one_pass = [*data, "--unit-size", 100, "--epochs", 1]
    tables = ["counts:int64:1:add", "wide:float32:4096:add", "rates:float32:3:adagrad"]
    custom = [*list_table_arguments(tables), "--partitions", 4, "--clocks", 20]
    small_tables = [f"small{index}:int64:1:add" for index in range(SMALL_TABLE_COUNT)]
    if release != "0.1.0":
        one_pass += ["--order", "time"]
        custom = [*list_table_arguments([*tables, "adam:float32:3:adam", "muon:float32:8:muon"]),
                  *one_pass, "--partitions", 4, "--validation", VALIDATION_PATH,
                  "--no-in-flight-limit"]
    jobs = {
        "text": ["--model", "integer", *data, "--epochs", 2],
        "lr": ["--model", "lr", *one_pass, "--optimizer", "ftrl", "--l1", 0.01,
               "--admission-count", 3, "--init-model", INITIAL_MODEL_DIRECTORY],
        "fm": ["--model", "fm", *one_pass, "--factors", 2],
        "custom": [*custom, "--staleness", 0],
        "warm-start": [*list_table_arguments([*tables[:2], *small_tables]), "--partitions", 1,
                       "--clocks", 1, "--init-model", INITIAL_MODEL_DIRECTORY],
    }
    jobs["gzip"] = jobs["text"]
    if release == "0.4.0":
        jobs = {"text": jobs["text"], "spark-quotes": jobs["text"],
                "small-values": ["--model", "fm", *one_pass, "--factors", 2],
                "label-weights": ["--model", "lr", *one_pass],
                "validation": ["--model", "lr", *one_pass, "--validation", HELD_OUT_PATH],
                "dropped-column": ["--model", "lr", *one_pass, "--max-bad-rows", 1, "--validation",
                                   HELD_OUT_TABLE_PATH, "--init-model", INITIAL_MODEL_DIRECTORY,
                                   "--ignore-columns", "user"]}
    elif release == "0.3.0":
        ftrl_tables = [tables[0], "sparse:float32:8:ftrl:l1=1:initial_stddev=0.1"]
        jobs = {"text": jobs["text"], "converted": jobs["text"],
                "further-column": jobs["text"],
                "long-gzip-list": ["--model", "integer", *data, "--unit-size", 2],
                "ftrl": [*list_table_arguments(ftrl_tables), *one_pass, "--partitions", 1,
                         "--staleness", 0]}
    elif release == "0.1.0":
        jobs["sealed"] = ["--model", "lr", *one_pass]
        jobs["columns"] = [*jobs["text"], "--label-column", "converted", "--ignore-columns", "user",
                           "--real-columns", "price"]
        jobs["explicit-rate"] = ["--model", "lr", *one_pass, "--learning-rate", 2]
        jobs["admission"] = ["--model", "lr", *data, "--unit-size", 100, "--epochs", 2,
                             "--admission-count", 3]
    else:
        jobs["long-list"] = ["--model", "integer", *data, "--unit-size", 2]
        jobs["long-gzip-list"] = jobs["long-list"]
        for order in ("time", "shuffle"):
            jobs[f"parquet-{order}"] = [*jobs["text"], "--order", order, "--unit-size", 2000]
    if release in ("0.3.0", "0.4.0"):
        for order in ("time", "shuffle"):
            jobs[f"remote-{order}"] = ["--model", "integer", "--data", REMOTE_INPUT,
                                       "--order", order]
    return {name: [*arguments, "--servers", 2, "--shards", 2, "--compute-time-ms", 30]
            for name, arguments in jobs.items()}


def get_worker_command():
    return [sys.executable, Path(__file__).with_name("upgrade_worker.py")]


def make_train_arguments(job_arguments, worker_count=2):
    arguments = [*job_arguments, "--coordinator-count", 1, "--workers", worker_count]
    if "custom" in job_arguments:
        arguments += ["--worker-command", " ".join(map(str, get_worker_command()))]
    return arguments


def encode_command_fingerprint(job_arguments, output_directory):
    """Returns JobSpec.command_fingerprint with its tag, as release 0.2.0 computes it."""
    texts = ["", f"{INPUT_DIRECTORY}/"] if "--data" in job_arguments else [""]
    if REMOTE_INPUT in job_arguments:
        texts[1] = REMOTE_INPUT
    if "--ignore-columns" in job_arguments:
        texts[0] = IGNORED_USER_SCHEMA
    texts += [f"{output_directory.resolve()}/",
              f"{INITIAL_MODEL_DIRECTORY}/" if "--init-model" in job_arguments else ""]
    if "--validation" in job_arguments and "custom" in job_arguments:
        texts.append(f"{VALIDATION_PATH}/")
    fingerprint = 0
    for text in texts:
        fingerprint = xxhash.xxh3_64_intdigest(text, seed=fingerprint)
    return b"\xc1\x02" + struct.pack("<Q", fingerprint)
