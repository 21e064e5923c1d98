#pragma once

#include <pthread.h>

#include <atomic>
#include <memory>

namespace spotps::object_store {

// Returns the process's instance of T. It is never destroyed, because threads may outlive static
// destructors. The child of a fork gets a new one, because it lacks the parent's threads. Threads
// that race for the first call each construct a T, of which one is kept.
template <typename T>
T& get_process_local() {
  static constinit std::atomic<T*> instance = nullptr;
  T* current_instance = instance.load();
  if (current_instance != nullptr) return *current_instance;
  // The handler must be async-signal-safe: another thread may hold a lock of libc during the fork.
  pthread_atfork(nullptr, nullptr, [] { instance = nullptr; });
  std::unique_ptr<T> new_instance(new T);
  return instance.compare_exchange_strong(current_instance, new_instance.get())
             ? *new_instance.release()
             : *current_instance;
}

}  // namespace spotps::object_store
