#include "archive/block_codec.h"

#include <absl/strings/ascii.h>
#include <openssl/evp.h>
#include <openssl/hmac.h>
#include <openssl/rand.h>
#include <zstd.h>

#include <array>
#include <span>

#include "base/coding.h"
#include "base/hash.h"

namespace tenantdb::archive {
namespace {

constexpr std::uint32_t kVersion = 1;
constexpr int kCompressionLevel = 1;
constexpr std::size_t kKeyBytes = 32;

struct BlockHeader {
  std::uint64_t hash = 0;  // Of all other bytes of the block, in every version.
  std::uint32_t version = kVersion;
  std::uint32_t plain_size = 0;
  std::uint64_t label_hash = 0;
  std::uint64_t key_id = 0;
  std::array<unsigned char, 16> salt{};
  std::array<unsigned char, 16> tag{};
};
static_assert(sizeof(BlockHeader) == 64);

// Creating one takes as long as compressing 4 kB, and a pack has a block for each account.
ZSTD_CCtx* get_compression_context() {
  thread_local const std::unique_ptr<ZSTD_CCtx, decltype(&ZSTD_freeCCtx)> context(ZSTD_createCCtx(),
                                                                                  ZSTD_freeCCtx);
  return context.get();
}

std::string derive_key(std::string_view secret, std::string_view purpose) {
  std::string key(kKeyBytes, '\0');
  const bool is_derived =
      HMAC(EVP_sha256(), secret.data(), static_cast<int>(secret.size()),
           reinterpret_cast<const unsigned char*>(purpose.data()), purpose.size(),
           reinterpret_cast<unsigned char*>(key.data()), nullptr) != nullptr;
  TDB_CHECK(is_derived, "HMAC-SHA256 failed");
  return key;
}

// AES-256-GCM in place. Each block has its own key, because a fleet writes more blocks than random
// nonces allow for one key. Returns false if the tag does not match.
bool apply_cipher(bool encrypts, std::string_view master_key, std::string_view label,
                  BlockHeader& header, std::span<char> bytes) {
  std::string purpose;
  append_fixed(purpose, header.salt);
  const std::string key = derive_key(master_key, purpose.append(label));
  const std::array<unsigned char, 12> nonce{};
  const std::unique_ptr<EVP_CIPHER_CTX, decltype(&EVP_CIPHER_CTX_free)> context(
      EVP_CIPHER_CTX_new(), EVP_CIPHER_CTX_free);
  const auto transfer_tag = [&](int operation) {
    return EVP_CIPHER_CTX_ctrl(context.get(), operation, sizeof header.tag, header.tag.data()) == 1;
  };
  auto* data = reinterpret_cast<unsigned char*>(bytes.data());
  int size = 0;
  return EVP_CipherInit_ex(context.get(), EVP_aes_256_gcm(), nullptr,
                           reinterpret_cast<const unsigned char*>(key.data()), nonce.data(),
                           encrypts ? 1 : 0) == 1 &&
         EVP_CipherUpdate(context.get(), data, &size, data, static_cast<int>(bytes.size())) == 1 &&
         (encrypts || transfer_tag(EVP_CTRL_GCM_SET_TAG)) &&
         EVP_CipherFinal_ex(context.get(), data + size, &size) == 1 &&
         (!encrypts || transfer_tag(EVP_CTRL_GCM_GET_TAG));
}

std::uint64_t hash_block(std::string_view block) {
  return compute_hash64(block.substr(sizeof(BlockHeader::hash)));
}

}  // namespace

Result<BlockCodec> BlockCodec::create_encrypting(std::string_view secret) {
  std::string stripped(secret);
  absl::StripAsciiWhitespace(&stripped);
  if (stripped.size() < kKeyBytes && secret.size() != kKeyBytes) {
    return make_error(ErrorCode::kInvalidArgument,
                      "the archive's encryption key is too short: size={} min_size={}; generate "
                      "one with `openssl rand -hex 32`",
                      stripped.size(), kKeyBytes);
  }
  BlockCodec codec;
  codec.key_ = derive_key(stripped, "tenantdb archive key");
  codec.key_id_ =
      load_fixed<std::uint64_t>(derive_key(stripped, "tenantdb archive key id").data()) | 1;
  return codec;
}

std::string BlockCodec::encode_block(std::string_view plain, std::string_view label) const {
  TDB_CHECK(plain.size() <= kMaxPlainBytes, "size={}", plain.size());
  BlockHeader header{.plain_size = static_cast<std::uint32_t>(plain.size()),
                     .label_hash = compute_hash64(label),
                     .key_id = key_id_};
  std::string block(sizeof header + ZSTD_compressBound(plain.size()), '\0');
  const std::size_t size = ZSTD_compressCCtx(get_compression_context(), &block[sizeof header],
                                             block.size() - sizeof header, plain.data(),
                                             plain.size(), kCompressionLevel);
  TDB_CHECK(ZSTD_isError(size) == 0, "{}", ZSTD_getErrorName(size));
  block.resize(sizeof header + size);
  if (key_id_ != 0) {
    const bool is_encrypted =
        RAND_bytes(header.salt.data(), sizeof header.salt) == 1 &&
        apply_cipher(true, key_, label, header, std::span(block).subspan(sizeof header));
    TDB_CHECK(is_encrypted, "AES-256-GCM failed");
  }
  store_fixed(block.data(), header);
  store_fixed(block.data(), hash_block(block));
  return block;
}

Result<std::string> BlockCodec::decode_block(std::string block, std::string_view label) const {
  const auto make_damage_error = [](std::string_view reason) {
    return make_error(ErrorCode::kCorruption, "an archived object is damaged ({})", reason);
  };
  auto header = ByteReader(block).read_fixed<BlockHeader>();
  if (block.size() < sizeof header || header.hash != hash_block(block)) {
    return make_damage_error("checksum mismatch");
  }
  if (header.version != kVersion) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "an archived object has an unknown version: version={} supported_version={}",
                      header.version, kVersion);
  }
  if (header.key_id != key_id_) {
    return Error{ErrorCode::kPermissionDenied,
                 key_id_ == 0         ? "the archive is encrypted, and no encryption key is set"
                 : header.key_id == 0 ? "an encryption key is set, and the archive is not encrypted"
                                      : "the archive is encrypted with another key"};
  }
  if (header.label_hash != compute_hash64(label)) {
    return make_damage_error("it has the contents of another object");
  }
  const std::span<char> payload = std::span(block).subspan(sizeof header);
  if (key_id_ != 0 && !apply_cipher(false, key_, label, header, payload)) {
    return make_damage_error("authentication failed");
  }
  std::string plain(std::min<std::size_t>(header.plain_size, kMaxPlainBytes), '\0');
  if (ZSTD_decompress(plain.data(), plain.size(), payload.data(), payload.size()) !=
      header.plain_size) {
    return make_damage_error("decompression failed");
  }
  return plain;
}

}  // namespace tenantdb::archive
