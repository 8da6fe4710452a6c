#include "mysql/owner/resume_token.h"

#include <openssl/crypto.h>
#include <openssl/hmac.h>
#include <openssl/sha.h>

#include "base/coding.h"
#include "sql/inspect.h"

namespace tenantdb::mysql {

Result<std::string> compute_resume_token(txn::TransactionManager& transactions,
                                         const SessionHeader& header) {
  TDB_ASSIGN(const std::string key, sql::get_session_key(transactions));
  std::string message;
  append_fixed(message, header.account_id);
  append_fixed(message, header.identity.session_id);
  append_length_prefixed(message, header.identity.login_name);
  append_length_prefixed(message, header.identity.client_host);
  std::string token(SHA256_DIGEST_LENGTH, '\0');
  TDB_CHECK(HMAC(EVP_sha256(), key.data(), static_cast<int>(key.size()),
                 reinterpret_cast<const unsigned char*>(message.data()), message.size(),
                 reinterpret_cast<unsigned char*>(token.data()), nullptr) != nullptr,
            "HMAC failed");
  return token;
}

bool starts_with_token(std::string_view bytes, std::string_view token) {
  return bytes.size() >= token.size() &&
         CRYPTO_memcmp(bytes.data(), token.data(), token.size()) == 0;
}

}  // namespace tenantdb::mysql
