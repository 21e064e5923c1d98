"""An endless integer job with built-in workers, whose traces give the times of the saved pushes."""
import os
import time

import fault_cluster

os.environ["WRITE_TRACES"] = "1"


def get_worker_address(zone, index):
    return f"10.77.{128 + zone}.{index + 1}"


def start_worker(cluster, index, zone):
    """In a cluster without zones, zone selects only the subnet."""
    variables = {"SPOTPS_ZONE": f"zone-{zone}"} if cluster.zone_count else {}
    return cluster.start_worker(
        [fault_cluster.SPOTPS, "worker", "--threads", 1],
        get_worker_address(zone, index),
        **variables,
    )


def start_job(cluster, worker_count=9, options=(), warm_up_seconds=3, choose_zones=None):
    """Returns once the job has been committing units for warm_up_seconds, with every replica
    synced."""
    settings = {
        "--model": "integer",
        "--partitions": 2 * worker_count,
        "--clocks": 100000,
        "--compute-time-ms": 200,
        "--keys": 100000,
        "--keys-per-unit": 1000,
        "--staleness": 3,
        "--snapshot-interval-seconds": 0,
        **dict(options),
    }
    cluster.start_machines()
    cluster.wait_for_status(lambda status: status["live_coordinator_count"] == 3)
    cluster.start_submitter(
        "output", *(f"{name}={value}" for name, value in settings.items() if value is not None)
    )
    zones = choose_zones() if choose_zones else range(cluster.zone_count or 3)
    workers = [
        start_worker(cluster, index, zones[index % len(zones)]) for index in range(worker_count)
    ]
    cluster.wait_for_status(
        lambda status: int(status.get("committed_unit_count", 0)) > 0
        and not status.get("under_replicated_shard_count")
    )
    time.sleep(warm_up_seconds)
    return workers


def list_saved_times(cluster, start_time, end_time):
    return [
        event[0]
        for event in cluster.read_traces()
        if event[2] == "committed" and start_time <= event[0] <= end_time
    ]


def measure_longest_gap(cluster, start_time, end_time):
    """Returns the length and the start, relative to start_time, of the longest time without a saved
    push."""
    times = [start_time, *list_saved_times(cluster, start_time, end_time), end_time]
    return max((later - earlier, earlier - start_time) for earlier, later in zip(times, times[1:]))
