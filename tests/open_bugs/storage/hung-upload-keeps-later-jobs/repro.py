"""After one upload to a hung mount, a server keeps that job's rows and the files of all later
jobs."""
import glob
import os
import sys
import time

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "lib"))
import ledger_job  # noqa: E402
from disk_cluster import require, run_scenario, wait_until  # noqa: E402

# A FUSE mount without a daemon never answers, like an NFS mount whose server is unreachable.
HUNG_MOUNT = (
    'exec 9<>/dev/fuse; mount -i -t fuse -o fd=9,rootmode=40000,user_id=0,group_id=0 hung "$0"'
)
EMPTY_MOUNT = 'mount -t tmpfs tmpfs "$0"'


def measure_resident_mib(process):
    with open(f"/proc/{process.pid}/status") as file:
        return int(file.read().split("VmRSS:")[1].split()[0]) >> 10


def test_jobs_after_hung_upload(cluster, is_control):
    workload = ledger_job.make_workload(key_range=2_000_000, key_count=500, clocks=20)
    shared_directory = cluster.get_path("shared")
    os.mkdir(shared_directory)
    cluster.start_coordinators()
    mount_command = EMPTY_MOUNT if is_control else HUNG_MOUNT
    cluster.start_server(
        "a",
        prefix=[
            "unshare",
            "--mount",
            "sh",
            "-c",
            mount_command + ' && exec "$@"',
            shared_directory,
        ],
    )
    for label in "bc":
        cluster.start_server(label)
    for index in range(3):  # Only the first job's --output is on that mount.
        parent_directory = shared_directory if index == 0 else cluster.directory
        cluster.output_directory = os.path.join(parent_directory, f"output{index}")
        submitter = cluster.start_submitter(ledger_job.make_submit_options(workload, 3))
        time.sleep(1)
        ledger_job.start_workers(cluster, workload, 2)
        wait_until(lambda: submitter.poll() is not None, 100)
        require(submitter.returncode == 0, cluster.read_log("submitter")[-500:])
        for worker_index in range(2):
            cluster.kill_process(f"worker{worker_index}")
    require(cluster.is_running("a"), "server a has exited")

    def list_job_directories(label):
        return glob.glob(cluster.get_data_directory(label) + "/job-*")

    wait_until(lambda: not list_job_directories("a"), 30)
    file_mib = (
        sum(
            os.path.getsize(path)
            for directory in list_job_directories("a")
            for path in glob.glob(directory + "/*")
        )
        >> 20
    )
    return (
        bool(list_job_directories("a")),
        (
            f"30 s after three published jobs, a has {len(list_job_directories('a'))} job"
            f" directories with {file_mib} MiB and b {len(list_job_directories('b'))}; a uses"
            f" {measure_resident_mib(cluster.processes['a'])} MiB of memory and b"
            f" {measure_resident_mib(cluster.processes['b'])}"
        ),
    )


run_scenario(test_jobs_after_hung_upload)
