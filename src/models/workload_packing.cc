#include "models/workload_packing.h"

#include <openssl/evp.h>
#include <openssl/sha.h>
#include <zstd.h>

#include <algorithm>

#include "base/hash.h"
#include "data/input_files.h"
#include "object_store/directory.h"

namespace spotps::models {
namespace {

// Leaves room for the rest of the JobSpec.
constexpr size_t kMaxInlineBytes = 512 << 10;
constexpr size_t kIvBytes = 16;

std::string get_file_name(const pb::PackedWorkload& packed) {
  return fmt::format(".workload-{:016x}.zst{}", packed.checksum(),
                     packed.file_key().empty() ? "" : ".aes");
}

const unsigned char* get_unsigned_bytes(std::string_view bytes) {
  return reinterpret_cast<const unsigned char*>(bytes.data());
}

std::string compute_sha256(std::string_view bytes) {
  std::string digest(SHA256_DIGEST_LENGTH, '\0');
  SHA256(get_unsigned_bytes(bytes), bytes.size(), reinterpret_cast<unsigned char*>(digest.data()));
  return digest;
}

// Encrypts or decrypts input with AES-256-CTR.
Result<std::string> apply_cipher(std::string_view key, std::string_view iv,
                                 std::string_view input) {
  const std::unique_ptr<EVP_CIPHER_CTX, decltype(&EVP_CIPHER_CTX_free)> context(
      EVP_CIPHER_CTX_new(), EVP_CIPHER_CTX_free);
  std::string output(input.size(), '\0');
  int output_size = 0;
  if (key.size() != SHA256_DIGEST_LENGTH || iv.size() != kIvBytes || !context ||
      EVP_EncryptInit_ex(context.get(), EVP_aes_256_ctr(), nullptr, get_unsigned_bytes(key),
                         get_unsigned_bytes(iv)) != 1 ||
      EVP_EncryptUpdate(context.get(), reinterpret_cast<unsigned char*>(output.data()),
                        &output_size, get_unsigned_bytes(input),
                        static_cast<int>(input.size())) != 1) {
    return make_error(
        ErrorCode::kDataLoss,
        "AES-256-CTR failed for the job's file list, with a key of {} bytes and an IV of {}",
        key.size(), iv.size());
  }
  return output;
}

Result<std::string> read_workload_file(const pb::PackedWorkload& packed,
                                       const object_store::RetryPolicy& retry) {
  ASSIGN_OR_RETURN(const auto directory, object_store::open_directory(packed.directory(), retry));
  Result<std::string> frame = directory->read_file(get_file_name(packed));
  if (frame.ok()) {
    if (packed.file_key().empty()) return frame;
    const std::string iv = frame->substr(0, kIvBytes);
    return apply_cipher(packed.file_key(), iv, std::string_view(*frame).substr(iv.size()));
  }
  return make_error(
      frame.status().code(),
      "{}; it lists the job's input files, so every worker must be able to read --output",
      frame.status().message());
}

// Returns whether a location has a user name, a password or a query.
bool has_secrets(const std::string& serialized_workload) {
  pb::Workload workload;
  if (!workload.ParseFromString(serialized_workload)) return false;
  const auto has_secret = [](const pb::InputFile& file) {
    const std::string& location = data::get_source_file(file).location();
    return object_store::redact_location(location) != location;
  };
  return std::ranges::any_of(workload.manifest().files(), has_secret) ||
         std::ranges::any_of(workload.validation_manifest().files(), has_secret) ||
         std::ranges::any_of(workload.empty_files(), has_secret);
}

// Returns "" if even the summary is too large.
std::string summarize_workload(const std::string& serialized_workload) {
  pb::Workload workload;
  if (!workload.ParseFromString(serialized_workload)) return "";
  const auto remove_files = [](pb::Manifest& manifest) {
    manifest.clear_files();
    manifest.clear_layouts();
  };
  remove_files(*workload.mutable_manifest());
  workload.clear_empty_files();
  if (workload.has_validation_manifest()) remove_files(*workload.mutable_validation_manifest());
  return workload.ByteSizeLong() <= kMaxInlineBytes ? workload.SerializeAsString() : "";
}

}  // namespace

Result<std::string> pack_workload(const std::string& serialized_workload,
                                  const std::string& directory) {
  if (serialized_workload.size() <= kMaxInlineBytes) return serialized_workload;
  std::string frame(ZSTD_compressBound(serialized_workload.size()), '\0');
  frame.resize(ZSTD_compress(frame.data(), frame.size(), serialized_workload.data(),
                             serialized_workload.size(), ZSTD_CLEVEL_DEFAULT));
  pb::Workload workload;
  pb::PackedWorkload& packed = *workload.mutable_packed();
  packed.set_byte_count(serialized_workload.size());
  packed.set_checksum(base::hash_bytes(serialized_workload));
  if (frame.size() <= kMaxInlineBytes) {
    packed.set_frame(std::move(frame));
    return workload.SerializeAsString();
  }
  packed.set_directory(directory);
  ASSIGN_OR_RETURN(const auto files, object_store::open_directory(directory));
  if (has_secrets(serialized_workload)) {
    // Workers of any user must read the file, and only they get the key. It is derived from the
    // workload, so that a resume does not change the job's specification.
    packed.set_file_key(compute_sha256(serialized_workload));
    const std::string iv = compute_sha256(frame).substr(0, kIvBytes);
    ASSIGN_OR_RETURN(const std::string ciphertext, apply_cipher(packed.file_key(), iv, frame));
    frame = iv + ciphertext;
  }
  RETURN_IF_ERROR(files->write_file(get_file_name(packed), frame));
  // Concatenated messages are parsed as one.
  return summarize_workload(serialized_workload) + workload.SerializeAsString();
}

std::optional<pb::Workload> parse_workload_summary(const std::string& packed_workload) {
  pb::Workload workload;
  if (!workload.ParseFromString(packed_workload) || !workload.has_manifest()) return std::nullopt;
  workload.clear_packed();
  return workload;
}

Result<std::string> unpack_workload(const pb::PackedWorkload& packed,
                                    const object_store::RetryPolicy& retry) {
  std::string frame = packed.frame();
  if (frame.empty()) {
    ASSIGN_OR_RETURN(frame, read_workload_file(packed, retry));
  }
  if (ZSTD_getFrameContentSize(frame.data(), frame.size()) == packed.byte_count()) {
    std::string bytes(packed.byte_count(), '\0');
    if (ZSTD_decompress(bytes.data(), bytes.size(), frame.data(), frame.size()) == bytes.size() &&
        base::hash_bytes(bytes) == packed.checksum()) {
      return bytes;
    }
  }
  return make_error(ErrorCode::kDataLoss, "{} is corrupt",
                    packed.frame().empty()
                        ? object_store::join_location(packed.directory(), get_file_name(packed))
                        : "the job's workload");
}

Status remove_workload_file(const std::string& packed_workload) {
  pb::Workload workload;
  if (!workload.ParseFromString(packed_workload) || workload.packed().directory().empty())
    return {};
  ASSIGN_OR_RETURN(const auto directory,
                   object_store::open_directory(workload.packed().directory()));
  return directory->remove_file(get_file_name(workload.packed()));
}

}  // namespace spotps::models
