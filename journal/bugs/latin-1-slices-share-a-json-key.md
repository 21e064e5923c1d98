# Slices whose names differ only in Latin-1 letters shared one key in JSON

- **Status:** fixed
- **Severity:** 2
- **Area:** Evaluation
- **Found by:** an independent test of 0.5.0
- **Test:** `tests/cluster/models/test_unusual_names.py::test_latin_1_slices_have_distinct_keys`

Invalid UTF-8 became U+FFFD, so two slices had one key, and a parser kept only the last one's figures.
`format_json` now writes each byte above 127 of such a key as `\xNN`, for labels too. A slice's own backslashes are already doubled, so no valid name has that key.
