"""One job whose file list the workers cannot read ends every worker --stay."""

import sys
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))

import random  # noqa: E402
import time  # noqa: E402

from harness import IS_CONTROL, Cluster, make_libsvm_rows, require, run_scenario  # noqa: E402
from store import Store  # noqa: E402

FILE_COUNT = 12000  # With long names, their compressed list exceeds 512 KiB.


def check_scenario(scenario):
    store = Store()
    scenario.environment.update(store.make_environment())
    data_directory = scenario.directory / "input"
    data_directory.mkdir()
    for index in range(FILE_COUNT):
        name = f"part-{index:05}-{random.getrandbits(384):096x}.libsvm"
        (data_directory / name).write_bytes(make_libsvm_rows(1, 2))
    # The workers' role may not read this job's --output. The control's job pauses for its input.
    store.inject_fault = lambda handler: (
        not IS_CONTROL
        and handler.access_key == "worker"
        and handler.send_s3_error(403, "AccessDenied")
    )

    cluster = Cluster(scenario)
    submitter = cluster.start_command(
        "submit",
        "--model",
        "integer",
        "--data",
        data_directory,
        "--output",
        "s3://other-team/night",
    )
    cluster.wait_for_phase("running")
    require(any(".workload-" in key for key in list(store.objects)), "the file list is inline")
    if IS_CONTROL:
        data_directory.rename(scenario.directory / "moved")
    workers = [
        cluster.start_worker("--stay", environment=store.make_environment("worker"))
        for _ in range(2)
    ]
    time.sleep(10)
    require(cluster.run_command("cancel").returncode == 0, "cancel has failed")
    submitter.wait(30)
    exited_workers = [
        worker.print_result("worker --stay") for worker in workers if worker.poll() is not None
    ]
    if exited_workers:
        return f"{len(exited_workers)} of {len(workers)} workers with --stay have exited"
    submitter = cluster.run_command(
        "submit", "--model", "integer", "--clocks", 5, "--output", scenario.directory / "next"
    )
    require(submitter.returncode == 0, "the next job has failed")


run_scenario(check_scenario)
