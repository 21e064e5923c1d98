#include "net/certificates.h"

#include <openssl/err.h>
#include <openssl/pem.h>
#include <openssl/rand.h>
#include <openssl/x509v3.h>
#include <sys/stat.h>

#include <filesystem>
#include <memory>

#include "base/file_system.h"
#include "net/credentials.h"

namespace spotps::net {
namespace {

// Tolerates machines whose clocks are behind the issuer's.
constexpr long kBackdateSeconds = 24 * 3600;

template <auto Free>
struct Deleter {
  void operator()(auto* object) const { Free(object); }
};
template <typename T, auto Free>
using Handle = std::unique_ptr<T, Deleter<Free>>;

struct Identity {
  Handle<EVP_PKEY, EVP_PKEY_free> key;
  Handle<X509, X509_free> certificate;
};

Status make_openssl_error(std::string_view action) {
  const char* reason = ERR_reason_error_string(ERR_get_error());
  return make_error(ErrorCode::kInvalidArgument, "cannot {}: {}", action,
                    reason != nullptr ? reason : "unknown OpenSSL error");
}

bool add_name_entry(X509* certificate, const char* field, std::string_view value) {
  return X509_NAME_add_entry_by_txt(X509_get_subject_name(certificate), field, MBSTRING_UTF8,
                                    reinterpret_cast<const unsigned char*>(value.data()),
                                    static_cast<int>(value.size()), -1, 0) == 1;
}

bool add_extension(X509* certificate, X509* issuer, int identifier, const char* value) {
  X509V3_CTX context;
  X509V3_set_ctx(&context, issuer, certificate, nullptr, nullptr, 0);
  const Handle<X509_EXTENSION, X509_EXTENSION_free> extension(
      X509V3_EXT_conf_nid(nullptr, &context, identifier, value));
  return extension && X509_add_ext(certificate, extension.get(), -1) == 1;
}

bool add_host_names(X509* certificate, const std::vector<std::string>& hosts) {
  const Handle<GENERAL_NAMES, GENERAL_NAMES_free> names(GENERAL_NAMES_new());
  for (const std::string& host : hosts) {
    const Handle<ASN1_OCTET_STRING, ASN1_OCTET_STRING_free> address(a2i_IPADDRESS(host.c_str()));
    GENERAL_NAME* name =
        a2i_GENERAL_NAME(nullptr, nullptr, nullptr, address ? GEN_IPADD : GEN_DNS, host.c_str(), 0);
    if (name == nullptr) return false;
    sk_GENERAL_NAME_push(names.get(), name);
  }
  return X509_add1_ext_i2d(certificate, NID_subject_alt_name, names.get(), 0, 0) == 1;
}

// Returns a new P-256 key and a certificate that lacks issuer, expiry, extensions and signature.
Result<Identity> create_unsigned_identity(std::string_view unit) {
  Identity identity{decltype(Identity::key)(EVP_EC_gen("P-256")),
                    decltype(Identity::certificate)(X509_new())};
  X509* certificate = identity.certificate.get();
  uint64_t serial = 0;
  if (!identity.key || certificate == nullptr ||
      RAND_bytes(reinterpret_cast<unsigned char*>(&serial), sizeof serial) != 1 ||
      X509_set_version(certificate, X509_VERSION_3) != 1 ||
      ASN1_INTEGER_set_uint64(X509_get_serialNumber(certificate), serial) != 1 ||
      X509_gmtime_adj(X509_getm_notBefore(certificate), -kBackdateSeconds) == nullptr ||
      X509_set_pubkey(certificate, identity.key.get()) != 1 ||
      !add_name_entry(certificate, "OU", unit) ||
      !add_name_entry(certificate, "CN", fmt::format("spotps {} {:016x}", unit, serial)) ||
      !add_extension(certificate, certificate, NID_subject_key_identifier, "hash")) {
    return make_openssl_error("create a certificate");
  }
  return identity;
}

Status sign_certificate(X509* certificate, const Identity& issuer) {
  if (X509_set_issuer_name(certificate, X509_get_subject_name(issuer.certificate.get())) != 1 ||
      X509_sign(certificate, issuer.key.get(), EVP_sha256()) <= 0) {
    return make_openssl_error("sign a certificate");
  }
  return {};
}

Result<Identity> create_authority(int valid_day_count) {
  ASSIGN_OR_RETURN(Identity authority, create_unsigned_identity("authority"));
  X509* certificate = authority.certificate.get();
  if (X509_time_adj_ex(X509_getm_notAfter(certificate), valid_day_count, 0, nullptr) == nullptr ||
      !add_extension(certificate, certificate, NID_basic_constraints,
                     "critical,CA:TRUE,pathlen:0") ||
      !add_extension(certificate, certificate, NID_key_usage, "critical,keyCertSign")) {
    return make_openssl_error("create a certificate authority");
  }
  RETURN_IF_ERROR(sign_certificate(certificate, authority));
  return authority;
}

// The certificate expires with its authority.
Result<Identity> issue_identity(const Identity& authority, std::string_view unit,
                                const std::vector<std::string>& hosts) {
  ASSIGN_OR_RETURN(Identity identity, create_unsigned_identity(unit));
  X509* certificate = identity.certificate.get();
  X509* issuer = authority.certificate.get();
  if (X509_set1_notAfter(certificate, X509_get0_notAfter(issuer)) != 1 ||
      !add_extension(certificate, issuer, NID_authority_key_identifier, "keyid") ||
      !add_extension(certificate, issuer, NID_basic_constraints, "critical,CA:FALSE") ||
      !add_extension(certificate, issuer, NID_key_usage, "critical,digitalSignature") ||
      !add_extension(certificate, issuer, NID_ext_key_usage, "serverAuth,clientAuth") ||
      !add_host_names(certificate, hosts)) {
    return make_openssl_error(fmt::format("issue a certificate for {}", fmt::join(hosts, ", ")));
  }
  RETURN_IF_ERROR(sign_certificate(certificate, authority));
  return identity;
}

Status create_private_directory(const std::string& directory) {
  RETURN_IF_ERROR(base::get_posix_file_system().create_directories(directory));
  return ::chmod(directory.c_str(), S_IRWXU) == 0 ? Status() : make_errno_error("chmod", directory);
}

// encode writes PEM text to a BIO and returns 1. The file's directory must be private already.
Status write_pem_file(const std::string& path, const auto& encode) {
  const Handle<BIO, BIO_free> memory(BIO_new(BIO_s_mem()));
  if (encode(memory.get()) != 1) return make_openssl_error("encode " + path);
  char* text = nullptr;
  const size_t size = BIO_get_mem_data(memory.get(), &text);
  RETURN_IF_ERROR(base::get_posix_file_system().write_file_atomically(path, {text, size}));
  return ::chmod(path.c_str(), S_IRUSR | S_IWUSR) == 0 ? Status() : make_errno_error("chmod", path);
}

Status write_certificate(const std::string& path, const Identity& identity) {
  return write_pem_file(
      path, [&](BIO* output) { return PEM_write_bio_X509(output, identity.certificate.get()); });
}

Status write_identity(const std::string& directory, const Identity& identity) {
  const CredentialPaths paths(directory);
  RETURN_IF_ERROR(create_private_directory(directory));
  RETURN_IF_ERROR(write_certificate(paths.certificate, identity));
  return write_pem_file(paths.key, [&](BIO* output) {
    return PEM_write_bio_PrivateKey(output, identity.key.get(), nullptr, nullptr, 0, nullptr,
                                    nullptr);
  });
}

Result<Identity> read_identity(const std::string& directory) {
  const CredentialPaths paths(directory);
  const Handle<BIO, BIO_free> certificate_file(BIO_new_file(paths.certificate.c_str(), "r"));
  if (!certificate_file) return make_errno_error("read", paths.certificate);
  const Handle<BIO, BIO_free> key_file(BIO_new_file(paths.key.c_str(), "r"));
  if (!key_file) return make_errno_error("read", paths.key);
  Identity identity;
  identity.certificate.reset(PEM_read_bio_X509(certificate_file.get(), nullptr, nullptr, nullptr));
  if (!identity.certificate) return make_openssl_error("parse " + paths.certificate);
  identity.key.reset(PEM_read_bio_PrivateKey(key_file.get(), nullptr, nullptr, nullptr));
  if (!identity.key) return make_openssl_error("parse " + paths.key);
  return identity;
}

Status issue_credentials(const Identity& authority, std::string_view unit,
                         const std::vector<std::string>& hosts, const std::string& directory) {
  ASSIGN_OR_RETURN(const Identity identity, issue_identity(authority, unit, hosts));
  RETURN_IF_ERROR(write_identity(directory, identity));
  return write_certificate(CredentialPaths(directory).authority, authority);
}

}  // namespace

Status create_cluster_credentials(const std::string& directory, int valid_day_count,
                                  const std::vector<std::string>& dashboard_hosts) {
  std::error_code error;
  if (std::filesystem::exists(directory, error) && !std::filesystem::is_empty(directory, error)) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "{} exists and is not empty; credentials are never overwritten", directory);
  }
  RETURN_IF_ERROR(create_private_directory(directory));
  ASSIGN_OR_RETURN(const Identity authority, create_authority(valid_day_count));
  for (const PeerRole role : kCertificateRoles) {
    const std::string_view name = get_role_name(role);
    // The host names serve browsers and Prometheus, which verify the dashboard's name.
    std::vector<std::string> hosts = {fmt::format("{}.spotps.internal", name), "localhost",
                                      "127.0.0.1"};
    if (role == PeerRole::kCoordinator) {
      hosts.insert(hosts.end(), dashboard_hosts.begin(), dashboard_hosts.end());
    }
    RETURN_IF_ERROR(
        issue_credentials(authority, name, hosts, fmt::format("{}/{}", directory, name)));
  }
  return create_etcd_authority(directory, valid_day_count);
}

Status create_etcd_authority(const std::string& directory, int valid_day_count) {
  ASSIGN_OR_RETURN(const Identity authority, create_authority(valid_day_count));
  return write_identity(directory + "/coordinator/etcd", authority);
}

Status issue_etcd_credentials(const std::string& coordinator_directory,
                              const std::vector<std::string>& hosts,
                              const std::string& output_directory) {
  const Result<Identity> authority = read_identity(coordinator_directory + "/etcd");
  if (!authority.ok()) {
    return make_error(ErrorCode::kPermissionDenied,
                      "{} does not hold a coordinator's credentials: {}", coordinator_directory,
                      authority.status().message());
  }
  return issue_credentials(*authority, "etcd", hosts, output_directory);
}

}  // namespace spotps::net
