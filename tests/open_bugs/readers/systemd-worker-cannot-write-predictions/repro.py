"""The packaged systemd worker cannot write predictions to a shared directory.

A read-only bind mount stands for the unit's ProtectSystem=strict.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "lib"))
from harness import IS_CONTROL, Cluster, make_libsvm_rows, run_scenario  # noqa: E402

UNIT_PATH = Path("packaging/systemd/spotps-worker@.service")
DOCUMENT_PATHS = [Path("docs/serving.md"), Path("docs/deployment.md")]


def is_output_read_only():
    """Whether the unit forbids the write, and neither it nor the manual has the remedy."""
    return "\nProtectSystem=strict" in UNIT_PATH.read_text() and not any(
        "ReadWritePaths" in path.read_text() for path in [UNIT_PATH, *DOCUMENT_PATHS]
    )


def check_scenario(scenario):
    log_path, shared_directory = scenario.directory / "log.txt", scenario.directory / "shared"
    log_path.write_bytes(make_libsvm_rows(2))
    shared_directory.mkdir()
    model = scenario.train_model("trained", "--data", log_path)
    cluster = Cluster(scenario, coordinator_arguments=["--outage-timeout-ms", 6000])
    prefix = [
        "unshare",
        "--mount",
        "sh",
        "-c",
        'mount --bind -o ro "$0" "$0" && exec "$@"',
        str(shared_directory),
    ]
    cluster.start_worker(prefix=prefix if is_output_read_only() and not IS_CONTROL else ())
    command = cluster.run_command(
        "predict", "--model", model, "--data", log_path, "--output", shared_directory / "scores"
    ).print_result("predict")
    if command.returncode != 0:
        return f"predict exited with {command.returncode} under the unit's restrictions"


run_scenario(check_scenario)
