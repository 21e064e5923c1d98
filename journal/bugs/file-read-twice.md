# A file that `--data` reaches by two paths is trained on twice

- **Status:** fixed
- **Severity:** 1
- **Area:** Input
- **Found by:** the tester of the input
- **Test:** `tests/cluster/input/test_input_identity.py::test_file_with_several_paths_is_read_once`

Duplicates were removed by the text of the path, so a link `latest` or a `./` doubled a day. A local file is now
identified by its device and inode, with its size and time as a guard against file systems that reuse inodes. Of
several paths, the one closest to the canonical path stays: a link such as `current` would otherwise move the day
in the order, and lose its partition.

The listing itself is unchanged, so a released command still recognizes its published model.

**Cost:** one more `stat` for each local file. Links no longer repeat a file; `--epochs` does.
