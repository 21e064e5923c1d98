"""`train` handles SIGINT and SIGTERM after it has planned a job on remote input."""

import signal

import pytest

from storage_server import StorageServer


@pytest.mark.parametrize("signal_number", [signal.SIGINT, signal.SIGTERM])
def test_train_on_remote_input_reports_its_interruption(start_train, signal_number):
    with StorageServer() as server:
        server.put_object("/bucket/rows.csv", b"label,site\n" + b"1,a\n0,b\n" * 5000)
        train = start_train("--workers", 1, "--coordinator-count", 1, "--unit-size", 20,
                            "--compute-time-ms", 200, "--data", f"{server.url}/bucket/rows.csv")
        train.wait_for_commits()
        train.send_signal(signal_number)
        assert train.wait_for_exit() == 1
    assert "the same command resumes the job" in train.read_log()
