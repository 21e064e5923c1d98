// Linked into every unit test. Keeps it away from instance metadata and the user's AWS account.
#include <gtest/gtest.h>
#include <unistd.h>

#include <cstdlib>
#include <string>
#include <vector>

namespace spotps {
namespace {

class AwsEnvironment final : public testing::Environment {
 public:
  void SetUp() override {
    std::vector<std::string> variables;
    for (char** variable = environ; *variable != nullptr; ++variable) {
      variables.emplace_back(*variable);
    }
    for (const std::string& variable : variables) {
      if (variable.starts_with("AWS_")) ::unsetenv(variable.substr(0, variable.find('=')).c_str());
    }
    ::setenv("AWS_EC2_METADATA_DISABLED", "true", 1);
    ::setenv("AWS_CONFIG_FILE", "/dev/null", 1);
    ::setenv("AWS_SHARED_CREDENTIALS_FILE", "/dev/null", 1);
  }
};

const testing::Environment* const kEnvironment =
    testing::AddGlobalTestEnvironment(new AwsEnvironment);

}  // namespace
}  // namespace spotps
