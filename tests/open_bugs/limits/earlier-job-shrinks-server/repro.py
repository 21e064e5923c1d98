"""Under `ulimit -d`, a job that fits fresh servers pauses on servers that have finished another
job."""
import os
import sys

sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "lib"))
import fingerprint  # noqa: E402
from cluster import require, run_scenario  # noqa: E402

SERVER_MEMORY_BYTES = 480 << 20


def read_data_mebibytes(cluster):
    with open(f"/proc/{cluster.processes['server0'].pid}/status") as file:
        return int(file.read().split("VmData:")[1].split()[0]) >> 10


def scenario(cluster, is_control):
    cluster.start_coordinators()
    for index in range(3):
        cluster.start_server(
            index, prefix=["prlimit", f"--data={SERVER_MEMORY_BYTES}"], thread_count=2
        )
    for index in range(2):
        cluster.start_worker(index, ["--stay"])
    first_submitter = cluster.start_integer_job(
        servers=3,
        partitions=4,
        clocks=8,
        keys=1000,
        keys_per_unit=1000,
        output_name="first",
        options=["--dense-rows", 1 if is_control else 2500],
    )
    require(first_submitter.wait() == 0, cluster.read_log("submitter")[-1000:])
    idle_mebibytes = read_data_mebibytes(cluster)
    submitter = cluster.start_integer_job(
        servers=3, partitions=4, clocks=60, keys=2**64 - 1, keys_per_unit=40_000
    )
    if submitter.wait() == 0:
        require(
            fingerprint.is_model_exact(cluster.get_path("output"), **cluster.job),
            "the model is wrong",
        )
        return (
            False,
            f"the second job has finished; VmData was {idle_mebibytes} MiB after the first",
        )
    require(submitter.returncode == 4, cluster.read_log("submitter")[-1000:])
    return (
        True,
        (
            f"VmData was {idle_mebibytes} MiB after the first job, and the second is paused: "
            f"{cluster.get_status()['failure_reason']}"
        ),
    )


run_scenario(scenario, tmpfs_size="3g", timeout_seconds=170)
