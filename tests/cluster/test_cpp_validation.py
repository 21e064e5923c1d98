"""The validation of a custom job whose worker uses the C++ API."""

import subprocess

import pytest

from harness import REPOSITORY_DIRECTORY, SPOTPS_BINARY

COUNT_ONLY_WORKER_SOURCE = """
#include <spotps/worker.h>

int main() {
  spotps::Result<spotps::Worker> worker = spotps::Worker::connect({});
  if (!worker.ok()) return 1;
  while (std::optional<spotps::Unit> unit = worker->next_unit()) {
    if (!unit->set_metrics({.example_count = 100}).ok() || !unit->push().ok()) return 1;
  }
  return worker->finish().ok() ? 0 : 1;
}
"""


@pytest.mark.xfail(strict=True, raises=AssertionError,
                   reason="journal/bugs/cpp-unreported-loss-published.md")
def test_model_is_rejected_if_units_report_only_an_example_count(start_train, tmp_path):
    library_directory = SPOTPS_BINARY.parent
    if "san.so" in subprocess.check_output(["ldd", library_directory / "libspotps.so"], text=True):
        pytest.skip("the worker is compiled without the library's sanitizer")
    subprocess.run(["c++", "-std=c++20", "-xc++", "-", f"-I{REPOSITORY_DIRECTORY / 'include'}",
                    f"-L{library_directory}", f"-Wl,-rpath,{library_directory}", "-lspotps",
                    "-o", tmp_path / "worker"],
                   input=COUNT_ONLY_WORKER_SOURCE, text=True, check=True)
    train = start_train("--model=custom", "--table=unused:float32:1:sgd", "--unit-size=100",
                        "--data=synthetic:rows=1000", "--validation=synthetic:rows=1000,held_out",
                        "--worker-command", tmp_path / "worker")
    train.wait_for_exit()
    assert "validation_loss" not in train.read_report()
    assert "no validation unit has reported a loss" in train.read_log()
