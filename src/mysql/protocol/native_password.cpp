#include "mysql/protocol/native_password.h"

#include <openssl/crypto.h>
#include <openssl/evp.h>
#include <openssl/rand.h>

#include <memory>

namespace tenantdb::mysql {
namespace {

using Digest = sql::PasswordHash::value_type;

// Each thread keeps its context, because looking SHA-1 up in OpenSSL takes a process-wide lock.
EVP_MD_CTX* get_sha1_context() {
  thread_local const auto context = [] {
    std::unique_ptr<EVP_MD_CTX, decltype(&EVP_MD_CTX_free)> created(EVP_MD_CTX_new(),
                                                                    EVP_MD_CTX_free);
    TDB_CHECK(created && EVP_DigestInit_ex2(created.get(), EVP_sha1(), nullptr) == 1,
              "OpenSSL provides no SHA-1");
    return created;
  }();
  return context.get();
}

Digest compute_sha1(std::string_view prefix, const Digest& suffix) {
  EVP_MD_CTX* const context = get_sha1_context();
  Digest digest;
  TDB_CHECK(EVP_DigestInit_ex2(context, nullptr, nullptr) == 1 &&
                EVP_DigestUpdate(context, prefix.data(), prefix.size()) == 1 &&
                EVP_DigestUpdate(context, suffix.data(), suffix.size()) == 1 &&
                EVP_DigestFinal_ex(context, digest.data(), nullptr) == 1,
            "SHA-1 failed");
  return digest;
}

// Draws in batches, because a call to RAND_bytes() costs as much as a kilobyte of its output.
unsigned char draw_random_byte() {
  thread_local std::array<unsigned char, 1024> batch;
  thread_local std::size_t remaining_count = 0;
  if (remaining_count == 0) {
    TDB_CHECK(RAND_bytes(batch.data(), batch.size()) == 1, "RAND_bytes failed");
    remaining_count = batch.size();
  }
  return batch[--remaining_count];
}

}  // namespace

std::array<char, kChallengeBytes> generate_challenge() {
  std::array<char, kChallengeBytes> challenge;
  for (char& character : challenge) {
    character = static_cast<char>('0' + draw_random_byte() % 64);
  }
  return challenge;
}

bool verify_password(const sql::PasswordHash& hash, std::string_view challenge,
                     std::string_view response) {
  if (!hash) {
    return response.empty();
  }
  if (response.size() != hash->size()) {
    return false;
  }
  Digest password_digest = compute_sha1(challenge, *hash);
  for (std::size_t index = 0; index < password_digest.size(); ++index) {
    password_digest[index] ^= static_cast<unsigned char>(response[index]);
  }
  return CRYPTO_memcmp(compute_sha1({}, password_digest).data(), hash->data(), hash->size()) == 0;
}

}  // namespace tenantdb::mysql
