"""Times row lookups in a model of --keys keys, and `predict` on one machine and on a local fleet.

It pads a small model with random keys, and checks that both ways print the same predictions.
Other arguments, such as --model dcn, are passed to the job that trains it.
"""

import contextlib
import os
import re
import subprocess
import sys
import tempfile
import time
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

import numpy as np

import spotps
from benchmarks.common import SPOTPS_BINARY, make_parser, run_command
from benchmarks.model_lifecycle import measure_spotps, pad_model

HOST = "127.0.0.61"
COORDINATORS = f"--coordinators={HOST}:7001"


def read_usage(pid: int) -> tuple[float, float]:
    """Returns the CPU seconds of a running process, and its peak resident memory in GB."""
    fields = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
    kib = re.findall(r"VmHWM:\s+(\d+)", Path(f"/proc/{pid}/status").read_text())[0]
    return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK"), int(kib) * 1024 / 1e9


def measure_lookups(model_directory: Path) -> None:
    model = spotps.load_model(model_directory)
    table = next(iter(model.tables.values()))
    keys = next(spotps.read_examples("synthetic:rows=1000,held_out")).keys
    _, start_memory = read_usage(os.getpid())
    start_time = time.process_time()
    table.lookup(keys[:1])
    print(f"first lookup: {time.process_time() - start_time:.2f} CPU s, "
          f"{read_usage(os.getpid())[1] - start_memory:.2f} GB more than the model")
    for key_count in (39, 3900):
        start_time = time.process_time()
        batches = keys[:len(keys) // key_count * key_count].reshape(-1, key_count)
        for batch in batches:
            table.lookup(batch)
        print(f"lookup of {key_count} keys: "
              f"{1e6 * (time.process_time() - start_time) / len(batches):.0f} CPU us")


def measure_predictions(directory: Path, model: Path, row_count: int, worker_count: int,
                        server_count: int) -> None:
    data = directory / "rows.tsv"
    run_command(SPOTPS_BINARY, "generate", "--rows", row_count, "--held-out", "--output", data,
                is_quiet=True)
    arguments = ["predict", "--model", model, "--data", data]
    print(f"{row_count} rows, one machine: {measure_spotps(*arguments)}")
    with contextlib.ExitStack() as cleanup:
        state = Path(cleanup.enter_context(tempfile.TemporaryDirectory(dir=directory)))

        def start_node(*options: object) -> int:
            process = cleanup.enter_context(subprocess.Popen(
                [SPOTPS_BINARY, *map(str, options), COORDINATORS], stderr=subprocess.DEVNULL))
            cleanup.callback(process.kill)
            return process.pid

        start_node("coordinator", "--listen", f"{HOST}:7001", "--data-directory", state / "log")
        servers = [start_node("server", "--listen", f"{HOST}:0", "--machine", index,
                              "--data-directory", state / f"server-{index}")
                   for index in range(server_count)]
        workers = [start_node("worker", "--stay", "--threads=2", "--input-memory-mib=128")
                   for _ in range(worker_count)]
        run_command(SPOTPS_BINARY, "status", COORDINATORS)
        result = measure_spotps(*arguments, COORDINATORS, "--servers", server_count, "--output",
                                state / "out")
        print(f"{row_count} rows, fleet: {result}")
        for role, pids in [("workers", workers), ("servers", servers)]:
            seconds, memory = zip(*map(read_usage, pids))
            print(f"  {role}: {sum(seconds):.1f} CPU s, largest peak RSS {max(memory):.2f} GB")
        expected = np.array(run_command(SPOTPS_BINARY, *arguments).split(), np.float32)
        difference = np.abs(np.fromfile(state / "out/predictions.tsv", np.float32, sep="\n")
                            - expected).max()
        print(f"  largest difference: {difference}")
        if not difference < 1e-6:
            sys.exit("the predictions differ")


def main() -> None:
    parser = make_parser(__doc__, "for the model, the input and the servers' files",
                         worker_count=4, server_count=3)
    parser.add_argument("--keys", type=int, default=50_000_000)
    parser.add_argument("--rows", type=int, default=4_000_000)
    arguments, train_arguments = parser.parse_known_args()
    arguments.directory.mkdir(parents=True, exist_ok=True)
    with tempfile.TemporaryDirectory(prefix="scoring-", dir=arguments.directory) as name:
        directory = Path(name)
        run_command(SPOTPS_BINARY, "train", "--data", "synthetic:rows=2e5", "--output", directory,
                    *train_arguments, is_quiet=True)
        # Linux would count this process's peak memory towards that of each later command.
        with ProcessPoolExecutor(1) as pool:
            key_count = pool.submit(pad_model, directory / "model", arguments.keys).result()
        byte_count = sum(path.stat().st_size for path in (directory / "model").iterdir())
        print(f"{key_count} keys in {byte_count / 1e9:.2f} GB", flush=True)
        with ProcessPoolExecutor(1) as pool:
            pool.submit(measure_lookups, directory / "model").result()
        for row_count in (1000, arguments.rows):
            measure_predictions(directory, directory / "model", row_count, arguments.workers,
                                arguments.servers)


if __name__ == "__main__":
    main()
