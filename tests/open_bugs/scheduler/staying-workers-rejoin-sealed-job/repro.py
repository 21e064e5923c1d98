"""Counts the connections of `worker --stay` while a job is sealed. With --control the job has been
exported."""
import pathlib
import signal
import sys
import time

sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1] / "lib"))
import worker_fleet  # noqa: E402

WORKER_COUNT, SERVER_COUNT, MEASURED_SECONDS = 30, 12, 15
MAX_CONNECTION_RATE = 2  # For each worker and second. A waiting worker opens about 0.05.


def main(directory):
    is_control = "--control" in sys.argv
    worker_fleet.run_command(
        worker_fleet.SPOTPS,
        "generate",
        "--rows",
        200_000,
        "--max-cardinality",
        1000,
        "--output",
        directory / "clicks.tsv",
    )
    cluster = worker_fleet.Cluster(directory, server_count=SERVER_COUNT, has_tls=True)
    workers = [cluster.start_worker("--threads", 1, "--stay") for _ in range(WORKER_COUNT)]
    submitter = cluster.start_submitter(
        "output", "--model=integer", "--compute-time-ms=200", "--data", directory / "clicks.tsv"
    )
    cluster.wait_for_status(lambda status: status.get("committed_unit_count"))
    if not is_control:  # The job then stays sealed, as it does during a long export.
        worker_fleet.send_signal(submitter, signal.SIGKILL)
    cluster.wait_for_status(
        lambda status: status.get("phase") == ("exported" if is_control else "sealed")
    )
    time.sleep(3)

    def read_counters():
        return (
            worker_fleet.count_accepted_connections(),
            sum(map(worker_fleet.read_cpu_seconds, cluster.coordinators)),
            sum(event[2] == "joined" for event in cluster.read_traces()),
        )

    start_counters = read_counters()
    time.sleep(MEASURED_SECONDS)
    connection_rate, core_count, join_rate = (
        (end - start) / MEASURED_SECONDS for start, end in zip(start_counters, read_counters())
    )
    if any(worker.process.poll() is not None for worker in workers):
        raise RuntimeError("a staying worker has exited")
    summary = (
        f"{WORKER_COUNT} idle workers join {join_rate:.0f} times and open {connection_rate:.0f} TLS"
        f" connections per second; the coordinators use {core_count:.2f} cores"
    )
    has_bug = connection_rate > MAX_CONNECTION_RATE * WORKER_COUNT
    print(f"BUG: while the job is sealed, {summary}" if has_bug else summary)
    return int(has_bug)


worker_fleet.run_in_namespaces(main)
