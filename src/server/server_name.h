#pragma once

#include <string>
#include <vector>

#include "base/file_system.h"

// The file in a data directory that records the name of its server.

namespace spotps::server {

struct ServerName {
  std::string name;
  // If false, the directory has job files of a release that recorded no name. They may be another
  // server's, so record_server_name must wait until the job has confirmed the name.
  bool is_recorded = false;
  std::vector<uint64_t> stored_job_ids;
};

// Deletes the temporary files that a crash has left at the top of data_directory. Requires that no
// server is running on it.
Status remove_temporary_files(base::FileSystem& file_system, const std::string& data_directory);

// Returns the recorded name, else requested_name unless it is empty, else default_name. Records the
// name if data_directory has no job files. Returns kFailedPrecondition if requested_name differs
// from the recorded name.
Result<ServerName> resolve_server_name(base::FileSystem& file_system,
                                       const std::string& data_directory,
                                       const std::string& requested_name,
                                       const std::string& default_name);

Status record_server_name(base::FileSystem& file_system, const std::string& data_directory,
                          const std::string& name);

}  // namespace spotps::server
