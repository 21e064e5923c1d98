"""The validation of a custom job whose worker uses the C++ API."""

import subprocess

import pytest

from harness import REPOSITORY_DIRECTORY, SPOTPS_BINARY

WORKER_SOURCE = """
#include <spotps/worker.h>

int main() {
  spotps::Result<spotps::Worker> worker = spotps::Worker::connect({});
  if (!worker.ok()) return 1;
  while (std::optional<spotps::Unit> unit = worker->next_unit()) {
    if (!unit->set_metrics({.example_count = 100, LOSS_FIELDS}).ok()) return 1;
    LATER_STATEMENTS
    if (!unit->push().ok()) return 1;
  }
  return worker->finish().ok() ? 0 : 1;
}
"""


def train_with_worker(start_train, tmp_path, loss_fields, later_statements=""):
    """Returns the ended command. loss_fields are initializers of each unit's UnitMetrics."""
    library_directory = SPOTPS_BINARY.parent
    if "san.so" in subprocess.check_output(["ldd", library_directory / "libspotps.so"], text=True):
        pytest.skip("the worker is compiled without the library's sanitizer")
    source = WORKER_SOURCE.replace("LOSS_FIELDS", loss_fields).replace("LATER_STATEMENTS",
                                                                       later_statements)
    subprocess.run(["c++", "-std=c++20", "-xc++", "-", f"-I{REPOSITORY_DIRECTORY / 'include'}",
                    f"-L{library_directory}", f"-Wl,-rpath,{library_directory}", "-lspotps",
                    "-o", tmp_path / "worker"],
                   input=source, text=True, check=True)
    train = start_train("--model=custom", "--table=unused:float32:1:sgd", "--unit-size=100",
                        "--data=synthetic:rows=1000", "--validation=synthetic:rows=1000,held_out",
                        "--worker-command", tmp_path / "worker")
    train.wait_for_exit()
    return train


def test_model_is_rejected_if_units_report_only_an_example_count(start_train, tmp_path):
    train = train_with_worker(start_train, tmp_path, "")
    assert "validation_loss" not in train.read_report()
    assert "no validation unit has reported a loss" in train.read_log()


@pytest.mark.parametrize("loss_fields, expected_loss", [
    (".has_loss = true", 0), (".loss_sum = unit->get_clock() % 2 * 2.0", 0.01)])
def test_units_with_a_loss_of_0_count(start_train, tmp_path, loss_fields, expected_loss):
    report = train_with_worker(start_train, tmp_path, loss_fields).read_report()
    assert report["validation_example_count"] == 1000
    assert report["validation_loss"] == pytest.approx(expected_loss)


def test_predictions_give_the_loss_if_the_metrics_have_none(start_train, tmp_path):
    report = train_with_worker(start_train, tmp_path, "", """
        const size_t row_count = (*unit->read_examples())->get_row_count();
        if (!unit->set_metrics({.example_count = row_count}).ok()) return 1;
        if (!unit->set_predictions(std::vector<float>(row_count, 0.26F)).ok()) return 1;
        """).read_report()
    assert report["gate_result"] == "pass"
    assert report["validation_loss"] == pytest.approx(report["validation_log_loss"])
