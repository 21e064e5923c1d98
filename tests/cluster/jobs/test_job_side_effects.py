"""A job survives a renewed URL or a changed link."""

from storage_server import StorageServer

ROWS = "label,site\n" + "1,a\n0,b\n" * 1500
SMALL_CLUSTER = ["--workers", 1, "--coordinator-count", 1]
SLOW_JOB = [*SMALL_CLUSTER, "--unit-size", 100, "--partitions", 1, "--compute-time-ms", 150]


def test_job_resumes_with_renewed_token_parameter(start_train):
    with StorageServer() as server:
        server.put_object("/bucket/rows.csv", ROWS.encode())
        url = f"{server.url}/bucket/rows.csv?token="
        server.select_request_fault = \
            lambda handler: None if handler.path.endswith("=first") else "deny"
        train = start_train("--data", url + "first", *SLOW_JOB)
        train.wait_for_commits()
        train.kill()
        server.select_request_fault = \
            lambda handler: None if handler.path.endswith("=second") else "deny"
        start_train("--data", url + "second", *SLOW_JOB).wait_for_success()


def test_link_to_new_file_does_not_block_publication(tmp_path, start_train):
    input_directory = tmp_path / "input"
    input_directory.mkdir()
    (input_directory / "1.csv").write_text(ROWS)
    link = input_directory / "latest.csv"
    link.symlink_to("1.csv")
    train = start_train("--data", input_directory, *SLOW_JOB)
    train.wait_for_commits()
    (input_directory / "2.csv").write_text(ROWS + "1,c\n")
    link.unlink()
    link.symlink_to("2.csv")
    train.wait_for_success()
