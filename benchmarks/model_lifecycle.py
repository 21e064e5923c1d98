"""Times the warm start, export, `predict` and `export --format tsv` of a model of --rows keys,
and also `convert` and a tiny job.

It pads a small logistic regression model with random keys, warm-starts a short job from it with
default durability, and checks that every row comes back. 400M rows need about 30 GB of memory and
45 GB in --directory. Other arguments, such as --tls, are passed to the warm-started job.
"""

import argparse
import ctypes
import json
import os
import subprocess
import sys
import tempfile
import time
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from pathlib import Path
from typing import Any

import numpy as np
from numpy.typing import NDArray

from benchmarks.common import BUILD_DIRECTORY, SPOTPS_BINARY
from spotps import _native

PART_HEADER_BYTES = 256
PART_BLOCK_BYTES = 4 << 20
TRAINING_ROW_COUNT = 200_000
PREDICTION_ROW_COUNT = 4_000_000
THREAD_COUNT = 8


def measure_spotps(*arguments: object) -> str:
    """Discards the output, and returns the wall time and the peak resident memory as text."""
    start_time = time.monotonic()
    command = [str(part) for part in (SPOTPS_BINARY, *arguments)]
    process = subprocess.Popen(command, stdout=subprocess.DEVNULL)
    _, wait_status, usage = os.wait4(process.pid, 0)
    if wait_status != 0:
        sys.exit(f"{' '.join(command)} failed")
    return f"{time.monotonic() - start_time:.2f} s, peak RSS {usage.ru_maxrss / 1e6:.2f} GB"


def invert_mix64(values: NDArray[np.uint64]) -> NDArray[np.uint64]:
    for shift, multiplier in ((31, 0x94d049bb133111eb), (27, 0xbf58476d1ce4e5b9), (30, 1)):
        values ^= (values >> np.uint64(shift)) ^ (values >> np.uint64(2 * shift))
        values *= np.uint64(pow(multiplier, -1, 2**64))
    values -= np.uint64(0x9e3779b97f4a7c15)
    return values


