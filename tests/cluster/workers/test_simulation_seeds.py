"""Seeds of the simulation, beyond those that ctest runs, which have shown a bug.

Any change of the product's messages or timing changes a seed's run. A seed of an open bug can then
miss that bug, so its expected failure is not strict.
"""

import subprocess
from pathlib import Path

import pytest

from harness import SPOTPS_BINARY

LIVENESS_SEEDS = [6941, 14116, 30528, 39894, 55439, 66895, 98305]


def assert_seed_passes(seed, *options):
    result = subprocess.run(
        [Path(SPOTPS_BINARY).parent / "simulate", "--seed", str(seed), "--threads", "1", *options],
        capture_output=True, text=True)
    assert result.returncode == 0, result.stdout + result.stderr


def test_simulated_jobs_finish_and_regain_their_replicas():
    for seed in LIVENESS_SEEDS:
        assert_seed_passes(seed)


def test_interrupted_promotion_and_a_lost_machine_need_only_one_declaration():
    for seed in (569, 7137):
        assert_seed_passes(seed, "--membership")


LARGE_ROW_SEEDS = [28195, 35439, 35915, 54591, 54735, 77955]


def test_checkpoints_with_one_row_per_chunk_do_not_pause_a_job_that_fits():
    for seed in LARGE_ROW_SEEDS:
        assert_seed_passes(seed)


@pytest.mark.xfail(strict=False, raises=AssertionError,
                   reason="journal/bugs/shard-moves-to-temporary-server-names.md")
@pytest.mark.parametrize("seed", [27672, 75892, 83773])
def test_job_continues_after_server_names_are_restored(seed):
    assert_seed_passes(seed)


@pytest.mark.xfail(strict=False, raises=AssertionError,
                   reason="journal/bugs/stale-hello-supersedes-live-server.md")
@pytest.mark.parametrize("seed", [47064, 78712])
def test_delayed_hello_does_not_supersede_a_live_server(seed):
    assert_seed_passes(seed)


@pytest.mark.xfail(strict=False, raises=AssertionError,
                   reason="journal/bugs/simulation-deadline-spans-four-jobs.md")
def test_four_jobs_of_one_worker_meet_the_liveness_timeout():
    assert_seed_passes(79173)
