# One invalid label in a converted file pauses the job, whatever `--max-bad-rows` is

- **Status:** open
- **Severity:** 1
- **Area:** Input
- **Found by:** the tester of the clients and connectors
- **Test:** `tests/cluster/test_input_consistency.py::test_invalid_label_of_converted_file_is_skipped`
- **Known issue:** `--max-bad-rows` does not skip a label other than 0, 1 or -1 in a converted file; repair the text and convert it again.

## Findings

- **Trigger:** a click log with one label `2`. `spotps convert --max-bad-rows 10` keeps that row, because it reads real labels.
  Then `train --max-bad-rows 10` on the converted file.
- **Actual:** the job pauses in mid-training (status 4) with "row N has label 2; expected 0, 1 or -1". A resume with a larger
  `--max-bad-rows` pauses again, and a repaired file is a changed file, so the job can never continue. If planning samples the row, it fails with 1.
- **Expected:** the row is skipped and counted, as in the text file.
- **Cause (from reading; the control agrees):** `BinaryReader::deliver_rows` (`src/data/binary/binary_reader.cc`) returns the label's error without using `bad_row_budget`.
- **Runs:** 3 of 3. **Control:** the job reads the text file.

No fix was tried. **Cost:** none.
