// Interprets the input as a sequence of operations on one ServerNode: byte streams, raw frames,
// well-formed stages and pulls with arbitrary contents, and commits. The server must not stop, and
// must return the same rows after a restart.

#include <spdlog/spdlog.h>

#include <array>
#include <climits>
#include <set>

#include "net/framing.h"
#include "protocol/compact_rows.h"
#include "protocol/slice.h"
#include "unit/server/server_fixture.h"

namespace spotps {
namespace {

// Values of 8, 2 and 4 bytes on the wire, so that a reply's blocks have every alignment.
constexpr std::array kTables = {"sums:int64:1:add",
                                "narrow:float32:3:damped-adagrad:wire=bfloat16:initial_stddev=0.1",
                                "sparse:float32:1:ftrl:l1=0.1:expiry_runs=2",
                                "wide:float32:17:adagrad",
                                "plain:float32:2:sgd",
                                "factors:float32:1:adagrad",
                                "embeddings:float32:16:rowwise-adagrad:storage=float16"};

// Yields zeros after the end of the input.
class InputReader {
 public:
  explicit InputReader(std::string_view bytes) : bytes_(bytes) {}

  bool is_empty() const { return bytes_.empty(); }

  void read_into(void* output, size_t size) {
    std::fill_n(static_cast<char*>(output), size, 0);
    bytes_.remove_prefix(bytes_.copy(static_cast<char*>(output), size));
  }

  template <typename Integer = uint8_t>
  Integer read_integer() {
    Integer value = 0;
    read_into(&value, sizeof(value));
    return value;
  }

  base::Buffer read_buffer() {
    base::Buffer buffer(read_integer());
    read_into(buffer.data(), buffer.size());
    return buffer;
  }

 private:
  std::string_view bytes_;
};

class FuzzedServer : public server::ServerFixture {
 public:
  explicit FuzzedServer(std::string_view bytes) : input_(bytes) {
    spec_.clear_tables();
    for (const char* table : kTables) *spec_.add_tables() = *protocol::parse_table_spec(table);
    spec_.mutable_tables(2)->set_admission_count(2);
    spec_.mutable_tables(2)->set_blends_updates(true);
    pb::TableSpec& factors = *spec_.mutable_tables(5);
    factors.set_blends_updates(true);
    factors.set_dimension(4);
    *factors.add_column_groups() = factors.column_groups(0);
    factors.mutable_column_groups(1)->set_column_count(3);
    factors.mutable_column_groups(1)->set_shares_accumulator(true);
  }

  void TestBody() override {
    start_server();
    while (!input_.is_empty()) {
      run_operation();
      run_for({});
      SPOTPS_CHECK(!exit_status_);
    }
    const std::string rows = pull_written_rows();
    start_server();
    SPOTPS_CHECK(pull_written_rows() == rows);
  }

 private:
  void run_operation() {
    switch (input_.read_integer() % 5) {
      case 0:
        return send_stream_chunk();
      case 1: {
        const base::Buffer header = input_.read_buffer();
        return deliver_frame(kWorkerConnection, net::PeerRole::kWorker,
                             {header.view(), input_.read_buffer()});
      }
      case 2:
        return send_fuzzed_pull();
      case 3:
        return send_fuzzed_stage();
      default:
        return run_for(std::chrono::milliseconds(10 * input_.read_integer()));
    }
  }

  void send_stream_chunk() {
    const std::span<std::byte> space = decoder_->get_free_space();
    const size_t size = std::min<size_t>(input_.read_integer(), space.size());
    input_.read_into(space.data(), size);
    const Status status = decoder_->consume(size, [this](net::Frame frame) {
      deliver_frame(kWorkerConnection, net::PeerRole::kWorker, std::move(frame));
    });
    if (!status.ok()) decoder_ = std::make_unique<net::FrameDecoder>();
  }

  void send_fuzzed_pull() {
    pb::Message message;
    message.mutable_pull_request()->set_clock(input_.read_integer<int64_t>());
    message.mutable_pull_request()->set_min_log_index(input_.read_integer());
    deliver_message(kWorkerConnection, message, read_payload());
  }

  void send_fuzzed_stage() {
    const protocol::AttemptId attempt_id = make_attempt();
    const uint8_t mode = input_.read_integer();
    const bool commits = mode != 1;
    pb::Message message;
    message.mutable_stage_request()->set_attempt_id(attempt_id);
    message.mutable_stage_request()->set_map_version(state_.get_shard_map().version());
    base::Buffer payload = read_payload();
    if (mode > 127) payload = omit_keys(payload, *message.mutable_stage_request());
    const uint64_t request_id = deliver_message(kWorkerConnection, message, payload);
    run_for({});
    if (commits && find_stage_outcome(request_id) == pb::StageReply::DURABLE) {
      commit_attempt(attempt_id);
    }
  }

