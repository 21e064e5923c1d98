"""Nine equal servers are just saturated. Each loses on average 8% of its time, in random stops of
50 to 300 ms.

The 15 s before the stops are the control. --no-stops leaves the stops out, --unsaturated the limit
on the servers, and --control both.
"""
import pathlib
import random
import signal
import sys
import threading
import time

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent.parent / "lib"))
import fault_cluster  # noqa: E402
import fleet_job  # noqa: E402

SERVER_COUNT = 9
# Nine tenths of what the workers can push. This saturates the servers without using their cores.
WRITE_MIB_PER_SECOND = 1.7
MEAN_RUNNING_SECONDS = 2
MAX_SECONDS = 130


def stop_server_repeatedly(fleet, index):
    generator, process = random.Random(index), fleet.nodes["server", index]
    while True:
        time.sleep(generator.expovariate(1 / MEAN_RUNNING_SECONDS))
        fault_cluster.send_signal(process, signal.SIGSTOP)
        time.sleep(generator.uniform(0.05, 0.3))
        fault_cluster.send_signal(process, signal.SIGCONT)


def main(directory):
    fleet = fleet_job.Fleet(directory, SERVER_COUNT)
    fleet.start_job(worker_count=36, options={"--keys-per-unit": 2500})
    if not {"--unsaturated", "--control"} & set(sys.argv):
        fleet.limit_disks(WRITE_MIB_PER_SECOND, burst_seconds=0.01)
    time.sleep(15)
    start_time = time.monotonic()
    if early_evictions := fleet.list_evictions():
        raise RuntimeError(f"expected no eviction before the stops; got {early_evictions}")
    for index in range(0 if {"--no-stops", "--control"} & set(sys.argv) else SERVER_COUNT):
        threading.Thread(target=stop_server_repeatedly, args=(fleet, index), daemon=True).start()
    while time.monotonic() < start_time + MAX_SECONDS and not fleet.list_evictions():
        time.sleep(0.2)
    print(
        "files outside the WAL, by server:",
        [
            sum(
                path.is_file() and "wal" not in path.parts and path.stat().st_size > 4096
                for path in fleet.get_disk("server", index).rglob("*")
            )
            for index in range(SERVER_COUNT)
        ],
    )
    time.sleep(4)
    fleet.print_timeline(time.monotonic() - 12, time.monotonic())
    if not (evictions := fleet.list_evictions()):
        print(f"ok: no eviction in {MAX_SECONDS} s")
        return 0
    eviction_time, index, reason = evictions[0]
    print(
        f"BUG: server-{index} was evicted after {eviction_time - start_time:.0f} s ({reason}); none"
        " in the 15 s before"
    )
    return 1


fault_cluster.run_in_namespaces(main)
