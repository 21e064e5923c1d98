"""A repeated fleet scoring reads its own predictions.tsv if --output is below --data."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "lib"))
from harness import IS_CONTROL, Cluster, require, run_scenario  # noqa: E402
from store import Store  # noqa: E402


def check_scenario(scenario):
    text = "click,site\n" + "".join(
        f"{int(index % 10 < 3)},s{index % 10}\n" for index in range(3000)
    )
    (scenario.directory / "log.csv").write_text(text)
    model = scenario.train_model("trained", "--data", scenario.directory / "log.csv")
    store = Store()
    store.put_object("bucket/candidates/day=1/part-0.csv", text.encode())
    environment = store.make_environment()
    cluster = Cluster(scenario)
    cluster.start_worker("--stay", environment=environment)
    output = "s3://bucket/scores" if IS_CONTROL else "s3://bucket/candidates/day=1/scores"

    def score_rows(label):
        return cluster.run_command(
            "predict",
            "--model",
            model,
            "--data",
            "s3://bucket/candidates/day=1/",
            "--output",
            output,
            "--work-directory",
            scenario.directory / "work",
            environment=environment,
        ).print_result(label, 1)

    require(score_rows("first command").returncode == 0, "the first command failed")
    if (exit_status := score_rows("repetition").returncode) != 0:
        return f"the repeated command exited with {exit_status}"


run_scenario(check_scenario)
