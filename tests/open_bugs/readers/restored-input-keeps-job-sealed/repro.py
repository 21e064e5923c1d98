"""With SSE-KMS, restoring a changed input file does not let the trained job be published."""

import sys
import uuid
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "lib"))
from harness import IS_CONTROL, Cluster, make_libsvm_rows, require, run_scenario  # noqa: E402
from store import Store  # noqa: E402

INPUT_KEY = "bucket/logs/part-0"


def check_scenario(scenario):
    store = Store()
    if not IS_CONTROL:
        # With SSE-KMS, each upload of the same bytes has another ETag.
        store.make_tag = lambda contents: f'"{uuid.uuid4().hex}"'
    text = make_libsvm_rows(100, 10000)
    store.put_object(INPUT_KEY, text)
    environment = store.make_environment()
    cluster = Cluster(scenario)
    arguments = ["--model", "integer", "--output", scenario.directory / "output", "--data"]
    submitter = cluster.start_command(
        "submit", *arguments, "s3://bucket/logs/", environment=environment
    )
    cluster.wait_for_phase("running")
    submitter.kill()
    cluster.start_worker(environment=environment)
    job_id = cluster.wait_for_phase("sealed")["job_id"]

    def submit_job(label, *options):
        process = cluster.run_command("submit", *arguments, *options, environment=environment)
        return process.print_result(label, 1).returncode

    store.put_object(INPUT_KEY, make_libsvm_rows(300, 10000))
    require(submit_job("changed file", "s3://bucket/logs/") != 0, "the change was not noticed")
    store.put_object(INPUT_KEY, text)
    if (
        submit_job("restored file", "s3://bucket/logs/") != 0
        and submit_job("with --job-id", "s3://bucket/logs/", "--job-id", job_id) != 0
    ):
        return "the input has its original bytes again, and the job cannot be published"


run_scenario(check_scenario)
