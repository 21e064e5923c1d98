"""What the Python module requires of the libraries that a wheel does not bundle."""

import re
from pathlib import Path

import pytest

import spotps._native

GCC_11_VERSION = 29  # Of GLIBCXX_3.4.x.


@pytest.mark.xfail(strict=False, raises=AssertionError,  # A build with GCC 11 passes.
                   reason="journal/bugs/wheel-fails-with-older-conda-libstdcxx.md")
def test_module_needs_no_newer_libstdcxx_than_that_of_gcc_11():
    versions = re.findall(rb"GLIBCXX_3\.4\.(\d+)", Path(spotps._native.__file__).read_bytes())
    assert max(map(int, versions)) <= GCC_11_VERSION
