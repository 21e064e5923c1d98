"""A scoring job whose URL has an expired token cannot be resumed with a new one."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "lib"))
from harness import IS_CONTROL, Cluster, make_libsvm_rows, require, run_scenario  # noqa: E402
from store import Store  # noqa: E402

PARAMETER = "Signature" if IS_CONTROL else "token"


def check_scenario(scenario):
    (scenario.directory / "log.txt").write_bytes(make_libsvm_rows(2))
    model = scenario.train_model("trained", "--data", scenario.directory / "log.txt")
    store = Store()
    store.put_object("web/candidates.txt", make_libsvm_rows(2))
    expired_tokens = set()
    store.inject_fault = lambda handler: (
        handler.query.get(PARAMETER) in expired_tokens and handler.send_reply(403, b"expired")
    )
    cluster = Cluster(scenario, coordinator_arguments=["--outage-timeout-ms", 6000])

    def start_scoring(token):
        return cluster.start_command(
            "predict",
            "--model",
            model,
            "--data",
            f"{store.url}/web/candidates.txt?{PARAMETER}={token}",
            "--output",
            scenario.directory / "scores",
        )

    first_command = start_scoring("old")
    cluster.wait_for_phase("running")
    expired_tokens.add("old")
    cluster.start_worker("--stay")
    first_command.wait(90)
    require(first_command.print_result("old token", 1).returncode == 4, "the job did not pause")
    second_command = start_scoring("new")
    second_command.wait(90)
    if second_command.print_result("new token", 1).returncode != 0:
        return f"the command with a new token exited with {second_command.returncode}"


run_scenario(check_scenario)
