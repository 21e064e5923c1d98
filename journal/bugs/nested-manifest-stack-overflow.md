# A deeply nested value in model.json kills its readers with SIGSEGV

- **Status:** fixed
- **Severity:** 3
- **Area:** Built-in models
- **Found by:** the tester of stress and limits
- **Test:** `tests/unit/models/model_manifest_test.cc` (`DeeplyNestedValueIsRefused`)

A `format_version` of 200,000 nested lists overflowed the stack, because `check_format` copied and printed it
recursively.

That check now drops nested values while it parses. The strict parser that follows has its own limit of depth,
which the test checks in five fields.

**Cost:** none.
