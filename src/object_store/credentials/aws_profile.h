#pragma once

#include <map>
#include <string>

#include "base/errors.h"

namespace spotps::object_store {

struct AwsProfile {
  std::string name;
  std::map<std::string, std::string> properties;  // A sub-property is named PARENT.NAME.

  // Returns the value of the environment variable, if given and set, or else of the property.
  std::string get_setting(const std::string& property, const char* variable = "") const;
};

// Reads the profile AWS_PROFILE, or "default", from the shared config and credentials files. Fails
// if AWS_PROFILE names a profile that neither has.
Result<AwsProfile> read_aws_profile();

// Returns the region of the environment, else that of the profile unless it supplies neither the
// credentials nor the endpoint, else us-east-1.
std::string get_aws_region();

// Returns the URL that the environment or else the profile configures for service ("s3" or "sts"),
// without a final slash, or "".
std::string get_aws_endpoint_url(const std::string& service);

std::string get_aws_host(std::string_view service, std::string_view region);

}  // namespace spotps::object_store
