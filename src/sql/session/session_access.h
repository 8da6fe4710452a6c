#pragma once

#include "sql/expression/context.h"

namespace tenantdb::sql {

class SessionContext;

// Gives SQL functions a session's state and its named locks.
class LocalSessionAccess final : public SessionAccess {
 public:
  explicit LocalSessionAccess(SessionContext& context) : context_(context) {}

  std::optional<std::string> get_current_database() const override;
  std::string get_user() const override;
  std::string get_current_user() const override;
  std::string get_version() const override;
  std::uint64_t get_connection_id() const override;
  std::uint64_t get_last_insert_id() const override;
  void set_last_insert_id(std::uint64_t id) override;
  std::uint64_t get_found_rows() const override;
  std::int64_t get_row_count() const override;
  std::uint64_t get_group_concat_max_length() const override;
  const Locale& get_time_locale() const override;
  std::uint64_t get_max_recursive_iterations() const override;
  std::int64_t read_wall_time(std::int64_t resolution) override;
  std::uint64_t generate_random() override;
  void generate_secret_bytes(std::span<char> output) override;
  void record_name_binding(std::uint64_t name_hash, std::uint64_t object_hash) override;
  void check_interrupt() override;
  void sleep(double seconds) override;
  bool acquire_named_lock(std::string_view name, double timeout_seconds) override;
  std::optional<bool> release_named_lock(std::string_view name) override;
  std::uint64_t release_all_named_locks() override;
  std::optional<std::uint64_t> find_named_lock_holder(std::string_view name) override;

 private:
  SessionContext& context_;
};

}  // namespace tenantdb::sql
