#include "sql/inspect/counter_history.h"

#include "sql/catalog/stored_form.h"
#include "sql/inspect/catch_errors.h"

namespace tenantdb::sql {

Result<void> CounterHistory::add_record(const changelog::Record& record) {
  using Kind = changelog::Mutation::Kind;
  const DatabaseId database = record.header.database;
  // The row spaces by catalog key.
  std::map<std::string, SpaceId> old_spaces;
  std::map<std::string, SpaceId> new_spaces;
  TDB_TRY(record.visit_mutations([&](const changelog::Mutation& mutation) {
    return catch_errors([&] {
      if (mutation.kind == Kind::kRaiseCounter) {
        std::uint64_t& counter = counters_[{database, mutation.space}];
        counter = std::max(counter, mutation.counter);
      } else if (mutation.kind == Kind::kWrite && mutation.space == txn::kCatalogSpace &&
                 database != kSystemDatabase && mutation.key.starts_with(kTableKeyPrefix)) {
        if (mutation.before) {
          old_spaces.emplace(mutation.key, decode_table(*mutation.before, {}).row_space);
        }
        if (mutation.after) {
          new_spaces.emplace(mutation.key, decode_table(*mutation.after, {}).row_space);
        }
      }
    });
  }));
  // A space that remains, under any name, has no successor.
  for (const auto& [key, space] : std::exchange(old_spaces, {})) {
    if (std::erase_if(new_spaces, [id = space](const auto& entry) { return entry.second == id; }) ==
        0) {
      old_spaces.emplace(key, space);
    }
  }
  // One ALTER TABLE can both copy and rename its table.
  const bool is_one_table = old_spaces.size() == 1 && new_spaces.size() == 1;
  for (const auto& [key, space] : old_spaces) {
    const auto successor = is_one_table ? new_spaces.begin() : new_spaces.find(key);
    if (successor != new_spaces.end() && successor->second > space) {
      successors_[{database, space}] = successor->second;
    }
  }
  return {};
}

std::uint64_t CounterHistory::get_counter(txn::Space space) const {
  std::uint64_t maximum = 0;
  while (true) {
    if (const auto counter = counters_.find(space); counter != counters_.end()) {
      maximum = std::max(maximum, counter->second);
    }
    const auto successor = successors_.find(space);
    if (successor == successors_.end()) {
      return maximum;
    }
    space.id = successor->second;
  }
}

}  // namespace tenantdb::sql
