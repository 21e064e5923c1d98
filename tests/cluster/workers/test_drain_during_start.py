"""A worker that is still fetching the job's file list exits when it is drained."""

import json
import random
import signal
import threading

from harness import wait_until
from storage_server import StorageServer, make_environment


def test_worker_exits_on_sigterm_while_the_store_refuses_the_file_list(start_spotps, tmp_path):
    generator = random.Random(1)
    is_list_requested = threading.Event()

    def select_fault(handler):
        if handler.command != "GET" or "Credential=worker/" not in handler.headers["Authorization"]:
            return None
        if ".workload-" in handler.path:
            is_list_requested.set()
        return "unavailable"

    with StorageServer() as server:
        for index in range(1500):  # The long names take the list beyond one etcd value.
            server.put_object(f"/bucket/data/{generator.randbytes(450).hex()}", b"0 1:1\n1 2:1\n")
        server.select_request_fault = select_fault
        start_spotps("train", "--model", "integer", "--data", "s3://bucket/data", "--workers", 0,
                     "--output", "s3://bucket/out", "--work-directory", tmp_path / "out",
                     environment=make_environment(server.url))
        cluster_path = tmp_path / "out" / "cluster.json"
        wait_until(cluster_path.exists, "the cluster starts")
        coordinators = json.loads(cluster_path.read_text())["coordinators"]
        worker = start_spotps("worker", "--threads", 1, "--coordinators", coordinators,
                              environment=make_environment(server.url, AWS_ACCESS_KEY_ID="worker"))
        wait_until(is_list_requested.is_set, "the worker requests the file list")
        worker.send_signal(signal.SIGTERM)
        worker.wait_for_success(30)
