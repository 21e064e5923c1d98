"""Fleet scoring of over 128 remote files requires the column of the training's row weights."""

import gzip
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "lib"))
from harness import IS_CONTROL, Cluster, require, run_scenario  # noqa: E402
from store import Store  # noqa: E402

FILE_COUNT = 120 if IS_CONTROL else 200


def check_scenario(scenario):
    log_path = scenario.directory / "log.csv"
    log_path.write_text(
        "click,site,sample_weight\n"
        + "".join(f"{int(index % 10 < 3)},s{index % 10},{1 + index % 3}\n" for index in range(3000))
    )
    model = scenario.train_model("trained", "--data", log_path, "--weight-column", "sample_weight")
    store = Store()
    for file_index in range(FILE_COUNT):
        text = "request,site\n" + "".join(
            f"r{file_index}-{index},s{index % 10}\n" for index in range(50)
        )
        store.put_object(
            f"bucket/candidates/part-{file_index}.csv.gz", gzip.compress(text.encode())
        )
    environment = store.make_environment()
    arguments = ["--model", model, "--data", "s3://bucket/candidates/", "--keep-columns", "request"]
    local = scenario.capture_command("predict", *arguments, environment=environment)
    require(
        local.returncode == 0 and local.stdout.count("\n") == 50 * FILE_COUNT,
        f"local predict failed: {local.stderr}",
    )

    cluster = Cluster(scenario)
    cluster.start_worker(environment=environment)
    fleet = cluster.run_command(
        "predict",
        *arguments,
        "--output",
        "s3://bucket/scores",
        "--work-directory",
        scenario.directory / "work",
        environment=environment,
    ).print_result("fleet predict", 1)
    if fleet.returncode != 0:
        return f"fleet predict exited with {fleet.returncode}; local predict scored every row"
    if store.read_object("bucket/scores/predictions.tsv").decode() != local.stdout:
        return "the predictions of the fleet differ from the local ones"


run_scenario(check_scenario)
