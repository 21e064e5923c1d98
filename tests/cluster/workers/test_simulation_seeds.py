"""Seeds of the simulation, beyond those that ctest runs, which have shown a bug."""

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


# These showed open bugs, but other changes have since altered their runs. Any change of the
# product's messages or timing can do so.
@pytest.mark.parametrize("seed", [27672, 75892, 83773, 47064, 78712, 79173])
def test_seed_that_no_longer_reaches_its_bug_passes(seed):
    assert_seed_passes(seed)


@pytest.mark.parametrize("seed", [14692, 19201, 30434, 34069, 50217])
def test_servers_delete_the_files_of_an_ended_job(seed):
    assert_seed_passes(seed)


def test_replica_does_not_wait_for_slices_for_ever():
    assert_seed_passes(93305)
