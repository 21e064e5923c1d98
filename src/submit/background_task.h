#pragma once

#include <future>
#include <stop_token>

#include "submit/submitter_options.h"

namespace spotps::submit {

// Runs a function on a thread of its own, with a copy of the options whose stop token is also
// stopped by the destructor.
template <typename Value>
class BackgroundTask {
 public:
  BackgroundTask(SubmitterOptions options, std::function<Value(const SubmitterOptions&)> function)
      : stop_forwarder_(options.stop_token, [this] { stop_source_.request_stop(); }) {
    options.stop_token = stop_source_.get_token();
    future_ = std::async(std::launch::async, std::move(function), std::move(options));
  }

  BackgroundTask(const BackgroundTask&) = delete;
  BackgroundTask& operator=(const BackgroundTask&) = delete;
  ~BackgroundTask() { stop_source_.request_stop(); }

  // Returns false after take_value.
  bool has_value() const {
    return future_.valid() &&
           future_.wait_for(std::chrono::seconds(0)) == std::future_status::ready;
  }

  // Waits for the function. Call it at most once.
  Value take_value() { return future_.get(); }

 private:
  std::stop_source stop_source_;
  std::stop_callback<std::function<void()>> stop_forwarder_;
  std::future<Value> future_;
};

}  // namespace spotps::submit
