spotps_add_library(table spotps_protocol spotps_object_store)
# GCC vectorizes a selection among floats only if their comparison cannot trap. No result changes.
set_source_files_properties(narrow_rows.cc window_optimizer.cc PROPERTIES COMPILE_OPTIONS -fno-trapping-math)
