# Cells and changes that the sample does not show are misread

- **Status:** open
- **Severity:** 2
- **Area:** Input
- **Found by:** a review of the manual of 0.5.0
- **Test:** none
- **Known issue:** Column types and a warm start's checks come from samples. An unsampled `$1.50` or `1,5` becomes a category, and rounded identifiers or a changed LIBSVM index go unnoticed; see [Input formats](../../docs/input-formats.md).

The manual states each case. No fix has been tried, and nobody has yet reviewed whether one exists.
