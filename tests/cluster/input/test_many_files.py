"""A list of input files that exceeds the size of one etcd value."""

import os
import random

import pytest

from harness import read_export

FILE_COUNT = 4000


@pytest.mark.parametrize("is_compressible", [True, False])
def test_a_long_file_list_is_read_exactly_across_a_restart(start_train, tmp_path, is_compressible):
    generator = random.Random(1)
    (tmp_path / "clicks").mkdir()
    for index in range(FILE_COUNT):
        name = b"x" * 240 if is_compressible else bytes(generator.choices(range(48, 127), k=240))
        (tmp_path / "clicks" / f"{index}-{os.fsdecode(name)}").write_text(f"1 {index}:1\n" * 2)
    arguments = ["--data", tmp_path / "clicks", "--model", "integer", "--workers", 2,
                 "--unit-size", 256, "--compute-time-ms", 100]
    train = start_train(*arguments)
    train.wait_for_commits()
    train.kill()
    output = train.output_directory
    assert len(list(output.glob(".workload-*"))) == (0 if is_compressible else 1)
    start_train(*arguments).wait_for_success()
    assert read_export(output / "model")["sums"] == dict.fromkeys(range(FILE_COUNT), (2, 2))
    assert list(output.glob(".workload-*")) == []
