#include "cli/restore_output.h"

#include "cli/commands/commands.h"

namespace tenantdb::cli {

void print_contents(const Context& context, const json::object& result, std::string_view action) {
  print_result(context, result,
               fmt::format("{} at sequence {}, committed at {}.", action,
                           get_number(result, "sequence"), get_text(result, "time")));
  if (!context.prints_json) {
    print_table({{"DATABASE", "name"},
                 {"POSITION", "position", CellFormat::kNumber},
                 {"CHECKSUM", "checksum"}},
                result.at("databases").as_array());
  }
}

void print_restored_account(const Context& context, const std::string& name, json::object result) {
  result["name"] = name;
  print_contents(context, result,
                 fmt::format("Restored {} on {}", name, get_text(result, "server")));
  if (const json::array& logins = result.at("logins").as_array();
      !context.prints_json && !logins.empty()) {
    print_table({{"LOGIN", "name"}, {"STATE", "state"}}, logins);
  }
}

}  // namespace tenantdb::cli
