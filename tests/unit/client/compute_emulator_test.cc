#include "client/runtime/compute_emulator.h"

#include <gmock/gmock.h>
#include <unistd.h>

#include <filesystem>
#include <fstream>

#include "unit/client/scripted_network.h"

namespace spotps::client {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;

class ComputeEmulatorTest : public testing::Test {
 protected:
  ~ComputeEmulatorTest() override { std::filesystem::remove(speed_path_); }

  void add_computation() {
    emulator_.add_computation(
        {[this](base::Duration wait_time) { wait_times_.push_back(wait_time); },
         [this] { finish_times_.push_back(executor_.now().time_since_epoch()); }});
  }

  const std::string speed_path_ = testing::TempDir() + "spotps-speed-" + std::to_string(getpid());
  ScriptedNetwork executor_;
  ComputeEmulator emulator_{executor_, 250ms, speed_path_, [] {}};
  std::vector<base::Duration> wait_times_;
  std::vector<base::Duration> finish_times_;
};

TEST_F(ComputeEmulatorTest, AdmitsTheNextUnitEarlyAndComputesOneAtATime) {
  add_computation();
  executor_.run_for(149ms);
  EXPECT_FALSE(emulator_.has_capacity());
  executor_.run_for(1ms);
  EXPECT_TRUE(emulator_.has_capacity());
  add_computation();
  EXPECT_FALSE(emulator_.has_capacity());
  executor_.run_for(1s);
  EXPECT_THAT(wait_times_, ElementsAre(0ms, 100ms));
  EXPECT_THAT(finish_times_, ElementsAre(250ms, 500ms));
}

TEST_F(ComputeEmulatorTest, SpeedFileHangsAndSlowsAComputation) {
  std::ofstream(speed_path_) << "0";
  add_computation();
  executor_.run_for(9950ms);
  std::ofstream(speed_path_) << "0.5";
  executor_.run_for(1s);
  EXPECT_THAT(finish_times_, ElementsAre(10500ms));
}

}  // namespace
}  // namespace spotps::client
