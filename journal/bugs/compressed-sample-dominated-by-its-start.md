# The start of a compressed file dominates the sample that types its columns

- **Status:** fixed
- **Severity:** 3
- **Area:** Input
- **Found by:** the tester of the input fixes
- **Test:** `tests/cluster/input/test_converted_types.py::test_compressed_file_has_the_sample_of_its_text`

A price that was `unknown` in the first 10% of the rows was numeric in a plain file and categorical in its gzip, and so were sorted prices.
A version column of `1.5`, and later `2.0.1`, was refused only as gzip. The sample was 2 MB of the start and at most 0.5 MB of the rest.
The rest came from a first conversion, which parsed with the start's types and could fail.

**Fix:** a compressed CSV file that is converted has exactly the sample of its text. One decompression finds the text's size, and a second
reads the plain file's byte ranges. No file is converted twice any more. [A larger remote file](remote-compressed-file-typed-from-its-start.md) is still sampled in its first 8 MiB,
because planning does not download it.

On 1,000,000 synthetic rows sorted by a log-normal price, the gzip's validation log-loss was 0.60384. It is now 0.60245, as for zstd and for the
converted plain file. The plain file itself, which is split by bytes and not by rows, has 0.60231.

**Cost:** two more decompressions of the sampled files (8, and one of each other header), and two more downloads if `convert` reads them from a URL.
Converting one gzip of 432 MB of text took 7.6, 9.0 and 8.4 s on four loaded cores, against 3.8, 5.6 and 5.1 s with 0.3.0.
Criteo, LIBSVM and scored input are not affected.
