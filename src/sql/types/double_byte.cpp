#include "sql/types/double_byte.h"

#include <span>
#include <vector>

namespace tenantdb::sql {
namespace {

constexpr std::size_t kCodeCount = 0x10000;

// Consecutive codes. Of several codes for one code point, the last in the list encodes it.
struct CodeRange {
  std::uint16_t first_code;
  std::u16string_view code_points;
};

#include "sql/types/double_byte_pages.inc"

struct Mapping {
  explicit Mapping(std::span<const CodeRange> ranges) {
    for (const CodeRange& range : ranges) {
      std::uint16_t code = range.first_code;
      for (const char16_t code_point : range.code_points) {
        code_points[code] = code_point;
        codes[code_point] = code++;
      }
    }
  }

  std::vector<char16_t> code_points = std::vector<char16_t>(kCodeCount);
  std::vector<std::uint16_t> codes = std::vector<std::uint16_t>(kCodeCount);
};

// Each mapping takes 256 KiB, so it is built on first use.
template <const auto& kRanges>
const Mapping& get_mapping() {
  static const Mapping mapping(kRanges);
  return mapping;
}

const Mapping& get_mapping(Charset charset) {
  return charset == Charset::kBig5  ? get_mapping<kBig5Ranges>()
         : charset == Charset::kGbk ? get_mapping<kGbkRanges>()
                                    : get_mapping<kSjisRanges>();
}

}  // namespace

char32_t get_double_byte_code_point(std::uint16_t code, Charset charset) {
  return get_mapping(charset).code_points[code];
}

std::uint16_t get_double_byte_code(char32_t code_point, Charset charset) {
  return code_point < kCodeCount ? get_mapping(charset).codes[code_point] : 0;
}

}  // namespace tenantdb::sql
