"""Makes the archives of upgrade_jobs.py with BUILD, an earlier release. After `make build`:

    SPOTPS_BINARY=BUILD/spotps PYTHONPATH=BUILD/python:$PWD/tools:$PWD/tests/cluster/jobs \\
        /usr/bin/python3 tests/cluster/make_upgrade_fixtures.py RELEASE [JOB_NAME...]
"""

import gzip
import os
import random
import shutil
import signal
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import upgrade_jobs
from harness import REPOSITORY_DIRECTORY, TrainProcess, is_running, pause_processes, run_spotps, \
    wait_until
from parquet_files import write_parquet_files
from storage_server import StorageServer, make_environment

FILE_COUNT = 12  # part-10 preceded part-2 in both releases.


def write_text(directory, has_values, row_count=upgrade_jobs.TEXT_ROW_COUNT, has_weights=False):
    generator = random.Random(1)
    lines = []
    for index in range(row_count):
        label = int(generator.random() < 0.1 + 0.08 * (index % 10))
        features = [f"{key}:{generator.choice([2, 4, 8]) if has_values else 1}"
                    for key in upgrade_jobs.list_text_keys(index)]
        weight = f":{1 + index % 3}" * has_weights
        lines.append(f"{label}{weight} {' '.join(features)}\n")
    length = row_count // FILE_COUNT
    for index, name in enumerate(sorted(f"part-{number}.svm" for number in range(FILE_COUNT))):
        (directory / name).write_text("".join(lines[index * length:(index + 1) * length]))


def write_small_values(directory):
    """Gives a job of release 0.4.0 small_value_keys and a weight_scale. Later releases would limit
    the weight and the price of one late row."""
    generator = random.Random(1)
    lines = []
    for index in range(upgrade_jobs.TEXT_ROW_COUNT):
        rate = generator.randint(1, 99)
        price, weight = (900, 5000) if index == 11_000 else (1 + index % 3, 2 + index % 4)
        label = int(generator.random() < rate / 100)
        lines.append(f"{label}:{weight} 1:{rate}e-9 2:{price} {3 + index % 50}:1\n")
    (directory / "rows.svm").write_text("".join(lines))


