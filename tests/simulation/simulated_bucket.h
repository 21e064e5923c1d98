#pragma once

#include <map>

#include "object_store/directory.h"
#include "simulation/simulator.h"

namespace spotps::simulation {

// Object storage whose writes sometimes fail, before or after they take effect. Replacing an object
// is a violation, because a manifest may name it.
class SimulatedBucket {
 public:
  explicit SimulatedBucket(Simulator& simulator) : simulator_(simulator) {}

  // The directory permits only create_file, as a server's credentials may.
  std::unique_ptr<object_store::Directory> open_directory();

  Status put_object(const std::string& name, const std::string& contents);

  std::map<std::string, std::string> objects;

 private:
  Simulator& simulator_;
};

}  // namespace spotps::simulation
