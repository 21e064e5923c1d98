"""An unfinished job of an earlier release keeps its scales, and gets no ranges or limits."""

import spotps
from test_upgrade import UnfinishedJob


def test_job_of_release_0_4_finishes_with_the_same_bits(tmp_path, monkeypatch, start_train):
    monkeypatch.chdir(tmp_path)
    job = UnfinishedJob("0.4.0", "small-values", tmp_path, start_train)
    train = job.start_train()
    train.wait_for_success()
    assert "resuming job" in train.read_log()
    job.check_model()
    assert spotps.load_model("out/model")["weights"].lookup([1])[0, 0] > 1e6  # It is scaled up.
