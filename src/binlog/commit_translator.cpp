#include "binlog/commit_translator.h"

#include <algorithm>

#include "base/task.h"
#include "binlog/catalog_changes.h"
#include "binlog/row_encoding.h"
#include "sql/catalog/row_codec.h"
#include "sql/inspect/catch_errors.h"

namespace tenantdb::binlog {
namespace {

using changelog::Mutation;
using changelog::RecordHeader;
using sql::get_or_throw;

// A rows event ends with the row that takes it past this size.
constexpr std::size_t kRowsEventBytes = 32 << 10;

bool is_row_space(txn::Space space) {
  return space.database != kSystemDatabase && space.id >= txn::kFirstAllocatedSpace;
}

}  // namespace

// A commit holds the net change of each row, in key order, and no order of those changes need be
// valid under the unique keys. So deletions precede updates, and those precede insertions. If
// several updates of one table change unique values, each becomes a deletion and an insertion.
// Each step reads the commit again, since a staged one does not fit in memory.
class CommitTranslator::Translation {
 public:
  Translation(CommitTranslator& translator, std::string_view records, EventSink sink)
      : translator_(translator),
        records_(records),
        header_(changelog::take_record(records).header),
        sink_(sink) {}

  void write_group() {
    analyze_commit();
    const std::vector<SchemaStatement> statements = catalog_changes_.make_statements(
        {[this](DatabaseId database) { return translator_.get_database_name(database); },
         [this] { return translator_.get_main_definer(); }},
        std::chrono::duration_cast<std::chrono::microseconds>(header_.time.time_since_epoch())
            .count());
    const bool has_rows = std::ranges::any_of(
        writes_, [this](const auto& entry) { return !catalog_changes_.covers_rows(entry.first); });
    const bool is_standalone = statements.size() == 1 && !has_rows;
    write_event(make_gtid_event({translator_.source_, header_.sequence}, !statements.empty(),
                                is_standalone));
    for (const SchemaStatement& statement : statements) {
      get_or_throw(sink_(make_query_event(statement)));
    }
    if (has_rows) {
      write_rows();
    }
    if (!is_standalone) {
      write_event(make_commit_event(header_.sequence));
    }
  }

 private:
  struct TableWrites {
    bool has_deletions = false;
    bool has_insertions = false;
    std::uint64_t update_count = 0;
    std::uint64_t unique_update_count = 0;  // Counted up to 2.

    bool splits_updates() const { return unique_update_count > 1; }
  };
  using RowVisitor = absl::FunctionRef<void(const sql::Table&, TableWrites&, const Mutation&)>;

  void visit_mutations(absl::FunctionRef<void(const RecordHeader&, const Mutation&)> visitor) {
    const auto visit_part = [&](const changelog::Record& part) {
      yield_if_due();
      return part.visit_mutations([&](const Mutation& mutation) {
        return sql::catch_errors([&] { visitor(part.header, mutation); });
      });
    };
    for (std::string_view rest = records_; !rest.empty();) {
      const changelog::Record record = changelog::take_record(rest);
      if (record.header.is_staged()) {
        get_or_throw(translator_.history_.visit_expanded(record, visit_part));
      } else if (!record.header.is_fragment()) {
        get_or_throw(visit_part(record));
      }
    }
  }

  // A database's catalog space precedes its tables, so the decoder is current at the first row.
  void analyze_commit() {
    visit_mutations([this](const RecordHeader& header, const Mutation& mutation) {
      const txn::Space space{header.database, mutation.space};
      if (mutation.kind != Mutation::Kind::kWrite || !is_row_space(space)) {
        catalog_changes_.add_mutation(header.database, mutation);
        if (mutation.kind == Mutation::Kind::kWrite && space.id == txn::kCatalogSpace) {
          translator_.discard_outdated_decoder(header.database, header.sequence);
        }
      } else if (mutation.before != mutation.after && !catalog_changes_.covers_rows(space) &&
                 translator_.find_table(header, space.id) != nullptr) {
        TableWrites& writes = writes_[space];
        writes.has_deletions |= !mutation.after;
        writes.has_insertions |= !mutation.before;
        writes.update_count += mutation.before && mutation.after ? 1 : 0;
      }
    });
  }

  // Reads the commit only if `is_selected` holds for one of its tables.
  template <typename Predicate>
  void visit_rows(Predicate is_selected, RowVisitor visitor) {
    if (std::ranges::none_of(writes_, is_selected, &WritesBySpace::value_type::second)) {
      return;
    }
    visit_mutations([&](const RecordHeader& header, const Mutation& mutation) {
      if (mutation.kind != Mutation::Kind::kWrite || mutation.before == mutation.after) {
        return;
      }
      const auto entry = writes_.find(txn::Space{header.database, mutation.space});
      if (entry != writes_.end() && is_selected(entry->second) &&
          !catalog_changes_.covers_rows(entry->first)) {
        visitor(*translator_.find_table(header, mutation.space), entry->second, mutation);
      }
    });
    flush_rows();
  }

