#pragma once

#include <string>
#include <vector>

#include "base/errors.h"

namespace spotps::data {

// Copies pipes to unnamed files in $TMPDIR, because input is read by byte range.
class PipeSpool {
 public:
  PipeSpool() = default;
  PipeSpool(const PipeSpool&) = delete;
  PipeSpool& operator=(const PipeSpool&) = delete;
  ~PipeSpool();

  // Reads each location that is "-", a pipe, a socket or a terminal to its end, and replaces it
  // with a path that is valid in this process for the lifetime of the spool.
  Status replace_pipes(std::vector<std::string>& locations);

  // Returns status with the original locations in its message.
  Status restore_locations(const Status& status) const;

 private:
  struct SpoolFile {
    int descriptor;
    std::string location;
  };

  std::vector<SpoolFile> files_;
};

}  // namespace spotps::data
