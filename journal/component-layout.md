# One directory, library and namespace per component

## Problem

All code was in `namespace spotps`. `CoordinatorLink` (client and server), `HttpResponse` (input and
the dashboard) and `BlockHeader` (slices and binary input) each had two definitions. That violates the
one-definition rule. Release builds hid it by inlining the implicit destructors. `models/` also held the
planner and the submitter, and `coordinator/` held etcd's supervision and the dashboard.

## Options

| Option | Result |
|---|---|
| Rename the three types | Fixes the instances. The next duplicate is as silent as these were. |
| Namespaces, with `using namespace` for lower layers | A small diff, but a reader cannot tell which layer a name is from. |
| Namespaces, with qualified names | Chosen. `tests/layout` rejects a file that opens another component's namespace. |

## Details

- `make_error` stays in `spotps`, beside the public `Status` that it builds.
- File access used the manifest's `InputFile` message, which would have made `object_store` depend on
  `data`. It now has its own three-field `FileInfo`.
- `model.json` contains the input schema and the model's settings, so its reader stays in
  `models/store`. Only the format of a part moved to `table`.
- The coordinator depended on the client library only through the dashboard. It no longer links it.
