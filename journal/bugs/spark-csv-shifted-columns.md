# A Spark CSV file whose last column is mostly null is read with shifted columns

- **Status:** fixed
- **Severity:** 1
- **Area:** Input
- **Found by:** the tester of the input
- **Test:** `tests/unit/data/dialects_test.cc`: `BackslashEscapesBeforeAnEmptyLastCellAreNoTrailingSeparator`

The header's sampler split rows without Spark's escapes, found one cell too many, and recorded a trailing
separator. The parser then rejected the right split. The sampler now tries the parser's syntaxes in the parser's
order, against the same column count. That also covers the checks of the first label and of a header despite
`--columns`.

**Cost:** none. A model that was trained on the shifted columns must be trained again.
