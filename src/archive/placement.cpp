#include "archive/placement.h"

#include "archive/archive.pb.h"
#include "base/log.h"

namespace tenantdb::archive {
namespace {

// The writer's epoch, and a number that counts the changes.
std::optional<std::vector<std::uint64_t>> parse_placement_key(std::string_view key) {
  return parse_name(key, "placement", 2);
}

}  // namespace

std::string encode_placement(const cluster::AccountRecord& record) {
  stored::Placement message;
  message.set_copy_count(record.copy_count);

  return message.SerializeAsString();
}

Result<void> update_placement(Repository& repository, const Origin& origin,
                              const AccountListing& listing, const std::string& placement) {
  const std::string latest_key = find_placement_key(listing);
  const Result<std::string> archived =
      latest_key.empty() ? std::string() : repository.read_object(latest_key);
  if (!is_object_lost(archived)) {
    TDB_TRY(archived);
  }
  if (archived.ok() && *archived == placement) {
    return {};
  }
  const auto latest = parse_placement_key(latest_key).value_or(std::vector<std::uint64_t>{0, 0});
  if (Epoch{latest[0]} > origin.epoch) {
    return make_error(ErrorCode::kStaleEpoch,
                      "a later owner has archived the placement: epoch={} own_epoch={}", latest[0],
                      to_number(origin.epoch));
  }
  const std::string key = get_account_prefix(origin.account) +
                          format_name("placement", {to_number(origin.epoch), latest[1] + 1});
  TDB_TRY(repository.put_and_verify(key, repository.encode_block(placement, key)));
  for (const ObjectInfo& object : listing.objects) {
    if (parse_placement_key(object.key)) {
      TDB_TRY(repository.delete_object(object.key));
    }
  }
  return {};
}

std::string find_placement_key(const AccountListing& listing) {
  std::string latest_key;
  for (const ObjectInfo& object : listing.objects) {
    if (parse_placement_key(object.key) > parse_placement_key(latest_key)) {
      latest_key = object.key;
    }
  }
  return latest_key;
}

Result<int> read_copy_count(Repository& repository, const std::string& key) {
  if (key.empty()) {
    return 0;
  }
  const auto message = repository.read_message<stored::Placement>(key, {}, key);
  if (is_object_lost(message)) {
    log_warning("restoring with the default number of copies: key={}: {}", key,
                message.error().message);
    return 0;
  }
  TDB_TRY(message);
  return message->copy_count();
}

}  // namespace tenantdb::archive
