#pragma once

#include <absl/functional/function_ref.h>

#include <array>
#include <cstdint>
#include <span>
#include <string>
#include <string_view>

#include "sql/types/charset.h"

namespace tenantdb::sql {

struct WeightTable;

// Collations are constants and compare by address. Their weights are part of the stored format.
struct Collation {
  std::uint16_t id;  // As in the client protocol.
  std::string_view name;
  Charset charset;
  bool is_default;  // For its character set.
  bool pads_with_spaces;
  const WeightTable* weights;  // Null when strings order by their bytes.
  // Accents, then letter case, for a collation in which they break ties. Null when unused.
  std::array<const WeightTable*, 2> further_levels{};
  bool is_uuid = false;  // See uuid.h.

  bool is_case_sensitive() const { return !name.ends_with("_ci"); }

  // Returns a negative number, zero or a positive number.
  int compare(std::string_view left, std::string_view right) const;
  // Appends bytes that order as `compare` does. No key is a prefix of another.
  void append_key(std::string& key, std::string_view text) const;
  // Appends bytes that begin the key of `prefix` and of its extensions that form no contraction.
  void append_key_prefix(std::string& key, std::string_view prefix) const;
  // The start of `prefix` that no contraction affects in any string that is LIKE `prefix`%.
  std::string_view trim_contractions(std::string_view prefix) const;
  // Evaluates `text` LIKE `pattern` ESCAPE `escape`.
  // The time can be quadratic, so `check_interrupt` is called now and then; it may throw.
  bool matches_like(
      std::string_view text, std::string_view pattern, char32_t escape = '\\',
      absl::FunctionRef<void()> check_interrupt = [] {}) const;
};

std::span<const Collation> list_collations();
// Ignores letter case and accepts the prefix utf8_. Both return null for an unknown collation.
const Collation* find_collation(std::string_view name);
const Collation* find_collation(std::uint16_t id);
// Both throw error 1235 for a name that only MariaDB knows, and 1115 or 1273 for any other.
Charset get_charset(std::string_view name);
const Collation& get_collation(std::string_view name);
// Prefixes the character set to one of MariaDB's names that omit it, such as uca1400_ai_ci.
std::string qualify_collation_name(std::string_view name, Charset charset);
// The collation of the UUID type, which no statement can name.
const Collation& get_uuid_collation();
const Collation& get_default_collation(Charset charset);
// The collation named <charset>_bin, or binary.
const Collation& get_bin_collation(Charset charset);

// The characters of a LIKE pattern before its first wildcard, unescaped.
std::string get_like_prefix(std::string_view pattern, Charset charset, char32_t escape = '\\');

}  // namespace tenantdb::sql
