#pragma once

#include <string>
#include <vector>

#include "base/result.h"

namespace tenantdb::cluster {

// KEY=VALUE texts, sorted and distinct: those that a server has, or those that an account requires
// of every server with a copy or a witness of it.
using Labels = std::vector<std::string>;

// Sorts `texts`. Fails with kInvalidArgument for too many, or for one that is not two valid names
// around a '='.
Result<Labels> parse_labels(std::vector<std::string> texts);
bool has_labels(const Labels& labels, const Labels& required_labels);
// Fails with kPermissionDenied unless has_labels().
Result<void> check_labels(const std::string& server, const Labels& labels,
                          const Labels& required_labels);
// Separated by commas.
std::string format_labels(const Labels& labels);

}  // namespace tenantdb::cluster
