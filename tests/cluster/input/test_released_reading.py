"""Models and converted files of release 0.4.0 keep their keys and predictions.

To make the fixture again, run `python3 -m test_released_reading BINARY` with that release's binary,
and with this directory, its parent and tools/ on PYTHONPATH.
"""

import shutil
import subprocess
import sys
import tarfile
import tempfile
from pathlib import Path

import pytest

import spotps
from harness import FIXTURE_DIRECTORY, run_spotps
from model_files import load_feature_keys
from parquet_files import require_parquet_module, write_parquet_files
from test_value_keys import train_model

ARCHIVE_PATH = FIXTURE_DIRECTORY / "reading-v3.tar.gz"
TEXTS = {
    # A row of each syntax, and a value with two keys.
    "quotes": "label,query,size\n" + ('1,"a\\\\b,c",x\n0,"a\\\\b,c","55\\" tv"\n1,"""d""",y\n'
                                      '0,"e" f,y\n'),
    "spellings": "label,flag,count,price,time,value\n"
                 "1,Y,1e+05,1.25,2024-01-31T00:00:00Z,1.0737418e+09\n"
                 "0,n,NA,80.5,2024-01-31 05:00,1073741824\n1,yes,7.0,unknown,2024-02-01,5\n",
    "tabs": 'label\tquery\n1\t"red\n0\ttv 55"\n',
    "weights": "\n1 1:0.5 3:1\n0:4 2:1\n",
}
NAMES = [*TEXTS, "lists"]


def make_fixture(binary, directory):
    for name, text in TEXTS.items():
        header, rows = text.split("\n", 1)
        (directory / name).write_text(f"{header}\n{rows * 50}")
    write_parquet_files((directory / "lists", {
        "label": [1, 0] * 50, "tags": [["los angeles"], ["games", "news"]] * 50}, {}))
    for name in NAMES:
        data = ["--data", name, *["--weight-column=label"] * (name == "weights")]
        subprocess.run([binary, "train", *data, "--workers=1", "--servers=2", "--output=out"],
                       cwd=directory, check=True)
        (directory / "out/model").rename(directory / f"{name}.model")
        shutil.rmtree(directory / "out")
        subprocess.run([binary, "convert", *data, "--output", f"{name}.spotps"], cwd=directory,
                       check=True)
        (directory / f"{name}.predictions").write_bytes(subprocess.check_output(
            [binary, "predict", "--model", f"{name}.model", "--data", name], cwd=directory))
    subprocess.run(["tar", "--owner=0", "--group=0", "-czf", ARCHIVE_PATH, "-C", directory, "."],
                   check=True)


@pytest.fixture
def release_directory(tmp_path):
    with tarfile.open(ARCHIVE_PATH) as archive:
        archive.extractall(tmp_path / "release")
    return tmp_path / "release"


@pytest.mark.parametrize("name", NAMES)
def test_released_model_keeps_its_keys_and_predictions(release_directory, tmp_path, name):
    model = release_directory / f"{name}.model"
    for path in [release_directory / f"{name}.spotps", release_directory / name]:
        if path.name == "lists":
            require_parquet_module()
        assert run_spotps("predict", "--model", model, "--data", path).stdout == \
            (release_directory / f"{name}.predictions").read_text()
        next_model = train_model(tmp_path / path.name, path, "--init-model", model)
        assert sorted(load_feature_keys(next_model)) == sorted(load_feature_keys(model))


def test_released_model_reads_text_as_one_list_element(release_directory):
    text, elements = spotps.Predictor(release_directory / "lists.model").predict(
        [{"tags": "los angeles"}, {"tags": ["los angeles"]}])
    assert text == elements > 0.5


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as scratch_directory:
        make_fixture(Path(sys.argv[1]).resolve(), Path(scratch_directory))
