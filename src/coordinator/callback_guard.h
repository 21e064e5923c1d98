#pragma once

#include <memory>
#include <utility>

namespace spotps::coordinator {

// A member of an object that can be destroyed before its callbacks run. Not thread-safe.
class CallbackGuard {
 public:
  CallbackGuard() = default;
  CallbackGuard(const CallbackGuard&) = delete;
  CallbackGuard& operator=(const CallbackGuard&) = delete;

  // Returns a callback that does nothing once this guard is destroyed.
  template <typename Callback>
  auto wrap(Callback callback) const {
    return [token = std::weak_ptr(token_),
            callback = std::move(callback)](auto&&... arguments) mutable {
      if (!token.expired()) callback(std::forward<decltype(arguments)>(arguments)...);
    };
  }

 private:
  std::shared_ptr<bool> token_ = std::make_shared<bool>();
};

}  // namespace spotps::coordinator
