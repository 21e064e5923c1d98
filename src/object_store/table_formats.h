#pragma once

#include <absl/functional/function_ref.h>

#include <string>
#include <vector>

#include "base/errors.h"

namespace spotps::object_store {

// Looks up the entries that identify a table format. Directories end with a slash. One that is
// absent, or that this process may not list, is empty.
class MarkerLookup {
 public:
  virtual ~MarkerLookup() = default;

  // If directory may not be listed, it is recognized by any of marker_file_names that may be read.
  virtual Result<bool> has_directory(const std::string& directory,
                                     const std::vector<std::string>& marker_file_names) = 0;

  // Returns the names in directory that start with prefix. If directory may not be listed, returns
  // those of marker_file_names that may be read.
  virtual Result<std::vector<std::string>> list_names(
      const std::string& directory, const std::string& prefix,
      const std::vector<std::string>& marker_file_names) = 0;
};

// Returns the root of a table that the file would belong to, if is_denied holds for the directory
// of that table's log, and otherwise "". Such a root is above NAME=VALUE directories, or above
// data/.
std::string find_hidden_table_root(const std::string& location,
                                   absl::FunctionRef<bool(const std::string&)> is_denied);

// Returns kInvalidArgument if one of the files, which are absolute paths or s3:// URLs, belongs to
// a Delta Lake, Hudi or Iceberg table, if Databricks has not committed it or has replaced it, or
// if Spark's streaming file sink has not committed it. Such directories retain deleted and
// overwritten rows.
Status check_files_are_not_in_tables(const std::vector<std::string>& locations,
                                     MarkerLookup& markers);

}  // namespace spotps::object_store
