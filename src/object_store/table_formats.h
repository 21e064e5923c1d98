#pragma once

#include <string>
#include <vector>

#include "base/errors.h"

namespace spotps::object_store {

inline constexpr const char* kDeltaLogDirectory = "_delta_log/";

// Looks up the entries that identify a table format. Directories end with a slash. One that is
// absent, or that this process may not list, is empty.
class MarkerLookup {
 public:
  virtual ~MarkerLookup() = default;

  // If directory may not be listed, it is recognized by any of usual_names that may be read.
  virtual Result<bool> has_directory(const std::string& directory,
                                     const std::vector<std::string>& usual_names) = 0;

  // Returns the names in directory that start with prefix; for an empty prefix, possibly only the
  // first page of a listing. If directory may not be listed, returns those of usual_names that may
  // be read.
  virtual Result<std::vector<std::string>> list_names(
      const std::string& directory, const std::string& prefix,
      const std::vector<std::string>& usual_names) = 0;
};

// Returns the directory above the innermost NAME=VALUE directories of a file, or its own directory.
std::string find_partition_root(const std::string& location);

// Returns kInvalidArgument if one of the files, which are absolute paths or s3:// URLs, belongs to
// a Delta Lake, Hudi or Iceberg table, or if Databricks has not committed it or has replaced it.
// Such directories retain deleted and overwritten rows.
Status check_files_are_not_in_tables(const std::vector<std::string>& locations,
                                     MarkerLookup& markers);

}  // namespace spotps::object_store