def write_parquet(directory):
    """Release 0.2.0 shuffles by strata from 64 MiB of decoded features on."""
    files = []
    length = upgrade_jobs.PARQUET_ROW_COUNT // 2
    for index in range(2):
        rows = range(index * length, (index + 1) * length)
        columns = {"label": [row % 2 for row in rows], "low": [row % 400 for row in rows],
                   "high": [row // 400 for row in rows],
                   **{f"constant{number}": ["a"] * length for number in range(90)}}
        files.append((directory / f"part-{9 + index}.parquet", columns, {"row_group_size": 20_000}))
    write_parquet_files(*files)


def write_long_gzip_file(path):
    """Has over 4 MiB, so its rows are estimated from its start, where they are longer."""
    path.write_bytes(gzip.compress("".join(
        f"{index % 2} {index // 25}:1 # {'x' * (100 if index < 40_000 else 80)}\n"
        for index in range(60_000)).encode(), 0))


def train_model(arguments, model_directory):
    run_spotps("train", *upgrade_jobs.make_train_arguments(arguments), "--output", "out")
    Path("out/model").rename(model_directory)
    shutil.rmtree("out")


def write_input(job_name, arguments):
    directory = Path("input")
    directory.mkdir()
    if job_name.startswith("parquet"):
        write_parquet(directory)
    elif job_name.startswith("remote"):
        write_long_gzip_file(directory / "clicks")
    elif job_name == "long-list":
        upgrade_jobs.write_long_list_input(directory)
    elif job_name == "long-gzip-list":
        upgrade_jobs.write_long_list_input(directory, upgrade_jobs.encode_gzip_table)
    elif job_name == "columns":
        (directory / "rows.csv").write_text("label,converted,user,price\n" + "".join(
            f"{index % 2},{index // 2 % 2},{index % 5},{1 + index % 3}\n"
            for index in range(upgrade_jobs.TEXT_ROW_COUNT)))
    elif job_name == "converted":  # The column has another type in each file.
        for index, cell in enumerate(["2024-01-01T10:00:00Z", "unknown"]):
            Path("rows.csv").write_text(
                "label,time\n" + f"0,{cell}\n1,{cell}\n" * (upgrade_jobs.TEXT_ROW_COUNT // 4))
            run_spotps("convert", "--data", "rows.csv", "--output", directory / f"{index}.spotps")
        Path("rows.csv").unlink()
    elif job_name == "further-column":
        for index, names in enumerate(["site", "site,user"]):
            Path("rows.csv").write_text(f"label,{names}\n" + f"0,{names}\n1,{names}\n" * (
                upgrade_jobs.TEXT_ROW_COUNT // 4))
            run_spotps("convert", "--data", "rows.csv", "--output", directory / f"{index}.spotps")
        Path("rows.csv").unlink()
    elif job_name == "spark-quotes":  # Release 0.4.0 gives the path a key for each kind of row.
        (directory / "rows.csv").write_text("label,path,size\n" + (
            '0,"a\\\\b,c",x\n1,"a\\\\b,c","55\\" tv"\n' * (upgrade_jobs.TEXT_ROW_COUNT // 2)))
    elif job_name == "small-values":
        write_small_values(directory)
    elif job_name == "label-weights":
        write_text(directory, has_values=False, has_weights=True)
    elif job_name == "dropped-column":  # Only the column user predicts the label.
        header, rows = "label,site,user\n", "1,a,x\n0,a,y\n1,b,x\n0,b,y\n"
        (directory / "rows.csv").write_text(header + rows * (upgrade_jobs.TEXT_ROW_COUNT // 4))
        Path("held-out.csv").write_text(header + rows + "bad\n" + rows * 349)
        os.utime("held-out.csv", upgrade_jobs.INPUT_FILE_TIMES)
    elif job_name == "lr":
        write_text(directory, has_values=True, row_count=2400)
    if "--init-model" in arguments:
        index = arguments.index("--init-model")
        initial_arguments = arguments[:index] + arguments[index + 2:]
        if job_name == "warm-start":  # Its wide table then has three load units.
            initial_arguments[initial_arguments.index("--clocks") + 1] = 20
        if job_name == "dropped-column":
            index = initial_arguments.index("--ignore-columns")
            del initial_arguments[index:index + 2]
        train_model(initial_arguments, "initial")
    if job_name in ("text", "lr", "fm", "custom", "ftrl", "gzip", "sealed", "explicit-rate",
                    "admission", "validation"):
        write_text(directory, has_values=job_name == "lr")
    if job_name == "validation":
        shutil.copy(directory / "part-1.svm", upgrade_jobs.HELD_OUT_PATH)
    for path in directory.iterdir():
        if job_name == "gzip":
            path.write_bytes(gzip.compress(path.read_bytes()))
        os.utime(path, upgrade_jobs.INPUT_FILE_TIMES)


def train_half(train):
    """A server writes checkpoints after its start, so the replicas' are at different indexes."""
    def wait_for_fraction(fraction):
        train.wait_for_status(lambda status: status["under_replicated_shard_count"] == 0
                              and status["min_clock"] > fraction * status["clock_count"])

    for index, fraction in enumerate([0.05, 0.25]):
        wait_for_fraction(fraction)
        train.signal_process("server", index, signal.SIGKILL)
    wait_for_fraction(0.55)


def wait_for_partial_load(train):
    for index in range(2):
        Path(f"out/cluster/server-{index}.speed").write_text("2")
    status = train.wait_for_status(
        lambda status: any(server["row_count"] > 0 for server in status["servers"]))
    assert status["min_clock"] < 0, "the load has ended; run this script again"


def wait_for_seal(train):
    train.wait_for_commits()
    train.send_signal(signal.SIGSTOP)
    train.wait_for_status(lambda status: status["phase"] == "sealed")


def interrupt_job(arguments, wait_for_progress):
    train = TrainProcess([*upgrade_jobs.make_train_arguments(arguments), "--restart-delay-ms", 0],
                         Path("out").resolve(), "train.log",
                         {"LD_PRELOAD": str(REPOSITORY_DIRECTORY / "build/libdisk_faults.so")})
    coordinator_pid = train.get_process("coordinator", 0)["pid"]
    wait_for_progress(train)
    # The workers go on to stage their attempts, which stay undecided.
    pause_processes([coordinator_pid])
    time.sleep(0.3)
    pids = [entry["pid"] for entry in train.read_cluster()["processes"]]
    train.kill()
    wait_until(lambda: not any(map(is_running, pids)), "the cluster has ended")


def make_archive(release, job_name, storage):
    arguments = upgrade_jobs.describe_jobs(release)[job_name]
    write_input(job_name, arguments)
    if job_name.startswith("remote"):
        storage.put_object("/bucket/clicks", Path("input/clicks").read_bytes())
    interrupt_job(arguments, {"warm-start": wait_for_partial_load,
                              "long-list": TrainProcess.wait_for_commits,
                              "long-gzip-list": TrainProcess.wait_for_commits,
                              "admission": TrainProcess.wait_for_commits,
                              "sealed": wait_for_seal}.get(job_name, train_half))
    fingerprint = upgrade_jobs.encode_command_fingerprint(arguments, Path("out"))
    assert release == "0.1.0" or fingerprint in Path("out/cluster/job.pb").read_bytes()
    shutil.copytree("out/cluster", "unfinished/cluster")
    # The gate would reject that job's model.
    options = ["--max-regression", "inf"] if job_name == "dropped-column" else []
    train_model([*arguments, *options], "expected")
    Path("unfinished").rename("out")
    Path("train.log").unlink()
    if job_name.startswith("long-"):
        shutil.rmtree("input")
        Path("out/cluster/job.pb").unlink()  # The copy of the list that only `train` reads.
        shutil.rmtree("out/cluster/input", ignore_errors=True)  # The converted files.
    subprocess.run(["tar", "--sparse", "--owner=0", "--group=0", "--numeric-owner",
                    "--use-compress-program=zstd -19 --long", "-cf",
                    upgrade_jobs.get_archive_path(release, job_name), "."], check=True)


def main():
    release, *job_names = sys.argv[1:]
    assert release in run_spotps("--version").stdout
    for job_name in job_names or upgrade_jobs.describe_jobs(release):
        with tempfile.TemporaryDirectory() as directory, StorageServer() as storage:
            os.chdir(directory)
            os.environ.update(make_environment(storage.url))
            make_archive(release, job_name, storage)


if __name__ == "__main__":
    main()
