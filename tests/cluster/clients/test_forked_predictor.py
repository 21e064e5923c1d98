"""A process that is forked while other threads predict can use the same Predictor."""

import subprocess
import sys

from harness import DEFAULT_TIMEOUT_SECONDS
from planted_clicks import FinishedJob

# A new Predictor holds its locks longest, because each thread's first call builds a workspace.
PROGRAM = """
import os, signal, sys, threading
import spotps

model = spotps.load_model(sys.argv[1])
for _ in range(100):
    predictor = spotps.Predictor(model)
    rows = [dict.fromkeys(predictor.columns, 1)]
    expected_predictions = predictor.predict(rows).tolist()
    stop_event = threading.Event()

    def serve_requests():
        while not stop_event.is_set():
            predictor.predict(rows)

    threads = [threading.Thread(target=serve_requests, daemon=True) for _ in range(4)]
    for thread in threads:
        thread.start()
    for _ in range(3):
        if (process_id := os.fork()) == 0:
            signal.alarm(int(sys.argv[2]))
            os._exit(predictor.predict(rows).tolist() != expected_predictions)
        assert os.waitpid(process_id, 0)[1] == 0
    stop_event.set()
    for thread in threads:
        thread.join()
"""


def test_child_predicts_although_threads_did_at_the_fork(tmp_path):
    job = FinishedJob(tmp_path / "out", "--model", "dcn", "--data", "synthetic:rows=5000")
    subprocess.run([sys.executable, "-c", PROGRAM, job.model_directory,
                    str(int(DEFAULT_TIMEOUT_SECONDS))], check=True)
