# An installed C++ client cannot read Parquet

- **Status:** fixed
- **Severity:** 3
- **Area:** Clients
- **Found by:** the tester of the clients and connectors
- **Test:** `tests/cluster/deployment/test_wheel_requirements.py::test_installed_client_has_the_parquet_module`

After the manual's `cmake --install build --component client`, a worker failed every unit of a Parquet job, which paused. Only the undocumented component
`parquet` had the module.

**Fix:** the component `client` installs it too.

**Cost:** the installation includes Arrow's libraries.
