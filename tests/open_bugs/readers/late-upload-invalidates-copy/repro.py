"""With SSE-KMS, a late duplicate of an upload makes the copy of --validation unusable."""

import uuid
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "lib"))
from harness import IS_CONTROL, Cluster, make_libsvm_rows, require, run_scenario  # noqa: E402
from store import Store  # noqa: E402

WORKER = """
    import numpy as np
    import spotps

    with spotps.Worker() as worker:
        for unit in worker.units():
            if len(unit.examples) > 0:
                unit.set_predictions(np.full(len(unit.examples), 0.5))
            unit.update("rows", [1], [len(unit.examples)])
            unit.push()
"""


def check_scenario(scenario):
    store = Store()
    # With SSE-KMS, each upload of the same bytes has another ETag.
    store.make_tag = lambda contents: f'"{uuid.uuid4().hex}"'
    store.put_object("bucket/train/part-0", make_libsvm_rows(1, 10000))
    store.put_object("bucket/heldout/part-0", make_libsvm_rows(1, 2000))
    delayed_uploads = {}

    def delay_first_upload(handler):
        """The client sees a closed connection and retries, while the store keeps the request."""
        if handler.command != "PUT" or "/converted-input/" not in handler.key or delayed_uploads:
            return False
        delayed_uploads[handler.key] = handler.body
        handler.close_connection = True
        return True

    store.inject_fault = delay_first_upload
    environment = store.make_environment()
    cluster = Cluster(scenario, coordinator_arguments=["--outage-timeout-ms", 10000])
    submitter = cluster.start_command(
        "submit",
        "--model",
        "custom",
        "--table",
        "rows:int64:1:add",
        "--data",
        "s3://bucket/train/",
        "--validation",
        "s3://bucket/heldout/",
        "--output",
        "s3://bucket/output",
        "--work-directory",
        scenario.directory / "work",
        environment=environment,
    )
    cluster.wait_for_phase("running")
    require(delayed_uploads, "the submitter uploaded no copy of --validation")
    if not IS_CONTROL:
        for key, contents in delayed_uploads.items():
            store.put_object(key, contents)
    del store.objects["bucket/heldout/part-0"]  # Allowed once the job has started.
    cluster.start_custom_worker(WORKER, environment)
    submitter.wait(120)
    if submitter.print_result("submit").returncode != 0:
        return f"submit exited with {submitter.returncode}, although the copy has the right bytes"


run_scenario(check_scenario)
