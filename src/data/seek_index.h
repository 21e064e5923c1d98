#pragma once

#include <atomic>
#include <chrono>
#include <map>
#include <memory>
#include <mutex>

#include "data/manifest.pb.h"
#include "data/seek_hint.h"
#include "data/seek_points.pb.h"

namespace spotps::data {

// A reader records a seek point after this many bytes of text. One of gzip takes about 20 KB.
inline constexpr uint64_t kSeekPointInterval = 64 << 20;

// Returns the SeekPoint.file_hash of file.
uint64_t hash_file(const pb::InputFile& file);

// The seek points that the readers of some units share. Thread-safe.
class SeekIndex {
 public:
  using Point = std::shared_ptr<const pb::SeekPoint>;

  // Ignores a hint of another format, and points that this process cannot resume from.
  explicit SeekIndex(const SeekHint& hint = {}, bool allows_standby_decoder = false);

  // Returns whether another worker decodes up to the points that are slow to resume from.
  bool allows_standby_decoder() const { return allows_standby_decoder_; }

  void record_large_zstd_file() { has_large_zstd_file_ = true; }
  // Returns whether a reader has decoded part of a file that may need such a worker.
  bool has_large_zstd_file() const { return has_large_zstd_file_; }

  // The time for which paced passes have waited for the store, since the last reset.
  void add_wait_time(std::chrono::nanoseconds time) { wait_nanoseconds_ += time.count(); }
  std::chrono::nanoseconds get_wait_time() const {
    return std::chrono::nanoseconds(wait_nanoseconds_.load());
  }
  void reset_wait_time() { wait_nanoseconds_ = 0; }

  // Returns the file's last point at or before row_index, or null.
  Point find_point(uint64_t file_hash, uint64_t row_index) const;

  // Adds the last point before a row that was read.
  void add_used_point(const Point& point);

  // Returns the points that were used since the previous call, and drops all others. If there are
  // none, returns an empty hint and drops nothing.
  SeekHint take_hint();

 private:
  using Points = std::map<std::pair<uint64_t, uint64_t>, Point>;  // By file hash and row index.

  const bool allows_standby_decoder_;
  std::atomic<bool> has_large_zstd_file_ = false;
  std::atomic<int64_t> wait_nanoseconds_ = 0;
  mutable std::mutex mutex_;
  Points points_;
  Points used_points_;
};

}  // namespace spotps::data
