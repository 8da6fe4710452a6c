#include "net/certificates.h"

#include <openssl/err.h>
#include <openssl/pem.h>
#include <openssl/x509v3.h>

#include <algorithm>
#include <memory>
#include <random>

namespace tenantdb::net {
namespace {

template <auto kFree>
struct Deleter {
  void operator()(auto* object) const { kFree(object); }
};
template <typename T, auto kFree>
using Owned = std::unique_ptr<T, Deleter<kFree>>;

using Key = Owned<EVP_PKEY, EVP_PKEY_free>;
using Certificate = Owned<X509, X509_free>;
using Buffer = Owned<BIO, BIO_free>;
using Time = Owned<ASN1_TIME, ASN1_TIME_free>;

// Certificates start this long before their creation, for machines whose clocks are behind.
constexpr long kBackdateSeconds = 24 * 3600;
constexpr int kSerialNumberBits = 127;

Result<void> check_openssl(bool succeeded, std::string_view operation) {
  if (succeeded) {
    return {};
  }
  const char* reason = ERR_reason_error_string(ERR_peek_error());
  ERR_clear_error();
  return make_error(ErrorCode::kInvalidArgument, "cannot {}: {}", operation,
                    reason != nullptr ? reason : "unknown OpenSSL error");
}

Buffer open_text(const std::string& text) {
  return Buffer(BIO_new_mem_buf(text.data(), static_cast<int>(text.size())));
}

std::string get_text(const Buffer& buffer) {
  char* data = nullptr;
  const long size = BIO_get_mem_data(buffer.get(), &data);
  return {data, static_cast<std::size_t>(size)};
}

Result<void> add_extension(X509* certificate, X509* issuer, int identifier, const char* value) {
  X509V3_CTX context{};
  X509V3_set_ctx(&context, issuer, certificate, nullptr, nullptr, 0);
  const Owned<X509_EXTENSION, X509_EXTENSION_free> extension(
      X509V3_EXT_conf_nid(nullptr, &context, identifier, value));
  return check_openssl(extension && X509_add_ext(certificate, extension.get(), -1) == 1,
                       "add a certificate extension");
}

Result<void> add_hosts(X509* certificate, const std::vector<std::string>& hosts) {
  if (hosts.empty()) {
    return {};
  }
  const Owned<GENERAL_NAMES, GENERAL_NAMES_free> names(GENERAL_NAMES_new());
  for (const std::string& host : hosts) {
    const Owned<ASN1_OCTET_STRING, ASN1_OCTET_STRING_free> ip_address(a2i_IPADDRESS(host.c_str()));
    GENERAL_NAME* name = a2i_GENERAL_NAME(nullptr, nullptr, nullptr,
                                          ip_address ? GEN_IPADD : GEN_DNS, host.c_str(), 0);
    TDB_TRY(check_openssl(name != nullptr && sk_GENERAL_NAME_push(names.get(), name) > 0,
                          fmt::format("add host={}", host)));
  }
  return check_openssl(X509_add1_ext_i2d(certificate, NID_subject_alt_name, names.get(), 0, 0) == 1,
                       "add the host names");
}

Result<void> add_subject_entry(X509* certificate, int identifier, std::string_view value) {
  return check_openssl(
      X509_NAME_add_entry_by_NID(X509_get_subject_name(certificate), identifier, MBSTRING_UTF8,
                                 reinterpret_cast<const unsigned char*>(value.data()),
                                 static_cast<int>(value.size()), -1, 0) == 1,
      fmt::format("use name={}", value));
}

Result<Certificate> create_unsigned_certificate(const CertificateRequest& request, EVP_PKEY* key) {
  Certificate certificate(X509_new());
  const Owned<BIGNUM, BN_free> serial_number(BN_new());
  TDB_TRY(check_openssl(
      certificate && serial_number && X509_set_version(certificate.get(), X509_VERSION_3) == 1 &&
          BN_rand(serial_number.get(), kSerialNumberBits, BN_RAND_TOP_ONE, BN_RAND_BOTTOM_ANY) &&
          BN_to_ASN1_INTEGER(serial_number.get(), X509_get_serialNumber(certificate.get())) &&
          X509_gmtime_adj(X509_getm_notBefore(certificate.get()), -kBackdateSeconds) &&
          X509_time_adj_ex(X509_getm_notAfter(certificate.get()),
                           static_cast<int>(request.validity.count()), 0, nullptr) &&
          X509_set_pubkey(certificate.get(), key) == 1,
      "create a certificate"));
  TDB_TRY(add_subject_entry(certificate.get(), NID_organizationalUnitName, request.holder_name));
  if (request.role != PeerRole::kNone) {
    TDB_TRY(add_subject_entry(certificate.get(), NID_commonName, get_role_name(request.role)));
  }
  TDB_TRY(add_hosts(certificate.get(), request.hosts));
  return certificate;
}

// Without an issuer, the result is a self-signed authority.
Result<Credentials> create_credentials(const CertificateRequest& request, X509* issuer,
                                       EVP_PKEY* issuer_key) {
  const Key key(EVP_EC_gen("P-256"));
  TDB_TRY(check_openssl(key != nullptr, "generate a key"));
  TDB_ASSIGN(const Certificate certificate, create_unsigned_certificate(request, key.get()));
  X509* subject = certificate.get();
  if (issuer == nullptr) {
    issuer = subject;
    issuer_key = key.get();
    TDB_TRY(add_extension(subject, issuer, NID_basic_constraints, "critical,CA:TRUE,pathlen:0"));
    TDB_TRY(add_extension(subject, issuer, NID_key_usage, "critical,keyCertSign,cRLSign"));
  } else {
    TDB_TRY(add_extension(subject, issuer, NID_basic_constraints, "critical,CA:FALSE"));
    TDB_TRY(add_extension(subject, issuer, NID_key_usage, "critical,digitalSignature"));
    // etcd refuses a client without clientAuth, also before its access control is enabled.
    TDB_TRY(add_extension(subject, issuer, NID_ext_key_usage,
                          request.role == PeerRole::kMonitor || request.role == PeerRole::kGateway
                              ? "serverAuth"
                              : "serverAuth,clientAuth"));
    TDB_TRY(add_extension(subject, issuer, NID_authority_key_identifier, "keyid"));
  }
  TDB_TRY(add_extension(subject, issuer, NID_subject_key_identifier, "hash"));

  const Buffer certificate_text(BIO_new(BIO_s_mem()));
  const Buffer key_text(BIO_new(BIO_s_mem()));
  TDB_TRY(check_openssl(X509_set_issuer_name(subject, X509_get_subject_name(issuer)) == 1 &&
                            X509_sign(subject, issuer_key, EVP_sha256()) > 0 &&
                            PEM_write_bio_X509(certificate_text.get(), subject) == 1 &&
                            PEM_write_bio_PrivateKey(key_text.get(), key.get(), nullptr, nullptr, 0,
                                                     nullptr, nullptr) == 1,
                        "sign the certificate"));
  return Credentials{get_text(certificate_text), get_text(key_text)};
}

Result<Certificate> parse_certificate(const std::string& text) {
  Certificate certificate(PEM_read_bio_X509(open_text(text).get(), nullptr, nullptr, nullptr));
  TDB_TRY(check_openssl(certificate != nullptr, "read a certificate"));
  return certificate;
}

struct Issuer {
  Certificate certificate;
  Key key;
};

Result<Issuer> parse_issuer(const Credentials& authority) {
  TDB_TRY(parse_certificate(authority.certificate));
  Key key(
      PEM_read_bio_PrivateKey(open_text(authority.private_key).get(), nullptr, nullptr, nullptr));
  // A file has two certificates while the authority is being replaced.
  const Buffer input = open_text(authority.certificate);
  Certificate certificate;
  do {
    certificate.reset(key ? PEM_read_bio_X509(input.get(), nullptr, nullptr, nullptr) : nullptr);
  } while (certificate && X509_check_private_key(certificate.get(), key.get()) != 1);
  TDB_TRY(check_openssl(certificate != nullptr, "use the authority's private key"));
  ERR_clear_error();
  return Issuer{std::move(certificate), std::move(key)};
}

using RevocationList = Owned<X509_CRL, X509_CRL_free>;

// A file has two lists while the authority is being replaced.
Result<std::vector<RevocationList>> parse_revocation_lists(const std::string& text) {
  constexpr std::string_view kMarker = "BEGIN X509 CRL";
  const Buffer input = open_text(text);
  std::vector<RevocationList> lists;
  for (std::size_t offset = text.find(kMarker); offset != text.npos;
       offset = text.find(kMarker, offset + 1)) {
    lists.emplace_back(PEM_read_bio_X509_CRL(input.get(), nullptr, nullptr, nullptr));
    TDB_TRY(check_openssl(lists.back() != nullptr, "read the revocation list"));
  }
  return lists;
}

Result<void> add_revoked_entry(X509_CRL* list, const Issuer& issuer, X509* certificate) {
  TDB_TRY(check_openssl(X509_verify(certificate, issuer.key.get()) == 1,
                        "revoke a certificate of another authority"));
  const Time now(X509_gmtime_adj(nullptr, 0));
  X509_REVOKED* entry = X509_REVOKED_new();
  return check_openssl(
      entry != nullptr &&
          X509_REVOKED_set_serialNumber(entry, X509_get_serialNumber(certificate)) == 1 &&
          X509_REVOKED_set_revocationDate(entry, now.get()) == 1 &&
          X509_CRL_add0_revoked(list, entry) == 1,
      "add to the revocation list");
}

Result<void> sign_revocation_list(X509_CRL* list, const Issuer& issuer) {
  const X509* signer = issuer.certificate.get();
  const Time update_time(X509_gmtime_adj(nullptr, -kBackdateSeconds));
  return check_openssl(X509_CRL_set_version(list, X509_CRL_VERSION_2) == 1 &&
                           X509_CRL_set_issuer_name(list, X509_get_subject_name(signer)) &&
                           X509_CRL_set1_lastUpdate(list, update_time.get()) == 1 &&
                           X509_CRL_set1_nextUpdate(list, X509_get0_notAfter(signer)) == 1 &&
                           X509_CRL_sign(list, issuer.key.get(), EVP_sha256()) > 0,
                       "sign the revocation list");
}

}  // namespace

Result<Credentials> create_authority(std::chrono::days validity) {
  // While an authority is replaced, each revocation list must match only its own issuer's name.
  const std::string name = fmt::format("tenantdb authority {:08x}", std::random_device()());
  return create_credentials({.holder_name = name, .validity = validity}, nullptr, nullptr);
}

Result<Credentials> issue_certificate(const Credentials& authority,
                                      const CertificateRequest& request) {
  TDB_ASSIGN(const Issuer issuer, parse_issuer(authority));
  return create_credentials(request, issuer.certificate.get(), issuer.key.get());
}

Result<std::string> extend_revocation_list(const Credentials& authority,
                                           const std::string& previous_list,
                                           const std::string& certificate) {
  TDB_ASSIGN(const Issuer issuer, parse_issuer(authority));
  TDB_ASSIGN(std::vector<RevocationList> lists, parse_revocation_lists(previous_list));
  if (previous_list.empty()) {
    lists.emplace_back(X509_CRL_new());
  }
  const auto own_list = std::ranges::find_if(lists, [&](const RevocationList& candidate) {
    return previous_list.empty() || X509_CRL_verify(candidate.get(), issuer.key.get()) == 1;
  });
  TDB_TRY(
      check_openssl(own_list != lists.end() && *own_list, "find the authority's revocation list"));
  const RevocationList& list = *own_list;
  if (!certificate.empty()) {
    TDB_ASSIGN(const Certificate revoked, parse_certificate(certificate));
    TDB_TRY(add_revoked_entry(list.get(), issuer, revoked.get()));
  }
  TDB_TRY(sign_revocation_list(list.get(), issuer));
  const Buffer text(BIO_new(BIO_s_mem()));
  for (const RevocationList& entry : lists) {
    TDB_TRY(check_openssl(PEM_write_bio_X509_CRL(text.get(), entry.get()) == 1,
                          "write the revocation list"));
  }
  return get_text(text);
}

Result<std::string> merge_revocation_lists(const std::string& text) {
  TDB_ASSIGN(const std::vector<RevocationList> lists, parse_revocation_lists(text));
  const RevocationList merged_list(X509_CRL_new());
  TDB_TRY(check_openssl(!lists.empty() && merged_list, "find a revocation list"));
  for (const RevocationList& list : lists) {
    const auto* entries = X509_CRL_get_REVOKED(list.get());
    for (int index = 0; index < sk_X509_REVOKED_num(entries); ++index) {
      X509_REVOKED* entry = X509_REVOKED_dup(sk_X509_REVOKED_value(entries, index));
      TDB_TRY(
          check_openssl(entry != nullptr && X509_CRL_add0_revoked(merged_list.get(), entry) == 1,
                        "add to the revocation list"));
    }
  }
  TDB_ASSIGN(const Credentials authority, create_authority(std::chrono::days(3650)));
  TDB_ASSIGN(const Issuer issuer, parse_issuer(authority));
  TDB_TRY(sign_revocation_list(merged_list.get(), issuer));
  const Buffer output(BIO_new(BIO_s_mem()));
  TDB_TRY(check_openssl(PEM_write_bio_X509_CRL(output.get(), merged_list.get()) == 1,
                        "write the revocation list"));
  return get_text(output);
}

}  // namespace tenantdb::net
