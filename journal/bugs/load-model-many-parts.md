# A published model with more than about 65,000 parts cannot be loaded

- **Status:** fixed
- **Severity:** 3
- **Area:** Built-in models
- **Found by:** the tester of the clients
- **Test:** `tests/unit/models/model_manifest_test.cc` (`ModelMayHaveMorePartsThanAProcessHasMappings`)

457 tables on 144 shards were published, and `load_model` and `export` failed with "Cannot allocate memory".
`StoredModel::open` mapped every part, and Linux allows 65,530 mappings.

It now copies each part that is smaller than 1/8,192 of the model, so at most 8,192 stay mapped. All readers
of whole models use that function.

**Cost:** the copied parts take memory instead of page cache: the whole model, if it has over 8,192 parts of
equal size.
