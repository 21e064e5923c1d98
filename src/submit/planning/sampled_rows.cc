#include "submit/planning/sampled_rows.h"

#include "models/input_sample.h"
#include "models/training/key_indexer.h"

namespace spotps::submit {
namespace {

void append_probe(const data::ExampleBatch& probe, models::KeyIndexer& indexer,
                  SampledRows& sample) {
  if (probe.get_row_count() == 0) return;
  const size_t first_feature = sample.key_indexes.size();
  sample.key_indexes.resize(first_feature + probe.keys.size());
  indexer.insert_keys(probe.keys, sample.key_indexes.data() + first_feature);
  if (!probe.values.empty() || !sample.values.empty()) {
    sample.values.resize(first_feature, 1);
    sample.values.insert(sample.values.end(), probe.values.begin(), probe.values.end());
    sample.values.resize(sample.key_indexes.size(), 1);
  }
  for (const uint32_t offset : probe.row_offsets.subspan(1)) {
    sample.row_offsets.push_back(first_feature + offset);
  }
  sample.labels.insert(sample.labels.end(), probe.labels.begin(), probe.labels.end());
  sample.probe_offsets.push_back(sample.labels.size());
}

}  // namespace

Result<SampledRows> sample_rows(const pb::Manifest& manifest, size_t rows_per_probe) {
  SampledRows sample;
  models::KeyIndexer indexer;
  RETURN_IF_ERROR(models::read_probes(
      manifest, {0, manifest.position_count()}, kSampleProbeCount, rows_per_probe,
      [&](const data::ExampleBatch& probe) { append_probe(probe, indexer, sample); }));
  sample.key_count = indexer.get_distinct_keys().size();
  return sample;
}

}  // namespace spotps::submit
