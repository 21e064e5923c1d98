# A model of separately converted files lacks the keys of their text

- **Status:** fixed
- **Severity:** 2
- **Area:** Input
- **Found by:** the tester of the clients and connectors
- **Test:** `tests/cluster/input/test_converted_types.py::test_model_of_converted_files_has_the_keys_of_their_text`, `test_converted_files_with_two_keys_for_one_cell_are_refused`, `test_converted_file_is_scored_as_its_text_or_refused`

A column was empty in the first converted file, and had `Y`/`N` or timestamps with `T` in the second. The model scored the converted rows 0.09 and 0.91,
and their text 0.43 and 0.47, as in 0.3.0. It stored the first file's types, although each conversion had inferred its own.

**Fix:** `TypeMerger` gives a column the normalizations that all files with values share. If another one has changed a key, as the file's marks of its
reading version show, one cell has two keys and the input is refused. Scoring makes the same check. The first detected list separator is kept too.

**Cost:** such files must be converted in one command or with `--model`. A converted file has no text, so two cases are not detected, and the manual
states them: `1` against `true` in a column that is boolean in only one of them, and `NA` in a file that has no number beside it.
