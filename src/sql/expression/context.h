#pragma once

#include <absl/functional/function_ref.h>

#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <string_view>

#include "base/resources/preemption_tick.h"
#include "sql/types/conversion.h"

namespace tenantdb::sql {

struct Locale;

// The session state that functions read and change. Names are UTF-8. Methods may throw SqlError.
class SessionAccess {
 public:
  virtual ~SessionAccess() = default;

  virtual std::optional<std::string> get_current_database() const = 0;
  virtual std::string get_user() const = 0;          // login@client_host
  virtual std::string get_current_user() const = 0;  // login@%
  virtual std::string get_version() const = 0;
  virtual std::uint64_t get_connection_id() const = 0;
  virtual std::uint64_t get_last_insert_id() const = 0;
  virtual void set_last_insert_id(std::uint64_t id) = 0;
  virtual std::uint64_t get_found_rows() const = 0;
  virtual std::int64_t get_row_count() const = 0;
  virtual std::uint64_t get_group_concat_max_length() const = 0;
  virtual const Locale& get_time_locale() const = 0;  // @@lc_time_names
  virtual std::uint64_t get_max_recursive_iterations() const = 0;

  // A statement that is repeated after a failover gets the same results from these three.
  // The time is in microseconds since 1970, rounded down to a multiple of `resolution`.
  virtual std::int64_t read_wall_time(std::int64_t resolution) = 0;
  virtual std::uint64_t generate_random() = 0;
  virtual void generate_secret_bytes(std::span<char> output) = 0;
  // Records the catalog object that a name refers to. Throws error 1213 if the statement is
  // repeated, and its original had another object under that name.
  virtual void record_name_binding(std::uint64_t name_hash, std::uint64_t object_hash) = 0;
  // Lets other fibers run, and throws when the statement was killed or has timed out.
  virtual void check_interrupt() = 0;
  virtual void sleep(double seconds) = 0;

  // Returns false on timeout.
  virtual bool acquire_named_lock(std::string_view name, double timeout_seconds) = 0;
  // Nullopt when nobody holds the lock; false when another session does.
  virtual std::optional<bool> release_named_lock(std::string_view name) = 0;
  virtual std::uint64_t release_all_named_locks() = 0;
  // The holder's connection id.
  virtual std::optional<std::uint64_t> find_named_lock_holder(std::string_view name) = 0;
};

// Sets of values on disk, for DISTINCT inside an aggregate once its memory is full.
class SpilledSets {
 public:
  virtual bool exceeds_memory(std::size_t byte_count) const = 0;
  // Creates a set, and assigns `set_id`, if that is 0.
  virtual void add_to_set(std::uint64_t& set_id, std::string_view key, Value value) = 0;
  // Visits the first value of each key.
  virtual void visit_set(std::uint64_t set_id, absl::FunctionRef<void(Value)> visit) = 0;

 protected:
  ~SpilledSets() = default;
};

class ExpressionStates;

// Everything that changes during one execution of a statement. The executor may derive from it to
// give its own nodes more.
struct EvaluationContext : ConversionContext {
  // Calls SessionAccess::check_interrupt() once per millisecond. Leaves and functions call it, so
  // that at most one operation lies between two calls, whatever a row costs.
  void poll_tick() {
    if (ticks.has_advanced() && session != nullptr) [[unlikely]] {
      session->check_interrupt();
    }
  }

  TickObserver ticks;
  std::span<Value> slots;  // The current rows' columns, as the binder numbered them.
  std::span<const Value> parameters;
  const OwnedValue* program_variables = nullptr;  // Of the running stored program.
  SessionAccess* session = nullptr;
  SpilledSets* spilled_sets = nullptr;  // Set while rows are grouped.
  // Lives until the execution ends, and is not `arena` if that is rewound earlier.
  Arena* statement_arena = nullptr;

  // The argument of the latest LAST_INSERT_ID(value), which the OK packet reports.
  std::optional<std::uint64_t> assigned_insert_id;

  // State that nodes keep for one execution, such as a compiled pattern. Created on demand in
  // `statement_arena`; null at the start of each execution.
  ExpressionStates* expression_states = nullptr;
};

}  // namespace tenantdb::sql
