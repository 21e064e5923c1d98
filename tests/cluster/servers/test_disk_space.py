"""Servers fit their write-ahead log (WAL) into the disk space that they have."""

from check_integer_sums import check_integer_sums
from harness import SPOTPS_BINARY


def test_job_finishes_on_disks_smaller_than_the_default_wal_limit(start_train):
    """Each server writes about 300 MiB of WAL."""
    train = start_train(
        "--model", "integer", "--partitions", 4, "--clocks", 250, "--keys", 200_000,
        "--keys-per-unit", 30_000, "--servers", 3, "--workers", 2, "--compute-time-ms", 10,
        environment={"LD_PRELOAD": str(SPOTPS_BINARY.parent / "libdisk_faults.so"),
                     "JOB_DISK_BYTES": str(180 << 20)})
    train.wait_for_success()
    check_integer_sums(train.output_directory, partition_count=4, clock_count=250,
                       key_count=200_000, keys_per_unit=30_000, binary=SPOTPS_BINARY)
    for index in range(3):
        log = (train.output_directory / "logs" / f"server-{index}.log").read_text()
        assert "checkpoints will be more frequent" in log
        assert "No space left" not in log
