#include "object_store/process_local.h"

#include <gtest/gtest.h>
#include <sys/wait.h>
#include <unistd.h>

namespace spotps::object_store {
namespace {

struct CountedValue {
  static inline int instance_count = 0;
  int index = instance_count++;
};

// Returns the wait status of a child that exits with 0 if predicate is true.
int check_in_child(bool (*predicate)()) {
  const pid_t pid = ::fork();
  if (pid == 0) ::_exit(predicate() ? 0 : 1);
  int wait_status = -1;
  ::waitpid(pid, &wait_status, 0);
  return wait_status;
}

TEST(ProcessLocalTest, ChildConstructsItsInstanceOnlyWhenItIsUsed) {
  ASSERT_EQ(get_process_local<CountedValue>().index, 0);
  EXPECT_EQ(check_in_child([] { return CountedValue::instance_count == 1; }), 0);
  EXPECT_EQ(check_in_child([] { return get_process_local<CountedValue>().index == 1; }), 0);
  EXPECT_EQ(get_process_local<CountedValue>().index, 0);
}

}  // namespace
}  // namespace spotps::object_store
