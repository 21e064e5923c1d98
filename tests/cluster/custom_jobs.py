"""Runs a custom job with one worker in the test's process."""

import spotps
from harness import DEFAULT_TIMEOUT_SECONDS


def run_custom_job(job, output_directory, process_unit, arguments=()):
    """Returns the model and the report. process_unit(unit) buffers what is then pushed."""
    with spotps.LocalCluster(job, output_directory, arguments=arguments) as cluster:
        with cluster.connect_worker() as worker:
            for unit in worker.units():
                process_unit(unit)
                unit.push()
        return cluster.wait(DEFAULT_TIMEOUT_SECONDS), cluster.read_report()
