// The collations that exist, and their lookup.

#include <fmt/format.h>

#include <algorithm>

#include "sql/error.h"
#include "sql/types/ascii.h"
#include "sql/types/collation.h"
#include "sql/types/weight_table.h"

namespace tenantdb::sql {
namespace {

#include "sql/types/code_page_weights.inc"
#include "sql/types/double_byte_weights.inc"
#include "sql/types/uca_weights.inc"

// For each character set, the default collation comes first and the bin collation second.
constexpr Collation kCollations[] = {
    {45, "utf8mb4_general_ci", Charset::kUtf8mb4, true, true, &kUnicodeGeneral},
    {46, "utf8mb4_bin", Charset::kUtf8mb4, false, true, nullptr},
    {224, "utf8mb4_unicode_ci", Charset::kUtf8mb4, false, true, &kUnicode400},
    {246, "utf8mb4_unicode_520_ci", Charset::kUtf8mb4, false, true, &kUnicode520},
    {63, "binary", Charset::kBinary, true, false, nullptr},
    {33, "utf8mb3_general_ci", Charset::kUtf8mb3, true, true, &kUnicodeGeneral},
    {83, "utf8mb3_bin", Charset::kUtf8mb3, false, true, nullptr},
    {192, "utf8mb3_unicode_ci", Charset::kUtf8mb3, false, true, &kUnicode400},
    {214, "utf8mb3_unicode_520_ci", Charset::kUtf8mb3, false, true, &kUnicode520},
    {8, "latin1_swedish_ci", Charset::kLatin1, true, true, &kLatin1Swedish},
    {47, "latin1_bin", Charset::kLatin1, false, true, nullptr},
    {48, "latin1_general_ci", Charset::kLatin1, false, true, &kLatin1General},
    {49, "latin1_general_cs", Charset::kLatin1, false, true, &kLatin1GeneralCs},
    {5, "latin1_german1_ci", Charset::kLatin1, false, true, &kLatin1German1},
    {31, "latin1_german2_ci", Charset::kLatin1, false, true, &kLatin1German2},
    {15, "latin1_danish_ci", Charset::kLatin1, false, true, &kLatin1Danish},
    {94, "latin1_spanish_ci", Charset::kLatin1, false, true, &kLatin1Spanish},
    {11, "ascii_general_ci", Charset::kAscii, true, true, &kAsciiGeneral},
    {65, "ascii_bin", Charset::kAscii, false, true, nullptr},
    {1069, "utf8mb4_general_nopad_ci", Charset::kUtf8mb4, false, false, &kUnicodeGeneral},
    {1070, "utf8mb4_nopad_bin", Charset::kUtf8mb4, false, false, nullptr},
    {1248, "utf8mb4_unicode_nopad_ci", Charset::kUtf8mb4, false, false, &kUnicode400},
    {1270, "utf8mb4_unicode_520_nopad_ci", Charset::kUtf8mb4, false, false, &kUnicode520},
    {1057, "utf8mb3_general_nopad_ci", Charset::kUtf8mb3, false, false, &kUnicodeGeneral},
    {1107, "utf8mb3_nopad_bin", Charset::kUtf8mb3, false, false, nullptr},
    {1216, "utf8mb3_unicode_nopad_ci", Charset::kUtf8mb3, false, false, &kUnicode400},
    {1238, "utf8mb3_unicode_520_nopad_ci", Charset::kUtf8mb3, false, false, &kUnicode520},
    {1, "big5_chinese_ci", Charset::kBig5, true, true, &kBig5Default},
    {84, "big5_bin", Charset::kBig5, false, true, nullptr},
    {28, "gbk_chinese_ci", Charset::kGbk, true, true, &kGbkDefault},
    {87, "gbk_bin", Charset::kGbk, false, true, nullptr},
    {13, "sjis_japanese_ci", Charset::kSjis, true, true, &kSjisDefault},
    {88, "sjis_bin", Charset::kSjis, false, true, nullptr},
#include "sql/types/code_page_collations.inc"
#include "sql/types/uca_collations.inc"
};

constexpr Collation kUuidCollation{
    0x7FFF, "ascii_general_ci", Charset::kAscii, false, true, &kAsciiGeneral, {}, true};

// MySQL 8's collations of Unicode 9, mapped to those of Unicode 14, so that its dumps import and
// ours load into MariaDB 10.11.
struct CollationAlias {
  std::string_view name;
  std::uint16_t id;
  std::string_view target_name;
};

constexpr CollationAlias kAliases[] = {
    {"utf8mb4_0900_ai_ci", 255, "utf8mb4_uca1400_nopad_ai_ci"},
    {"utf8mb4_0900_as_ci", 305, "utf8mb4_uca1400_nopad_as_ci"},
    {"utf8mb4_0900_as_cs", 278, "utf8mb4_uca1400_nopad_as_cs"},
    {"utf8mb4_0900_bin", 309, "utf8mb4_nopad_bin"},
};

// The languages of MySQL's utf8mb4_<code>_0900_ai_ci and _as_cs. Those for which MariaDB orders
// Latin letters differently are absent.
struct LanguageAlias {
  std::string_view code;
  std::string_view name;
  bool has_equal_accent_order;
};

constexpr LanguageAlias kLanguageAliases[] = {
    {"bs", "croatian", true},  {"cs", "czech", true},         {"de_pb", "german2", false},
    {"eo", "esperanto", true}, {"es", "spanish", true},       {"es_trad", "spanish2", true},
    {"gl", "spanish", true},   {"hr", "croatian", true},      {"pl", "polish", true},
    {"ro", "romanian", false}, {"sr_latn", "croatian", true}, {"vi", "vietnamese", false},
};

const Collation* find_language_alias(std::string_view name) {
  for (const auto& [code, language, has_equal_accent_order] : kLanguageAliases) {
    for (const std::string_view strength : {"ai_ci", "as_cs"}) {
      if (name == fmt::format("utf8mb4_{}_0900_{}", code, strength) &&
          (has_equal_accent_order || strength == "ai_ci")) {
        return find_collation(fmt::format("utf8mb4_uca1400_{}_nopad_{}", language, strength));
      }
    }
  }
  return nullptr;
}

// Error 1235 for a character set that MariaDB has, and for any collation of one.
void reject_known_charset(std::string_view charset_name, std::string_view kind,
                          std::string_view name) {
  constexpr std::string_view kCharsetNames =
      " armscii8 ascii big5 cp1250 cp1251 cp1256 cp1257 cp850 cp852 cp866 cp932 dec8 eucjpms euckr"
      " gb18030 gb2312 gbk geostd8 greek hebrew hp8 keybcs2 koi8r koi8u latin1 latin2 latin5 latin7"
      " macce macroman sjis swe7 tis620 ucs2 ujis utf16 utf16le utf32 utf8 utf8mb3 utf8mb4 ";
  if (kCharsetNames.find(ascii::to_lower(fmt::format(" {} ", charset_name))) !=
      std::string_view::npos) {
    throw_not_supported(fmt::format("{} {}", kind, name));
  }
}

}  // namespace

std::span<const Collation> list_collations() {
  return kCollations;
}

const Collation* find_collation(std::string_view name) {
  std::string canonical_name = ascii::to_lower(name);
  if (canonical_name.starts_with("utf8_")) canonical_name.insert(4, "mb3");
  for (const Collation& collation : kCollations) {
    if (collation.name == canonical_name) return &collation;
  }
  for (const CollationAlias& alias : kAliases) {
    if (alias.name == canonical_name) return find_collation(alias.target_name);
  }
  return find_language_alias(canonical_name);
}

const Collation* find_collation(std::uint16_t id) {
  for (const Collation& collation : kCollations) {
    if (collation.id == id) return &collation;
  }
  for (const CollationAlias& alias : kAliases) {
    if (alias.id == id) return find_collation(alias.target_name);
  }
  return nullptr;
}

std::string qualify_collation_name(std::string_view name, Charset charset) {
  return ascii::to_lower(name).starts_with("uca1400_")
             ? fmt::format("{}_{}", get_charset_name(charset), name)
             : std::string(name);
}

Charset get_charset(std::string_view name) {
  const std::optional<Charset> charset = find_charset(name);
  if (!charset) {
    reject_known_charset(name, "character set", name);
    throw_error(ErrorNumber::kUnknownCharset, "Unknown character set: '{}'", name);
  }
  return *charset;
}

const Collation& get_collation(std::string_view name) {
  const Collation* collation = find_collation(name);
  if (collation == nullptr) {
    reject_known_charset(name.substr(0, name.find('_')), "collation", name);
    throw_error(ErrorNumber::kUnknownCollation, "Unknown collation: '{}'", name);
  }
  return *collation;
}

const Collation& get_uuid_collation() {
  return kUuidCollation;
}

const Collation& get_default_collation(Charset charset) {
  return *std::ranges::find(kCollations, charset, &Collation::charset);
}

const Collation& get_bin_collation(Charset charset) {
  return (&get_default_collation(charset))[charset == Charset::kBinary ? 0 : 1];
}

}  // namespace tenantdb::sql
