"""The image's recipe. Building it needs a container engine, which the tests do not have."""

from pathlib import Path

DOCKERFILE_PATH = Path(__file__).resolve().parents[2] / "packaging" / "Dockerfile"


def test_arrow_is_installed_before_the_package_is_built():
    """Without Arrow, `make deb` succeeds and leaves out the Parquet module."""
    (build_stage,) = (stage for stage in DOCKERFILE_PATH.read_text().split("\nFROM ")
                      if " AS build\n" in stage)
    assert build_stage.index("/bin/micromamba") < \
        build_stage.index("conda-environment install arrow &&") < \
        build_stage.index("make -C /source deb")
