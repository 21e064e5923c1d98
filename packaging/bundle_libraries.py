"""Usage: bundle_libraries.py PACKAGE_DIRECTORY

Copies the shared libraries that the package's ELF files need into its libs/, with their licenses.
The copies get names of their own, so that they never stand in for another package's libraries.
"""

import os
import re
import shutil
import struct
import subprocess
import sys
from pathlib import Path

# The C and C++ runtimes, which the manylinux policy leaves to the system.
RUNTIME_PATTERN = re.compile(r"(ld-linux.*|lib(c|m|dl|rt|pthread|resolv|gcc_s|stdc\+\+))\.so")
# spotps loads it with dlopen, by this name.
CURL_NAME = "libcurl.so.4"
# spotps loads it with dlopen too, but by the name of its copy.
ONEDNN_NAME = "libdnnl.so.2"
# std::condition_variable::wait, whose new version differs only in permitting pthread_cancel.
WAIT_SYMBOL = "_ZNSt18condition_variable4waitERSt11unique_lockISt5mutexE"
NEW_WAIT_VERSION = "GLIBCXX_3.4.30"
OLD_WAIT_VERSION = "GLIBCXX_3.4.11"
OLD_WAIT_VERSION_HASH = 0x0297F861  # Its ELF hash.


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


def bind_old_wait_version(path: Path) -> None:
    """Makes an ELF file load with the libstdc++ of GCC 11, if only WAIT_SYMBOL needs that of 12."""
    symbols = read_output("readelf", "--wide", "--dyn-syms", path)
    if re.findall(rf"(\S+)@{re.escape(NEW_WAIT_VERSION)}", symbols) != [WAIT_SYMBOL]:
        return
    offsets = {name: int(offset, 16) for name, offset in re.findall(
        r"\] (\.\S+) +\S+ +\w+ (\w+)", read_output("readelf", "--wide", "--sections", path))}
    (entry_offset,) = re.findall(rf"(0x\w+): .* {re.escape(NEW_WAIT_VERSION)} ",
                                 read_output("readelf", "--version-info", path))
    with path.open("r+b") as file:
        file.seek(offsets[".gnu.version_r"] + int(entry_offset, 16))  # Of an Elf64_Vernaux.
        file.write(struct.pack("=I", OLD_WAIT_VERSION_HASH))
        (name_offset,) = struct.unpack("=4xI", file.read(8))
        file.seek(offsets[".dynstr"] + name_offset)
        file.write(OLD_WAIT_VERSION.encode())


def bundle_libraries(package_directory: Path) -> None:
    library_directory = package_directory / "libs"
    shutil.rmtree(library_directory, ignore_errors=True)
    (library_directory / "licenses").mkdir(parents=True)
    paths = [path for path in package_directory.rglob("*") if path.is_file() and is_elf_file(path)]
    sources = {name: Path(read_output("c++", f"-print-file-name={name}")).resolve()
               for name in (CURL_NAME, ONEDNN_NAME)}
    # The Parquet module has its own libraries, and shares only OpenSSL and libcurl.
    for path in [*sources.values(), *(path for path in paths if path.parent.name != "parquet")]:
        sources.update(find_dependencies(path))
    new_names = {name: name if name == CURL_NAME else name.replace(".so", "-spotps.so", 1)
                 for name in sources}
    for name, source_path in sources.items():
        paths.append(shutil.copyfile(source_path, library_directory / new_names[name]))
        read_output("patchelf", "--set-soname", new_names[name], paths[-1])
        copy_license(source_path, library_directory / "licenses")
    for path in paths:
        bind_old_wait_version(path)
        for name in read_output("patchelf", "--print-needed", path).split():
            if name in new_names and not (path.parent / name).exists():
                read_output("patchelf", "--replace-needed", name, new_names[name], path)
        relative_path = os.path.relpath(library_directory, path.parent)
        # DT_RUNPATH would disable the interpreter's DT_RPATH, where conda has its libstdc++.
        read_output("patchelf", "--force-rpath", "--set-rpath", f"$ORIGIN:$ORIGIN/{relative_path}",
                    path)


if __name__ == "__main__":
    bundle_libraries(Path(sys.argv[1]))
