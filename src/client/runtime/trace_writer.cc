#include "client/runtime/trace_writer.h"

#include <unistd.h>

#include <algorithm>
#include <chrono>

#include "base/file_system.h"

namespace spotps::client {
namespace {

std::string_view get_event_name(AttemptEvent event) {
  switch (event) {
    case AttemptEvent::kGranted:
      return "granted";
    case AttemptEvent::kStarted:
      return "started";
    case AttemptEvent::kPullStarted:
      return "pull_started";
    case AttemptEvent::kPullFinished:
      return "pull_finished";
    case AttemptEvent::kPushStarted:
      return "push_started";
    case AttemptEvent::kStaged:
      return "staged";
    case AttemptEvent::kRevoked:
      return "revoked";
    case AttemptEvent::kSaved:
      return "committed";
    case AttemptEvent::kRejected:
      return "rejected";
    case AttemptEvent::kReleased:
      return "released";
    case AttemptEvent::kFailed:
      return "failed";
    case AttemptEvent::kUnknown:
      break;
  }
  return "unknown";
}

}  // namespace

Result<TraceWriter> TraceWriter::open(const std::string& directory, std::string worker_name) {
  RETURN_IF_ERROR(base::get_posix_file_system().create_directories(directory));
  std::ranges::replace(worker_name, '/', '_');
  const std::string path = fmt::format("{}/{}.{}.tsv", directory, worker_name, getpid());
  std::FILE* file = std::fopen(path.c_str(), "ae");
  if (file == nullptr) return make_errno_error("open", path);
  std::setvbuf(file, nullptr, _IONBF, 0);
  TraceWriter writer;
  writer.file_.reset(file, std::fclose);
  return writer;
}

void TraceWriter::write_attempt_event(const Grant& grant, AttemptEvent event) const {
  for (uint32_t index = 0; index < grant.unit_count; ++index) {
    write_event(get_event_name(event), {grant.attempt_id, grant.get_unit(index)});
  }
}

void TraceWriter::write_event(std::string_view event, const Grant& grant) const {
  if (!file_) return;
  const std::string line =
      fmt::format("{:.6f}\t{:.6f}\t{}\t{}\t{}\t{}\n",
                  base::to_seconds(std::chrono::steady_clock::now().time_since_epoch()),
                  base::to_seconds(std::chrono::system_clock::now().time_since_epoch()), event,
                  grant.attempt_id, grant.unit.partition, grant.unit.clock);
  // A diagnostic that cannot be written must not stop training.
  std::fwrite(line.data(), 1, line.size(), file_.get());
}

}  // namespace spotps::client
