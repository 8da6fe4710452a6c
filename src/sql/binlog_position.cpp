#include "sql/binlog_position.h"

#include <fmt/format.h>

#include <charconv>

#include "sql/types/ascii.h"

namespace tenantdb::sql {
namespace {

constexpr std::string_view kFileNamePrefix = "binlog-";
// Identifiers stay above those that people choose, and below the range that some clients read as
// negative.
constexpr std::uint32_t kMinIdentifier = 1U << 30;

std::uint32_t make_identifier(std::uint64_t number) {
  return kMinIdentifier + static_cast<std::uint32_t>(number % kMinIdentifier);
}

template <typename Number>
bool consume_number(std::string_view& text, Number& number) {
  const auto [end, error] = std::from_chars(text.begin(), text.end(), number);
  text.remove_prefix(end - text.begin());
  return error == std::errc();
}

// Parses a domain, '-', a server, `separator` and a number.
std::optional<BinlogPosition> parse_numbers(std::string_view text, char separator) {
  BinlogSource source;
  std::uint64_t number = 0;
  if (consume_number(text, source.domain_id) && ascii::consume(text, '-') &&
      consume_number(text, source.server_id) && ascii::consume(text, separator) &&
      consume_number(text, number) && text.empty()) {
    return BinlogPosition{source, Sequence{number}};
  }
  return std::nullopt;
}

}  // namespace

BinlogSource BinlogSource::for_account(AccountId account, std::uint64_t recovery_count) {
  return {make_identifier(to_number(account)),
          make_identifier((to_number(account) >> 32) + recovery_count)};
}

std::optional<BinlogPosition> BinlogPosition::parse_file_name(std::string_view name) {
  const std::optional<BinlogPosition> first_commit =
      name.starts_with(kFileNamePrefix) ? parse_numbers(name.substr(kFileNamePrefix.size()), '.')
                                        : std::nullopt;
  if (!first_commit || first_commit->sequence == Sequence{0}) {
    return std::nullopt;
  }
  return BinlogPosition{first_commit->source, Sequence{to_number(first_commit->sequence) - 1}};
}

std::optional<BinlogPosition> BinlogPosition::parse_gtid(std::string_view text) {
  return parse_numbers(text, '-');
}

std::string BinlogPosition::format_file_name() const {
  return fmt::format("{}{}-{}.{:06}", kFileNamePrefix, source.domain_id, source.server_id,
                     to_number(sequence) + 1);
}

std::string BinlogPosition::format_gtid() const {
  return fmt::format("{}-{}-{}", source.domain_id, source.server_id, to_number(sequence));
}

}  // namespace tenantdb::sql
