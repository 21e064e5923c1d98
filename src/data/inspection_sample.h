#pragma once

#include <span>

#include "data/file_inspection.h"

// Opening each of thousands of remote files takes too long, so the planner inspects a bounded
// sample, and estimates the others from their sizes.
namespace spotps::data {

// Sets is_uninspected in the remote files that the sample omits, if there are many. The sample has
// files at even steps through the bytes, the largest, and one of each directory and extension.
void mark_uninspected_files(std::span<pb::InputFile> files);

// Fills in each uninspected file from the inspected ones, of which there must be one.
void estimate_uninspected_files(std::span<SplittableFile> files);

// Returns the index of the file that holds each of step_count evenly spaced bytes, from the first
// to the last. Requires step_count > 1.
std::vector<size_t> select_even_steps(std::span<const uint64_t> file_sizes, uint64_t step_count);

}  // namespace spotps::data