def make_shard_keys(shard: int, shard_count: int, key_count: int) -> NDArray[np.uint64]:
    """Returns distinct keys whose hashes are random in the shard's interval."""
    generator = np.random.default_rng(shard)
    hashes = generator.integers((shard * 2**32 // shard_count + 1) << 32,
                                ((shard + 1) * 2**32 // shard_count) << 32, key_count, np.uint64)
    # Multiplying by an odd number is a bijection, so the low halves differ.
    low_halves = np.arange(key_count, dtype=np.uint32) * np.uint32(0x9e3779b1)
    return invert_mix64(hashes >> np.uint64(32) << np.uint64(32) | low_halves)


def hash_keys(keys: NDArray[np.uint64]) -> NDArray[np.uint64]:
    """Returns protocol::hash_key of each key. Servers export rows in its order."""
    upper_halves = (keys >> np.uint64(32)).astype(np.uint32)
    mixed = keys.astype(np.uint32) + upper_halves * np.uint32(0x9e3779b1)
    for multiplier in (0x85ebca6b, 0xc2b2ae35):
        mixed = (mixed ^ mixed >> np.uint32(16)) * np.uint32(multiplier)
    hashes: NDArray[np.uint64] = mixed.astype(np.uint64) << np.uint64(32) | upper_halves
    return hashes


def compute_checksum(records: NDArray[Any]) -> int:
    hash_function = ctypes.CDLL("libxxhash.so.0").XXH3_64bits
    hash_function.restype = ctypes.c_uint64
    return int(hash_function(ctypes.c_void_p(records.ctypes.data), ctypes.c_size_t(records.nbytes)))


def pad_part(directory: Path, part: dict[str, Any], shard_count: int, row_count: int) -> None:
    path = directory / part["file"]
    trained_records = np.load(path)
    padding = np.resize(trained_records, max(row_count - len(trained_records), 0))
    padding["key"] = make_shard_keys(part["shard"], shard_count, len(padding))
    records = np.concatenate([trained_records, padding])
    records = records[np.argsort(hash_keys(records["key"]))]
    header = path.read_bytes()[:PART_HEADER_BYTES].replace(
        b"'shape':(%d,)" % len(trained_records), b"'shape':(%d,)" % len(records))
    with path.open("wb") as part_file:
        part_file.write(header[:PART_HEADER_BYTES - 1] + b"\n")
        records.tofile(part_file)
        part_file.flush()
        os.fsync(part_file.fileno())
    block_row_count = PART_BLOCK_BYTES // records.itemsize
    part.update(row_count=len(records), checksum=str(compute_checksum(records)),
                block_checksums=[str(compute_checksum(records[index:index + block_row_count]))
                                 for index in range(0, len(records), block_row_count)])


def pad_model(directory: Path, row_count: int) -> int:
    """Returns the model's new number of rows."""
    metadata = json.loads((directory / "model.json").read_text())
    table = metadata["tables"][0]
    part_row_count = -(-row_count // len(table["parts"]))
    with ThreadPoolExecutor(THREAD_COUNT) as pool:
        list(pool.map(lambda part: pad_part(directory, part, metadata["shard_count"],
                                            part_row_count), table["parts"]))
    table["row_count"] = sum(part["row_count"] for part in table["parts"])
    del metadata["checksum"]
    (directory / "model.json").write_text(json.dumps(metadata))
    return int(table["row_count"])


def measure_text_commands(directory: Path, model: Path, row_count: int) -> list[str]:
    data_path = directory / f"{row_count}.tsv"
    measure_spotps("generate", "--rows", row_count, "--held-out", "--output", data_path)
    predict = measure_spotps("predict", "--model", model, "--data", data_path)
    convert = measure_spotps("convert", "--data", data_path,
                             "--output", data_path.with_suffix(".spotps"))
    return [f"predict {row_count} rows: {predict}", f"convert {row_count} rows: {convert}"]


def measure_lifecycle(directory: Path, row_count: int, server_count: int,
                      train_arguments: list[str]) -> None:
    tiny_job = measure_spotps("train", "--data", "synthetic:rows=1000",
                              "--output", directory / "tiny")
    job_arguments = ["train", "--data", f"synthetic:rows={TRAINING_ROW_COUNT}"]
    measure_spotps(*job_arguments, "--output", directory / "first")
    # Linux would count this process's peak memory towards that of each later command.
    with ProcessPoolExecutor(1) as pool:
        row_count = pool.submit(pad_model, directory / "first" / "model", row_count).result()
    train = measure_spotps(*job_arguments, "--servers", server_count,
                           "--output", directory / "second",
                           "--init-model", directory / "first" / "model", *train_arguments)
    report = json.loads((directory / "second" / "report.json").read_text())
    if report["row_count"] != row_count:
        sys.exit(f"the model has {report['row_count']} rows; expected {row_count}")
    model = directory / "second" / "model"
    text_results = [line for count in (1000, PREDICTION_ROW_COUNT)
                    for line in measure_text_commands(directory, model, count)]
    export = measure_spotps("export", "--model", model, "--format", "tsv")
    print(f"{row_count} rows on {server_count} servers")
    for name in ("warm_start_seconds", "export_seconds", "evaluation_seconds"):
        print(f"{name}: {report[name]:.2f}")
    print(*text_results, sep="\n")
    print(f"export --format tsv: {export}")
    print(f"tiny job: {tiny_job.split(',')[0]}")
    print(f"train: {train.split(',')[0]}")


def measure_bucket(directory: Path, url: str, server_count: int,
                   train_arguments: list[str]) -> None:
    """Requires measure_lifecycle. Leaves two models under url."""
    for name, initial_model in [("first", directory / "second" / "model"),
                                ("second", f"{url}/first/model")]:
        train = measure_spotps("train", "--data", f"synthetic:rows={TRAINING_ROW_COUNT}",
                               "--servers", server_count, "--output", f"{url}/{name}",
                               "--work-directory", directory / "work",
                               "--init-model", initial_model, *train_arguments)
    report = json.loads(_native.read_file(f"{url}/second", "report.json"))
    for name in ("warm_start_seconds", "export_seconds", "evaluation_seconds"):
        print(f"bucket {name}: {report[name]:.2f}")
    print(f"bucket train: {train}")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, allow_abbrev=False)
    parser.add_argument("--rows", type=int, default=400_000_000)
    parser.add_argument("--servers", type=int, default=8)
    parser.add_argument("--directory", type=Path, default=BUILD_DIRECTORY)
    parser.add_argument("--bucket-url", help="also measure with this unused s3:// prefix")
    arguments, train_arguments = parser.parse_known_args()
    with tempfile.TemporaryDirectory(prefix="lifecycle-", dir=arguments.directory) as directory:
        measure_lifecycle(Path(directory), arguments.rows, arguments.servers, train_arguments)
        if arguments.bucket_url:
            measure_bucket(Path(directory), arguments.bucket_url, arguments.servers,
                           train_arguments)


if __name__ == "__main__":
    main()
