# A Python process cannot both import conda's pyarrow and read Parquet through spotps

- **Status:** open
- **Severity:** 2
- **Area:** Clients
- **Found by:** the tester of the clients and connectors
- **Test:** `tests/cluster/test_client_contracts.py::test_parquet_is_read_beside_the_arrow_of_conda`
- **Known issue:** A Python process that imports conda's pyarrow, as pandas does, cannot also read Parquet through spotps.

## Findings

- **Trigger:** a conda-forge environment with Python 3.11 and pyarrow 25; `import pandas` imports it too. Then `read_examples` on Parquet. A custom job's worker loads the same module.
- **Actual:** `cannot load the Parquet module: libarrow.so.1700: undefined symbol: _ZNK3Aws2S38S3Client11ListBucketsEv`. In the other order,
  `import pyarrow` fails with an undefined symbol. Both were seen with the real packages. The test loads the `libarrow.so` of
  `make install-optional`'s pyarrow with ctypes instead, because that environment has Python 3.13.
- **Cause (read):** both Arrows need `libaws-cpp-sdk-*.so`, whose sonames have no version, so the first one loaded serves both. `src/arrow_module/CMakeLists.txt`
  has aliases only for snappy and gflags. `tools/copy-arrow-libraries` keeps these sonames in the wheel and the `.deb` (not run).
- **Runs:** 3 of 3. **Control:** no other Arrow in the process.

No fix was tried. **Cost:** none.
