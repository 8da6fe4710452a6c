#include "server/certificate_expiry.h"

#include <openssl/err.h>
#include <openssl/pem.h>

#include <ctime>
#include <memory>
#include <set>

namespace tenantdb::server {
namespace {

Result<std::chrono::sys_seconds> read_earliest_expiry(const std::string& path) {
  const std::unique_ptr<BIO, decltype(&BIO_free)> file(BIO_new_file(path.c_str(), "r"), BIO_free);
  std::set<std::time_t> expiries;
  while (X509* certificate =
             file ? PEM_read_bio_X509_AUX(file.get(), nullptr, nullptr, nullptr) : nullptr) {
    if (std::tm time{}; ASN1_TIME_to_tm(X509_get0_notAfter(certificate), &time) == 1) {
      expiries.insert(timegm(&time));
    }
    X509_free(certificate);
  }
  ERR_clear_error();  // OpenSSL reports the end of the file as an error.
  if (expiries.empty()) {
    return make_error(ErrorCode::kInvalidArgument, "cannot read a certificate: path={}", path);
  }
  return std::chrono::sys_seconds(std::chrono::seconds(*expiries.begin()));
}

}  // namespace

Result<CertificateExpiries> read_certificate_expiries(const Configuration& configuration) {
  CertificateExpiries expiries;
  for (const auto& [setting, path] :
       {std::pair("tls.authority", configuration.access.tls.authority),
        {"tls.certificate", configuration.access.tls.certificate},
        {"sql.certificate", configuration.sql_tls.certificate}}) {
    if (!path.empty()) {
      TDB_ASSIGN(expiries[setting], read_earliest_expiry(path));
    }
  }
  return expiries;
}

}  // namespace tenantdb::server
