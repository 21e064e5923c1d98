#pragma once

#include <cstdio>
#include <memory>
#include <string>
#include <string_view>

#include "client/worker_session.h"

namespace spotps::client {

// Appends one line for each event to a file, unbuffered so that it survives SIGKILL. The columns
// are tab-separated: CLOCK_MONOTONIC seconds, Unix seconds, event, attempt_id, partition, clock.
// A default-constructed writer discards its events.
class TraceWriter {
 public:
  // Opens <directory>/<worker_name>.<pid>.tsv, creating the directory if needed.
  static Result<TraceWriter> open(const std::string& directory, std::string worker_name);

  void write_attempt_event(const Grant& grant, AttemptEvent event) const;

  // An event of the whole worker has 0 in the last three columns.
  void write_event(std::string_view event, const Grant& grant = {}) const;

 private:
  std::shared_ptr<std::FILE> file_;
};

}  // namespace spotps::client
