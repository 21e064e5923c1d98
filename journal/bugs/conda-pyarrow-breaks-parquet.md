# A Python process cannot both import conda's pyarrow and read Parquet through spotps

- **Status:** fixed
- **Severity:** 2
- **Area:** Clients
- **Found by:** the tester of the clients and connectors
- **Test:** `tests/cluster/clients/test_client_contracts.py::test_parquet_is_read_beside_the_arrow_of_conda`

## Findings

- **Trigger:** a conda-forge environment with Python 3.11 and pyarrow 25; `import pandas` imports it too. Then `read_examples` on Parquet. A custom job's worker loads the same module.
- **Actual:** `cannot load the Parquet module: libarrow.so.1700: undefined symbol: _ZNK3Aws2S38S3Client11ListBucketsEv`. In the other order,
  `import pyarrow` fails with an undefined symbol. Both were seen with the real packages. The test loads the `libarrow.so` of
  `make install-optional`'s pyarrow with ctypes instead, because that environment has Python 3.13.
- **Runs:** 3 of 3. **Control:** no other Arrow in the process.

## Cause and fix

Both Arrows need `libaws-cpp-sdk-*.so`, whose sonames have no version, so the first one loaded served both. The build now copies
Arrow's libraries under private sonames, and the packages install those copies. That replaces the aliases for snappy and gflags.

The process then crashed in Protobuf: its parser's tables are `STB_GNU_UNIQUE` symbols, which the two versions shared. The copies
have weak symbols instead. Both orders also work with the real pyarrow 25, for five compression codecs.

**Cost:** the build needs `patchelf`, and its directory takes 116 MB more.
