# A model of text lists accepts lists with another separator

- **Status:** fixed
- **Severity:** 1
- **Area:** Input
- **Found by:** an independent test of 0.5.0
- **Test:** `tests/cluster/input/test_cell_shapes.py::test_list_with_another_separator_is_refused`

After `5|41|9`, the cell `5,41,9` was one element: `predict` had the loss 0.693 instead of 0.605, and a warm start 20,110 keys instead of 110. Only stored lists recorded their separators.

A text list records the customary separators that no element has, and a night without split cells keeps the record, also that of a Parquet model. Planning refuses a file that has such a character and no split cell.
The check of each row that stored lists have would refuse a new element such as `video games` in a sound file, so only `Predictor`, which sees no other cell, applies it, [if the model has a part of the text](predictor-refuses-new-list-element.md).

**Cost:** `Predictor` needs an unknown single element with such a character as a list, if one of its parts is a known element. Files that planning does not sample, and uncustomary separators such as `^`, are not checked.
