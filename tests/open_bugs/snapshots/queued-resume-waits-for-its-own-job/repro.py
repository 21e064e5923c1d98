"""A command with --queue waits for its own sealed job for ever if one check of the input failed."""

import sys
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))

import subprocess  # noqa: E402

from harness import (IS_CONTROL, Cluster, make_libsvm_rows, require, run_scenario,  # noqa: E402
                     wait_until)

RESUME_TIMEOUT_SECONDS = 30


def check_scenario(scenario):
    data_path = scenario.directory / "rows.libsvm"
    rows = make_libsvm_rows(1, 2000)
    data_path.write_bytes(rows)
    arguments = [
        "submit",
        "--queue",
        "--model",
        "integer",
        "--data",
        data_path,
        "--output",
        scenario.directory / "output",
    ]
    cluster = Cluster(scenario)
    submitter = cluster.start_command(*arguments)
    cluster.wait_for_phase("running")
    submitter.kill_and_wait()
    cluster.start_worker("--stay")
    cluster.wait_for_phase("sealed")

    # The command is repeated while the same bytes are being copied over the file.
    if not IS_CONTROL:
        data_path.write_bytes(rows[: len(rows) // 2])
    submitter = cluster.start_command(*arguments)
    wait_until(
        lambda: submitter.poll() is not None or "position" in submitter.read_log(),
        "the command's check of the job",
    )
    if not IS_CONTROL:
        data_path.write_bytes(rows)
    try:
        submitter.wait(RESUME_TIMEOUT_SECONDS)
    except subprocess.TimeoutExpired:
        print(submitter.read_log().strip())
        return (
            f"{RESUME_TIMEOUT_SECONDS} s after the file was restored, the job is "
            f"{cluster.read_status()['phase']} and its own command still waits in the queue"
        )
    submitter.print_result("submit --queue")
    require(submitter.returncode in ((0,) if IS_CONTROL else (0, 1, 6)), "unexpected exit status")


run_scenario(check_scenario)
