# A burst of long rows pauses the job if the text is compressed

- **Status:** fixed
- **Severity:** 3
- **Area:** Input
- **Found by:** the tester of resource limits
- **Test:** `tests/cluster/input/test_input_limits.py::test_burst_of_long_rows_in_compressed_text_trains`

Positions in converted and Parquet files are rows, so a unit had 4,096 rows of any length, and 2,300 rows of 65,536 features exceeded its limit of
2^27. The message advised `spotps convert`, which does not help.

**Fix:** `data::LongRows` lists the blocks of local binary files and the row groups of local Parquet files with lists, and decodes them, densest first.
The planner halves the units until any unit's range has at most 2^26 rows and features, and multiplies the partitions to match, so that runs merge the units
again. The message advises `--unit-size`. [The inputs that are not scanned](burst-pauses-remote-input.md) still pause.

**Cost:** planning decodes up to 2^26 features of local Parquet with lists, and up to 2^28 of unusually dense ranges. A job with such a burst has smaller
units than `--unit-size` asks for. The script's job takes 18 s on three shared cores, and its conversion still takes 2.6 GB.
