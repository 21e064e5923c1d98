"""Usage: bundle_libraries.py PACKAGE_DIRECTORY

Copies the shared libraries that the package's ELF files need into its libs/, with their licenses.
The copies get names of their own, so that they never stand in for another package's libraries.
"""

import os
import re
import shutil
import subprocess
import sys
from pathlib import Path

# The C and C++ runtimes, which the manylinux policy leaves to the system.
RUNTIME_PATTERN = re.compile(r"(ld-linux.*|lib(c|m|dl|rt|pthread|resolv|gcc_s|stdc\+\+))\.so")
# spotps loads it with dlopen, by this name.
CURL_NAME = "libcurl.so.4"


def read_output(*command: str | Path) -> str:
    return subprocess.run(command, stdout=subprocess.PIPE, text=True, check=True).stdout.strip()


def is_elf_file(path: Path) -> bool:
    with path.open("rb") as file:
        return file.read(4) == b"\x7fELF"


def find_dependencies(path: Path) -> dict[str, Path]:
    """Returns the direct and indirect dependencies of an ELF file, by name."""
    entries = re.findall(r"^\t(\S+) => (/.*) \(0x", read_output("ldd", path), re.MULTILINE)
    return {name: Path(location).resolve() for name, location in entries
            if not RUNTIME_PATTERN.match(name)}


def copy_license(library_path: Path, output_directory: Path) -> None:
    """Copies the copyright file of the library's Debian package, if it has one."""
    if not shutil.which("dpkg-query"):
        return
    result = subprocess.run(["dpkg-query", "--search", f"*/{library_path.name}"],
                            capture_output=True, text=True)
    package = result.stdout.partition(":")[0]
    if package and (source_path := Path("/usr/share/doc", package, "copyright")).exists():
        shutil.copyfile(source_path, output_directory / package)


def bundle_libraries(package_directory: Path) -> None:
    library_directory = package_directory / "libs"
    shutil.rmtree(library_directory, ignore_errors=True)
    (library_directory / "licenses").mkdir(parents=True)
    paths = [path for path in package_directory.rglob("*") if path.is_file() and is_elf_file(path)]
    sources = {CURL_NAME: Path(read_output("c++", f"-print-file-name={CURL_NAME}")).resolve()}
    # The Parquet module has its own libraries, and shares only OpenSSL and libcurl.
    for path in [sources[CURL_NAME], *(path for path in paths if path.parent.name != "parquet")]:
        sources.update(find_dependencies(path))
    new_names = {name: name if name == CURL_NAME else name.replace(".so", "-spotps.so", 1)
                 for name in sources}
    for name, source_path in sources.items():
        paths.append(shutil.copyfile(source_path, library_directory / new_names[name]))
        read_output("patchelf", "--set-soname", new_names[name], paths[-1])
        copy_license(source_path, library_directory / "licenses")
    for path in paths:
        for name in read_output("patchelf", "--print-needed", path).split():
            if name in new_names and not (path.parent / name).exists():
                read_output("patchelf", "--replace-needed", name, new_names[name], path)
        relative_path = os.path.relpath(library_directory, path.parent)
        # DT_RUNPATH would disable the interpreter's DT_RPATH, where conda has its libstdc++.
        read_output("patchelf", "--force-rpath", "--set-rpath", f"$ORIGIN:$ORIGIN/{relative_path}",
                    path)


if __name__ == "__main__":
    bundle_libraries(Path(sys.argv[1]))
