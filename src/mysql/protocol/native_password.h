#pragma once

#include <array>
#include <cstddef>
#include <string_view>

#include "sql/inspect.h"

// The challenge and response of mysql_native_password.
namespace tenantdb::mysql {

inline constexpr std::size_t kChallengeBytes = 20;

// Random printable characters, because some clients treat the challenge as a C string.
std::array<char, kChallengeBytes> generate_challenge();

// Checks that `response` is SHA1(password) XOR SHA1(challenge + SHA1(SHA1(password))), or is empty
// for an empty password.
bool verify_password(const sql::PasswordHash& hash, std::string_view challenge,
                     std::string_view response);

}  // namespace tenantdb::mysql
