#include <gtest/gtest.h>
#include <pthread.h>
#include <ucontext.h>

#include <atomic>
#include <csignal>
#include <thread>

#include "models/dcn/matrix_product.h"
#include "models/dcn/onednn_library.h"

namespace spotps::models::dcn {
namespace {

uintptr_t stack_begin = 0;
size_t stack_size = 0;
std::atomic<int> signal_count = 0;
std::atomic<int> foreign_stack_count = 0;

void check_stack_pointer(int /*signal_number*/, siginfo_t* /*info*/, void* context) {
  const uintptr_t stack_pointer = static_cast<ucontext_t*>(context)->uc_mcontext.gregs[REG_RSP];
  if (stack_pointer - stack_begin > stack_size) ++foreign_stack_count;
  ++signal_count;
}

// Returns how many signals interrupted products while the stack pointer was outside the stack. The
// handler has its own stack, so that they corrupt nothing.
template <typename Element>
int count_signals_on_foreign_stacks() {
  constexpr size_t kSize = 256;
  constexpr int kSignalCount = 200;
  pthread_attr_t attributes;
  void* stack_address = nullptr;
  pthread_getattr_np(pthread_self(), &attributes);
  pthread_attr_getstack(&attributes, &stack_address, &stack_size);
  pthread_attr_destroy(&attributes);
  stack_begin = reinterpret_cast<uintptr_t>(stack_address);
  signal_count = foreign_stack_count = 0;

  std::vector<char> handler_stack(1 << 20);
  const stack_t alternate_stack = {.ss_sp = handler_stack.data(), .ss_size = handler_stack.size()};
  stack_t previous_stack{};
  sigaltstack(&alternate_stack, &previous_stack);
  struct sigaction action = {};
  action.sa_sigaction = check_stack_pointer;
  action.sa_flags = SA_SIGINFO | SA_ONSTACK | SA_RESTART;
  sigaction(SIGUSR1, &action, nullptr);
  {
    const std::jthread sender([target = pthread_self()] {
      for (int count = 0; count < kSignalCount; ++count) {
        pthread_kill(target, SIGUSR1);
        while (signal_count == count) std::this_thread::sleep_for(std::chrono::microseconds(100));
      }
    });
    const std::vector<Element> values(kSize * kSize);
    std::vector<float> product(kSize * kSize);
    const MatrixView<Element> matrix = {values.data(), kSize, kSize};
    MatrixMultiplier<Element> multiplier;
    for (int index = 0; signal_count < kSignalCount; ++index) {
      multiplier.multiply((index & 1) != 0 ? matrix.transpose() : matrix,
                          (index & 2) != 0 ? matrix.transpose() : matrix, product.data(),
                          ProductMode::kAssign);
    }
  }
  signal(SIGUSR1, SIG_DFL);
  sigaltstack(&previous_stack, nullptr);
  return foreign_stack_count;
}

TEST(MatrixMultiplierTest, ReceivesNoSignalWhileTheStackPointerIsInTheHeap) {
  ASSERT_TRUE(load_onednn().ok());
  EXPECT_EQ(count_signals_on_foreign_stacks<float>(), 0);
  if (MatrixMultiplier<Bfloat16>::is_supported()) {
    EXPECT_EQ(count_signals_on_foreign_stacks<Bfloat16>(), 0);
  }
}

}  // namespace
}  // namespace spotps::models::dcn