  // Pulls the keys of payload, and returns it without them. The list of blocks may be wrong.
  base::Buffer omit_keys(const base::Buffer& payload, pb::StageRequest& request) {
    const auto slices = protocol::decode_slices(payload);
    if (!slices.ok() || slices->empty()) return payload;
    pb::Message pull;
    pull.mutable_pull_request()->set_attempt_id(request.attempt_id());
    std::vector<base::Buffer> reads;
    for (const protocol::Block& block : slices->front().blocks) {
      reads.push_back(protocol::encode_slice(0, block.table, protocol::Operation::kRead,
                                             protocol::decode_keys(block)));
      deliver_message(kWorkerConnection, pull, reads.back());
    }
    run_for({});
    protocol::AbridgedPayload abridged;
    abridged.append_slice(slices->front().bytes, reads);
    const uint8_t toggled_blocks = input_.read_integer();
    for (uint32_t block = 0; block < CHAR_BIT; ++block) {
      if (std::ranges::count(abridged.keyless_blocks, block) != (toggled_blocks >> block & 1))
        request.add_keyless_blocks(block);
    }
    std::string bytes;
    for (const base::Buffer& part : abridged.parts) bytes += part.view();
    return base::Buffer::copy_from(bytes);
  }

  // Mostly a slice with a valid checksum, which mutation alone would never produce.
  base::Buffer read_payload() {
    const uint8_t block_count = input_.read_integer() % 5;
    if (block_count == 4) return input_.read_buffer();
    std::vector<protocol::BlockHeader> headers(block_count);
    for (protocol::BlockHeader& header : headers) header = read_block_header();
    protocol::SliceWriter writer(input_.read_integer() / 128, headers);
    for (size_t index = 0; index < headers.size(); ++index) {
      std::vector<uint64_t> keys(headers[index].key_count);
      for (uint64_t& key : keys) input_.read_into(&key, 4 + headers[index].extra_bit_count / 8);
      keys_.insert(keys.begin(), keys.end());
      std::ranges::transform(keys, keys.begin(), protocol::hash_key);
      std::ranges::sort(keys);
      writer.write_hashes(index, keys);
      if (headers[index].operation == protocol::Operation::kStep) {
        input_.read_into(writer.get_parameters(index), protocol::kStepParameterBytes);
      }
      input_.read_into(writer.get_values(index), keys.size() * headers[index].row_bytes);
    }
    return std::move(writer).finish_with_checksum();
  }

  protocol::BlockHeader read_block_header() {
    protocol::BlockHeader header;
    header.table = input_.read_integer() % (kTables.size() + 1);
    header.key_count = input_.read_integer();
    constexpr int kOperationCount = static_cast<int>(protocol::Operation::kUpdateDithered) + 1;
    header.operation = static_cast<protocol::Operation>(input_.read_integer() % kOperationCount);
    header.precision = static_cast<protocol::Precision>(input_.read_integer() % 3);
    header.extra_bit_count = input_.read_integer() % 5 * 8;
    if (protocol::is_quantized(header.operation)) header.bit_count = input_.read_integer() % 10;
    header.row_bytes = input_.read_integer();
    if (header.row_bytes < 200 && header.table < kTables.size()) {
      const protocol::RowLayout layout =
          protocol::make_row_layout(spec_.tables(static_cast<int>(header.table)));
      header.row_bytes =
          protocol::is_assignment(header.operation) ? layout.row_bytes : layout.push_bytes;
      if (protocol::is_compact(header.operation)) {
        header.row_bytes = protocol::get_compact_row_bytes(
            header.operation, header.precision, layout.dimension - 1, layout.has_metadata);
      }
      if (header.operation == protocol::Operation::kRenew) header.row_bytes = sizeof(float);
      if (protocol::is_quantized_bit_count(header.bit_count)) {
        header.row_bytes =
            layout.get_quantized_rows(header.operation, header.bit_count).get_row_bytes();
      }
      if (protocol::is_read(header.operation)) header.row_bytes = 0;
    }
    return header;
  }

  std::string pull_written_rows() {
    const std::vector<uint64_t> keys(keys_.begin(), keys_.end());
    pb::Message message;
    message.mutable_pull_request()->set_min_log_index(state_.get_log_index());
    std::string rows;
    for (uint32_t table = 0; table < kTables.size(); ++table) {
      const uint64_t request_id =
          deliver_message(kWorkerConnection, message,
                          protocol::encode_slice(0, table, protocol::Operation::kRead, keys));
      replies_.erase(request_id);  // A raw frame may have used this ID.
      run_for({});
      SPOTPS_CHECK(replies_.contains(request_id) && !replies_[request_id].payload.empty());
      rows += replies_[request_id].payload.view();
    }
    return rows;
  }

  InputReader input_;
  std::unique_ptr<net::FrameDecoder> decoder_ = std::make_unique<net::FrameDecoder>();
  std::set<uint64_t> keys_ = {kKey};
};

}  // namespace
}  // namespace spotps

// NOLINTNEXTLINE(readability-identifier-naming): libFuzzer's entry point.
extern "C" int LLVMFuzzerTestOneInput(const char* data, size_t size) {
  spdlog::set_level(spdlog::level::off);
  spotps::FuzzedServer({data, size}).TestBody();
  return 0;
}
