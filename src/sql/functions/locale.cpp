#include "sql/functions/locale.h"

#include "sql/types/ascii.h"

namespace tenantdb::sql {
namespace {

constexpr Locale kLocales[] = {
#include "sql/functions/locales.inc"
};

}  // namespace

const Locale& get_default_locale() {
  return kLocales[0];
}

const Locale* find_locale(std::string_view name) {
  for (const Locale& locale : kLocales) {
    if (ascii::equals_ignoring_case(locale.name, name)) return &locale;
  }
  return nullptr;
}

const Locale& read_locale(const Arguments& arguments, std::size_t index) {
  const std::string_view name = arguments.is_null(index) ? "NULL" : arguments.get_bytes(index);
  if (const Locale* locale = find_locale(name)) return *locale;
  arguments.context.warn(ErrorNumber::kUnknownLocale,
                         fmt::format("Unknown locale: '{}'", name.substr(0, 64)));
  return get_default_locale();
}

std::string_view get_localized_name(std::string_view names, int index, const Arguments& arguments) {
  for (; index > 0; --index) names.remove_prefix(names.find('|') + 1);
  return convert_charset(names.substr(0, names.find('|')), Charset::kUtf8mb4, arguments.charset,
                         *arguments.context.arena)
      .text;
}

}  // namespace tenantdb::sql
