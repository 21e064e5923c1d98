#include "models/serving/fork_guard.h"

#include <pthread.h>

namespace spotps::models {
namespace {

// The default kind prefers readers, so overlapping guards would delay a fork for ever.
constexpr pthread_rwlock_t kUnlocked = PTHREAD_RWLOCK_WRITER_NONRECURSIVE_INITIALIZER_NP;
pthread_rwlock_t fork_lock = kUnlocked;

// The child lacks the threads that wait for the lock.
[[maybe_unused]] const int kRegistrationResult =
    pthread_atfork([] { pthread_rwlock_wrlock(&fork_lock); },
                   [] { pthread_rwlock_unlock(&fork_lock); }, [] { fork_lock = kUnlocked; });

}  // namespace

ForkGuard::ForkGuard() { pthread_rwlock_rdlock(&fork_lock); }

ForkGuard::~ForkGuard() { pthread_rwlock_unlock(&fork_lock); }

}  // namespace spotps::models
