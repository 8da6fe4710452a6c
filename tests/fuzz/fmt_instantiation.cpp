// Clang 14 and GCC mangle this function's name differently, so a Clang build does not find it in
// Debian's libfmt.
#include <fmt/format.h>

template void fmt::detail::vformat_to<char>(fmt::detail::buffer<char>&, fmt::string_view,
                                            fmt::format_args, fmt::detail::locale_ref);
