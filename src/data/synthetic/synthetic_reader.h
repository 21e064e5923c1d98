#pragma once

#include <memory>

#include "data/example_reader.h"

namespace spotps::data {

// A position is a row index.
std::unique_ptr<ExampleReader> make_synthetic_reader(const pb::SyntheticSpec& spec,
                                                     ReaderOptions options = {});

}  // namespace spotps::data
