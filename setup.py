"""Builds the native module and the spotps program with CMake, for pip."""

import os
import platform
import re
import shutil
import subprocess
import sys
from pathlib import Path

from setuptools import Extension, setup
from setuptools.command.build_ext import build_ext

SOURCE_DIRECTORY = Path(__file__).resolve().parent


def read_version() -> str:
    text = (SOURCE_DIRECTORY / "CMakeLists.txt").read_text()
    return str(re.findall(r"project\(spotps VERSION (\S+)", text)[0])


def get_platform_tag() -> str:
    glibc_version = platform.libc_ver()[1].replace(".", "_")
    return f"manylinux_{glibc_version}_{platform.machine()}"


class CMakeBuild(build_ext):  # type: ignore[misc]
    def build_extension(self, extension: Extension) -> None:
        build_directory = Path(self.build_temp).resolve()
        try:
            subprocess.run(["cmake", "-S", SOURCE_DIRECTORY, "-B", build_directory, "-G", "Ninja",
                            f"-DPython_EXECUTABLE={sys.executable}"], check=True)
        except (OSError, subprocess.CalledProcessError) as error:
            sys.exit(f"cannot configure the build: {error}\n"
                     "Install the Debian packages of the groups 'build' and 'package' in "
                     "tools/packages.txt.")
        subprocess.run(["cmake", "--build", build_directory, "--target", "spotps", "spotps_native",
                        "--parallel", str(len(os.sched_getaffinity(0)))], check=True)
        module_path = Path(self.get_ext_fullpath(extension.name))
        for source, target in [
                (build_directory / "python" / "spotps" / module_path.name, module_path),
                (build_directory / "spotps", module_path.parent / "bin" / "spotps")]:
            subprocess.run(["install", "--strip", "-D", source, target], check=True)
        subprocess.run(["cmake", "--install", build_directory, "--component", "parquet", "--strip",
                        "--prefix", build_directory / "staging"], check=True)
        if (parquet_directory := build_directory / "staging/lib/spotps/parquet").exists():
            shutil.copytree(parquet_directory, module_path.parent / "parquet", dirs_exist_ok=True)
        subprocess.run([sys.executable, SOURCE_DIRECTORY / "packaging" / "bundle_libraries.py",
                        module_path.parent], check=True)


setup(
    version=read_version(),
    package_data={"spotps": ["py.typed", "*.pyi"]},
    ext_modules=[Extension("spotps._native", sources=[])],
    options={"bdist_wheel": {"plat_name": get_platform_tag()}},
    cmdclass={"build_ext": CMakeBuild},
)
