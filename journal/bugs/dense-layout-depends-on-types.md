# A Dense table loads into a module of the same names and shapes with its values permuted

- **Status:** fixed
- **Severity:** 2
- **Area:** Clients
- **Found by:** the tester of the clients
- **Test:** `tests/cluster/clients/test_dense_state.py::test_loading_depends_only_on_names_and_shapes`

`attach_model` on a scripted copy of the module gave wrong values in every tensor. The positions depended on the submodules'
classes and on the buffers' types, and the header covered only names and shapes.

The header of version 3 records which parameters are layers' weights, the type of each buffer, and a digest of the positions. The
reader takes its layout from it, and raises `ValueError` if the digest still differs, which takes shared parameters. A header of
version 2 lacks these facts, so such a table still needs the classes that trained it, until a warm start converts it.

**Cost:** Dense tables have format version 3, which 0.3.0 cannot load.
