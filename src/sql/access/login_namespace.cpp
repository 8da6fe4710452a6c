#include "sql/access/login_namespace.h"

#include "sql/catalog/catalog_cache.h"
#include "sql/inspect.h"
#include "sql/inspect/catch_errors.h"

namespace tenantdb::sql {
namespace {

constexpr txn::Space kSystemSpace{kSystemDatabase, txn::kCatalogSpace};
constexpr std::string_view kNamespaceKey = "ns";  // Absent for the default namespace.

}  // namespace

std::string make_directory_name(std::string_view login_namespace, std::string_view login_name) {
  return login_namespace.empty()
             ? std::string(login_name)
             : fmt::format("{}{}{}", login_namespace, kNamespaceSeparator, login_name);
}

std::string_view get_login_name(std::string_view directory_name) {
  const std::size_t separator = directory_name.find(kNamespaceSeparator);
  return separator == std::string_view::npos ? directory_name
                                             : directory_name.substr(separator + 1);
}

Result<std::string> get_login_namespace(txn::TransactionManager& transactions) {
  const auto load_name = [](txn::Transaction& transaction) {
    std::string buffer;
    return std::make_shared<const std::string>(
        get_or_throw(transaction.get(kSystemSpace, kNamespaceKey, buffer)).value_or(""));
  };
  return catch_errors([&] {
    return *CatalogCache::get_current(transactions)
                ->find_entry<std::string>(kNamespaceKey, load_name);
  });
}

Result<std::string> read_login_namespace(const engine::Snapshot& snapshot) {
  std::string key;
  txn::append_engine_key(key, kSystemSpace, kNamespaceKey);
  std::string buffer;
  TDB_ASSIGN(const engine::Snapshot::Lookup lookup, snapshot.get(key, buffer));
  return std::string(lookup.value.value_or(""));
}

void store_login_namespace(txn::Transaction& transaction, std::string_view name) {
  if (!name.empty()) {
    get_or_throw(transaction.put(kSystemSpace, kNamespaceKey, std::nullopt, name));
  }
}

Result<std::vector<std::string>> list_directory_names(const engine::Snapshot& snapshot) {
  TDB_ASSIGN(const std::string login_namespace, read_login_namespace(snapshot));
  TDB_ASSIGN(std::vector<std::string> names, list_login_names(snapshot));
  for (std::string& name : names) {
    name = make_directory_name(login_namespace, name);
  }
  return names;
}

}  // namespace tenantdb::sql
