#include "cluster/directory/labels.h"

#include <fmt/format.h>

#include <algorithm>

#include "cluster/directory/records.h"

namespace tenantdb::cluster {
namespace {

constexpr std::size_t kMaxLabelCount = 16;

}  // namespace

Result<Labels> parse_labels(std::vector<std::string> texts) {
  for (const std::string_view text : texts) {
    const std::size_t separator = text.find('=');
    if (separator == std::string_view::npos) {
      return make_error(ErrorCode::kInvalidArgument, "invalid label '{}': expected KEY=VALUE",
                        text);
    }
    TDB_TRY(validate_name("label key", text.substr(0, separator)));
    TDB_TRY(validate_name("label value", text.substr(separator + 1)));
  }
  std::ranges::sort(texts);
  texts.erase(std::unique(texts.begin(), texts.end()), texts.end());
  if (texts.size() > kMaxLabelCount) {
    return make_error(ErrorCode::kInvalidArgument, "too many labels: label_count={} maximum={}",
                      texts.size(), kMaxLabelCount);
  }
  return texts;
}

bool has_labels(const Labels& labels, const Labels& required_labels) {
  return std::ranges::includes(labels, required_labels);
}

Result<void> check_labels(const std::string& server, const Labels& labels,
                          const Labels& required_labels) {
  if (has_labels(labels, required_labels)) {
    return {};
  }
  return make_error(ErrorCode::kPermissionDenied,
                    "the server lacks a label that the account requires: server={} labels=[{}] "
                    "required_labels=[{}]",
                    server, format_labels(labels), format_labels(required_labels));
}

std::string format_labels(const Labels& labels) {
  return fmt::format("{}", fmt::join(labels, ","));
}

}  // namespace tenantdb::cluster
