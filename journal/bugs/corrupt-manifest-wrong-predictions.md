# One flipped bit in model.json gives wrong predictions without an error

- **Status:** fixed
- **Severity:** 2
- **Area:** Built-in models
- **Found by:** the tester of stress and limits
- **Test:** `tests/unit/models/model_manifest_test.cc` (`NoFlippedBitChangesTheMetadata`, `ManifestWithoutAChecksumMustHaveTheShardCountOfItsParts`)

With `shard_count` 25 instead of 24, every key was looked up in the wrong shard. The parts had checksums, and
`model.json` had none.

It now has a `checksum`, which every reader verifies. That covers the text rather than the parsed message, so
it depends on no library's serialization, and it leaves out white space. A released model has none. For those,
`StoredModel::open` checks that the first 256 keys of each part belong to its shard; a changed column name in
one still cannot be detected.

**Cost:** an added field of the model format. Releases before 0.4.0 refuse it as unknown, so programs that
read models must be upgraded first.
