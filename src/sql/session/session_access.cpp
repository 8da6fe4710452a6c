#include "sql/session/session_access.h"

#include "sql/session/session_context.h"
#include "sql/storage_error.h"

namespace tenantdb::sql {
namespace {

constexpr std::size_t kMaxLockNameBytes = 192;

}  // namespace

std::optional<std::string> LocalSessionAccess::get_current_database() const {
  const std::string_view database = context_.get_default_database();
  return database.empty() ? std::nullopt : std::optional<std::string>(database);
}

std::string LocalSessionAccess::get_user() const {
  return context_.get_session_login().get_user();
}

std::string LocalSessionAccess::get_current_user() const {
  return context_.get_session_login().get_current_user();
}

std::string LocalSessionAccess::get_version() const {
  return std::string(kServerVersion);
}

std::uint64_t LocalSessionAccess::get_connection_id() const {
  return context_.get_identity().connection_id;
}

std::uint64_t LocalSessionAccess::get_last_insert_id() const {
  return context_.get_progress().counts.last_insert_id;
}

void LocalSessionAccess::set_last_insert_id(std::uint64_t id) {
  context_.get_progress().counts.last_insert_id = id;
}

std::uint64_t LocalSessionAccess::get_found_rows() const {
  return context_.get_progress().counts.found_rows;
}

std::int64_t LocalSessionAccess::get_row_count() const {
  return context_.get_progress().counts.affected_rows.get_count();
}

std::uint64_t LocalSessionAccess::get_group_concat_max_length() const {
  return context_.get_variables().group_concat_max_length;
}

const Locale& LocalSessionAccess::get_time_locale() const {
  return *context_.get_variables().time_locale;
}

std::uint64_t LocalSessionAccess::get_max_recursive_iterations() const {
  return context_.get_variables().max_recursive_iterations;
}

std::int64_t LocalSessionAccess::read_wall_time(std::int64_t resolution) {
  return context_.get_inputs().read_wall_time(resolution);
}

void LocalSessionAccess::record_name_binding(std::uint64_t name_hash, std::uint64_t object_hash) {
  context_.get_inputs().record_name_binding(name_hash, object_hash);
}

std::uint64_t LocalSessionAccess::generate_random() {
  return context_.get_inputs().generate_random();
}

void LocalSessionAccess::generate_secret_bytes(std::span<char> output) {
  context_.get_inputs().generate_secret_bytes(output);
}

void LocalSessionAccess::check_interrupt() {
  context_.get_timer().check_interrupt();
}

void LocalSessionAccess::sleep(double seconds) {
  if (!context_.is_replaying()) context_.get_timer().sleep(seconds);
}

bool LocalSessionAccess::acquire_named_lock(std::string_view name, double timeout_seconds) {
  if (name.size() > kMaxLockNameBytes) {
    throw_error(ErrorNumber::kIdentifierTooLong, "Identifier name '{}' is too long",
                name.substr(0, kMaxLockNameBytes));
  }
  context_.get_transactions().note_session_change();
  Result<void> result = context_.get_transactions().get_session_transaction().acquire_named_lock(
      name, context_.get_identity().connection_id,
      context_.get_timer().compute_wait_timeout(timeout_seconds));
  if (result.has_error(ErrorCode::kLockTimeout)) {
    check_interrupt();
    return false;
  }
  get_or_throw(std::move(result));
  context_.get_transactions().add_named_locks(1);
  return true;
}

std::optional<bool> LocalSessionAccess::release_named_lock(std::string_view name) {
  context_.get_transactions().note_session_change();
  if (get_or_throw(
          context_.get_transactions().get_session_transaction().release_named_lock(name))) {
    context_.get_transactions().add_named_locks(-1);
    return true;
  }
  return find_named_lock_holder(name) ? std::optional(false) : std::nullopt;
}

std::uint64_t LocalSessionAccess::release_all_named_locks() {
  context_.get_transactions().note_session_change();
  const std::uint64_t count =
      get_or_throw(context_.get_transactions().get_session_transaction().release_named_locks());
  context_.get_transactions().add_named_locks(-static_cast<std::int64_t>(count));
  return count;
}

std::optional<std::uint64_t> LocalSessionAccess::find_named_lock_holder(std::string_view name) {
  const auto holder =
      context_.get_transactions().get_session_transaction().get_named_lock_holder(name);
  // On a former owner, the locks of the sessions that have left are free.
  get_or_throw(context_.get_transactions().get_manager().confirm_serving());
  return holder;
}

}  // namespace tenantdb::sql
