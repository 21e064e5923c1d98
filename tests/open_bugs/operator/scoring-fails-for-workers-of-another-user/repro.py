"""Workers that run as a service user cannot score into an --output that everyone may write to."""

import os
import shutil
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "lib"))
from operator_harness import (  # noqa: E402
    Cluster,
    SetupError,
    get_build,
    read_log,
    run_main,
    wait_for_exit,
    wait_until,
)

SERVICE_USER_ID, OPERATOR_USER_ID, GROUP_ID = 61001, 61002, 61000


def run_scenario(workspace, is_control):
    os.umask(0o022)
    workspace.directory.chmod(0o777)
    program = shutil.copy(
        get_build("current") / "spotps", workspace.directory
    )  # The checkout may be private.
    workspace.run_spotps("current", ["generate", "--rows", 5000, "--output", "rows.tsv"])
    cluster = Cluster(workspace)
    cluster.start_nodes()

    def start_as_user(user_id, command, *arguments):
        return workspace.start_program(
            "current",
            [program, command, *cluster.list_connection_arguments(), *arguments],
            command,
            user=user_id,
            group=GROUP_ID,
            extra_groups=[],
        )

    start_as_user(OPERATOR_USER_ID if is_control else SERVICE_USER_ID, "worker", "--stay")
    submitter = start_as_user(
        OPERATOR_USER_ID, "submit", "--data", "rows.tsv", "--output", "trained"
    )
    if wait_for_exit(submitter, 60) != 0:
        raise SetupError(f"the training failed: {read_log(submitter)[-300:]}")
    output_directory = workspace.directory / "scores"
    output_directory.mkdir()
    os.chown(output_directory, OPERATOR_USER_ID, GROUP_ID)
    output_directory.chmod(0o2777)
    scorer = start_as_user(
        OPERATOR_USER_ID,
        "predict",
        "--model",
        "trained/model",
        "--data",
        "rows.tsv",
        "--output",
        "scores",
    )
    wait_until(
        lambda: scorer.poll() is not None or "Permission denied" in read_log(scorer),
        "the end of the scoring",
    )
    if wait_for_exit(scorer, 10) == 0:
        line_count = len((output_directory / "predictions.tsv").read_text().splitlines())
        return line_count != 5000, f"predictions.tsv has {line_count} lines"
    part_directory = output_directory / "_prediction-parts"
    mode = f"{part_directory.stat().st_mode & 0o7777:o}" if part_directory.exists() else None
    return (
        True,
        (
            f"--output has mode 2777 and _prediction-parts {mode}; every unit fails: "
            f"{read_log(scorer).strip()[-40:]}"
        ),
    )


run_main(run_scenario)
