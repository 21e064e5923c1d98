"""Power losses during large pushes leave a placement that keeps a job paused."""
import os
import random
import sys
import time

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "lib"))
import ledger_job  # noqa: E402
from disk_cluster import require, run_scenario, summarize_status, wait_until  # noqa: E402

seed, limit, keys = 2, 400, 45000


def run_power_losses(cluster, is_control):
    generator = random.Random(seed)
    workload = ledger_job.make_workload(
        partitions=2,
        dimension=256,
        key_range=keys,
        key_count=3 * keys,
        skew=1,
        clocks=100,
        load_clocks=1,
    )
    cluster.start_coordinators()
    for label in "abc":
        cluster.add_disk(label, 900)
        cluster.start_server(label, prefix=["prlimit", f"--data={limit<<20}"])
    options = ledger_job.make_submit_options(workload, 3) + ["--shards", 12]
    cluster.start_submitter(options)
    ledger_job.start_workers(cluster, workload, 2)
    require(wait_until(lambda: cluster.get_unit_count() > 2, 90), "no start")

    def restart_processes():
        for label in "abc":
            if label in cluster.processes and not cluster.is_running(label):
                print(
                    "EXIT",
                    label,
                    cluster.processes[label].returncode,
                    cluster.read_log(label)[-600:],
                )
                cluster.start_server(label)
        if cluster.processes["submitter"].poll() not in (None, 0):
            print("SUBMIT", cluster.read_log("submitter")[-400:])
            cluster.start_submitter(options)
        ledger_job.start_workers(cluster, workload, 2)

    if is_control and not wait_until(
        lambda: restart_processes() or cluster.get_unit_count() > 30, 60, 0.5
    ):
        return True, "no progress without faults: " + summarize_status(cluster.get_status())
    end = time.time() + (0 if is_control else 130)
    while time.time() < end and cluster.get_unit_count() < 180:
        labels = generator.choice(["a", "b", "c", "ab", "bc", "abc"])
        restart_processes()
        cluster.cut_power(list(labels))
        time.sleep(generator.choice([0, 0, 1, 4]))
        for label in labels:
            cluster.start_server(label)
        for _ in range(generator.choice([0, 0, 3])):
            time.sleep(generator.random())
            restart_processes()
            label = generator.choice("abc")
            cluster.cut_power([label])
            cluster.start_server(label)
        unit_count = cluster.get_unit_count()
        start_time = time.time()
        has_advanced = wait_until(
            lambda: restart_processes() or cluster.get_unit_count() > unit_count + 1, 90, 0.5
        )
        print(labels, round(time.time() - start_time), summarize_status(cluster.get_status()))
        if not has_advanced:
            return True, "hang"
        time.sleep(generator.random())
    open(cluster.get_path("finish"), "w").close()
    if not wait_until(
        lambda: restart_processes() or cluster.processes["submitter"].poll() == 0, 100, 1
    ):
        return True, summarize_status(cluster.get_status())
    errors = ledger_job.check_model(cluster, workload)
    return bool(errors), str(errors)


run_scenario(run_power_losses, 450)