  void write_rows() {
    visit_rows(
        [](const TableWrites& writes) {
          return writes.update_count > 1 && !writes.splits_updates();
        },
        [this](const sql::Table& table, TableWrites& writes, const Mutation& mutation) {
          writes.unique_update_count += changes_unique_value(table, mutation) ? 1 : 0;
        });
    visit_rows(
        [](const TableWrites& writes) { return writes.has_deletions || writes.splits_updates(); },
        [this](const sql::Table& table, const TableWrites& writes, const Mutation& mutation) {
          if (!mutation.after || is_split(table, writes, mutation)) {
            add_row(EventType::kDeleteRows, table, {*mutation.before});
          }
        });
    visit_rows(
        [](const TableWrites& writes) { return writes.update_count > 0; },
        [this](const sql::Table& table, const TableWrites& writes, const Mutation& mutation) {
          if (mutation.before && mutation.after && !is_split(table, writes, mutation)) {
            add_row(EventType::kUpdateRows, table, {*mutation.before, *mutation.after});
          }
        });
    visit_rows(
        [](const TableWrites& writes) { return writes.has_insertions || writes.splits_updates(); },
        [this](const sql::Table& table, const TableWrites& writes, const Mutation& mutation) {
          if (!mutation.before || is_split(table, writes, mutation)) {
            add_row(EventType::kInsertRows, table, {*mutation.after});
          }
        });
  }

  bool is_split(const sql::Table& table, const TableWrites& writes, const Mutation& mutation) {
    return writes.splits_updates() && changes_unique_value(table, mutation);
  }

  bool changes_unique_value(const sql::Table& table, const Mutation& mutation) {
    const auto is_secondary_unique = [](const sql::IndexDefinition& index) {
      return index.kind == sql::IndexKind::kUnique;
    };
    const sql::TableDefinition& definition = *table.definition;
    if (!mutation.before || !mutation.after ||
        std::ranges::none_of(definition.indexes, is_secondary_unique)) {
      return false;
    }
    const auto make_keys = [&](std::string_view image) {
      const std::span<const sql::Value> row = decode_row(definition, image);
      std::string keys;
      for (const sql::IndexDefinition& index : definition.indexes) {
        if (is_secondary_unique(index)) {
          sql::append_index_key(keys, definition, index, row);
        }
      }
      return keys;
    };
    return make_keys(*mutation.before) != make_keys(*mutation.after);
  }

  // The result is valid until the next call.
  std::span<const sql::Value> decode_row(const sql::TableDefinition& definition,
                                         std::string_view image) {
    arena_.reset();
    row_.assign(definition.columns.size(), {});
    sql::decode_row(image, definition, row_, arena_);
    return row_;
  }

  void add_row(EventType type, const sql::Table& table,
               std::initializer_list<std::string_view> images) {
    if (rows_event_ &&
        (rows_space_ != table.get_row_space() || rows_event_->body.size() >= kRowsEventBytes)) {
      flush_rows();
    }
    if (!rows_event_) {
      write_event(make_table_map_event(table, translator_.get_database_name(table.database)));
      rows_event_ = make_rows_event(type, table);
      rows_space_ = table.get_row_space();
    }
    for (const std::string_view image : images) {
      append_row_image(rows_event_->body, *table.definition, decode_row(*table.definition, image));
    }
  }

  void flush_rows() {
    if (rows_event_) {
      write_event(*std::exchange(rows_event_, {}));
    }
  }

  void write_event(Event event) {
    event.timestamp = static_cast<std::uint32_t>(header_.time.time_since_epoch() / 1s);
    get_or_throw(sink_(event));
  }

  using WritesBySpace = absl::flat_hash_map<txn::Space, TableWrites>;

  CommitTranslator& translator_;
  const std::string_view records_;
  const RecordHeader header_;  // Of the first record.
  const EventSink sink_;
  CatalogChanges catalog_changes_;
  WritesBySpace writes_;
  std::optional<Event> rows_event_;  // Its table map has been written.
  txn::Space rows_space_;
  std::vector<sql::Value> row_;
  sql::Arena arena_;
};

Result<void> CommitTranslator::translate_commit(std::string_view records, EventSink sink) {
  return sql::catch_errors([&] { Translation(*this, records, sink).write_group(); });
}

const std::string& CommitTranslator::get_database_name(DatabaseId database) {
  if (!database_names_.contains(database)) {
    database_names_.emplace(database, get_or_throw(find_database_name(history_, database)));
  }
  return database_names_.at(database);
}

const std::string& CommitTranslator::get_main_definer() {
  if (!main_definer_) {
    main_definer_ =
        get_or_throw(sql::find_main_definer(get_or_throw(history_.get_account().get_snapshot())));
  }
  return *main_definer_;
}

const sql::Table* CommitTranslator::find_table(const RecordHeader& header, SpaceId space) {
  auto entry = decoders_.find(header.database);
  if (entry == decoders_.end()) {
    entry = decoders_.emplace(header.database, get_or_throw(open_decoder(history_, header))).first;
    get_or_throw(entry->second.changes->release_snapshot());
  }
  return get_or_throw(entry->second.changes->find_table(header.sequence, space));
}

void CommitTranslator::discard_outdated_decoder(DatabaseId database, Sequence sequence) {
  if (const auto entry = decoders_.find(database);
      entry != decoders_.end() && entry->second.last_sequence < sequence) {
    decoders_.erase(entry);
  }
}

}  // namespace tenantdb::binlog
