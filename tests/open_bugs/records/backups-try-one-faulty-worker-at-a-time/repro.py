#!/usr/bin/python3
"""Drops the packets of over 1,500 bytes from one subnet of workers. --control drops all their
packets to the servers instead."""
import pathlib
import sys
import time

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1] / "lib"))
import fault_cluster  # noqa: E402
import timed_job  # noqa: E402

FAULTY_COUNT, HEALTHY_COUNT, FAULT_SECONDS = 40, 5, 40


def main(directory):
    cluster = fault_cluster.Cluster(directory)
    # The window has room for 4 units, so most workers are idle.
    timed_job.start_job(
        cluster,
        FAULTY_COUNT,
        {"--partitions": 4, "--staleness": 0},
        warm_up_seconds=3,
        choose_zones=lambda: [0],
    )
    for index in range(HEALTHY_COUNT):
        timed_job.start_worker(cluster, index, zone=1)
    cluster.wait_for_status(
        lambda status: int(status["worker_count"]) == FAULTY_COUNT + HEALTHY_COUNT
    )
    time.sleep(5)
    start_time = time.monotonic()
    selection = (
        {"peer_port": 7401} if "--control" in sys.argv else {"condition": "meta length > 1500"}
    )
    cluster.cut_network(["10.77.128.0/24"], direction="outbound", **selection)
    time.sleep(FAULT_SECONDS)
    gap_seconds, gap_start = timed_job.measure_longest_gap(
        cluster, start_time, time.monotonic() - 0.5
    )
    healthy_names = {worker.name for worker in cluster.workers[FAULTY_COUNT:]}
    print(
        "grants in the gap:",
        *(
            f"{event[0] - start_time:.1f}s:{'healthy' if event[1] in healthy_names else 'faulty'}"
            for event in cluster.read_traces()
            if event[2] == "granted" and 0 <= event[0] - start_time - gap_start <= gap_seconds
        ),
    )
    print(
        "BUG:" if gap_seconds > 12 else "ok:",
        (
            f"the longest time without a commit was {gap_seconds:.1f} s, with"
            f" {HEALTHY_COUNT} healthy workers"
        ),
    )
    return int(gap_seconds > 12)


fault_cluster.run_in_namespaces(main, 140)
