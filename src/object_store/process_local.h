#pragma once

#include <pthread.h>

namespace spotps::object_store {

// Returns the process's instance of T. It is never destroyed, because threads may outlive static
// destructors. The child of a fork gets a new one, because it lacks the parent's threads.
template <typename T>
T& get_process_local() {
  static T* instance = [] {
    pthread_atfork(nullptr, nullptr, [] { instance = new T; });
    return new T;
  }();
  return *instance;
}

}  // namespace spotps::object_store
