#include <zlib.h>

#include "base/check.h"
#include "base/coding.h"
#include "sql/expression/function_tables.h"
#include "sql/preemption.h"

// A compressed string has the original's length in four bytes, and then a zlib stream.
namespace tenantdb::sql {
namespace {

constexpr std::size_t kLengthBytes = 4;

std::uint32_t read_original_length(std::string_view compressed) {
  return load_fixed<std::uint32_t>(compressed.data()) & 0x3FFFFFFF;
}

Value report_damage(const Arguments& arguments,
                    ErrorNumber number = ErrorNumber::kZlibDataCorrupted) {
  arguments.context.warn(number, "ZLIB: Input data corrupted");
  return {};
}

Value compress_bytes(const Arguments& arguments) {
  const std::string_view bytes = arguments.get_bytes(0);
  if (bytes.empty()) return Value::from_string("");
  admit_input(bytes.size());
  std::string result;
  append_fixed<std::uint32_t>(result, bytes.size());
  uLongf size = compressBound(bytes.size());
  result.resize(kLengthBytes + size);
  TDB_CHECK(compress(reinterpret_cast<Bytef*>(result.data() + kLengthBytes), &size,
                     reinterpret_cast<const Bytef*>(bytes.data()), bytes.size()) == Z_OK,
            "compress failed: input_bytes={}", bytes.size());
  result.resize(kLengthBytes + size);
  if (result.back() == ' ') result += '.';  // A CHAR column would drop the space.
  return arguments.make_string(result);
}

Value uncompress_bytes(const Arguments& arguments) {
  const std::string_view bytes = arguments.get_bytes(0);
  if (bytes.empty()) return Value::from_string("");
  if (bytes.size() <= kLengthBytes) return report_damage(arguments);
  uLongf size = read_original_length(bytes);
  if (size > kMaxResultBytes) {
    arguments.context.warn(
        ErrorNumber::kUncompressedSizeTooLarge,
        fmt::format("Uncompressed data size too large; the maximum size is {}", kMaxResultBytes));
    return {};
  }
  admit_input(size);
  char* const output = arguments.context.arena->allocate(size + 1);
  const int status = uncompress(reinterpret_cast<Bytef*>(output), &size,
                                reinterpret_cast<const Bytef*>(bytes.data() + kLengthBytes),
                                bytes.size() - kLengthBytes);
  if (status != Z_OK)
    return report_damage(arguments, status == Z_BUF_ERROR ? ErrorNumber::kZlibBufferTooSmall
                                                          : ErrorNumber::kZlibDataCorrupted);
  return Value::from_string({output, size});
}

Value get_uncompressed_length(const Arguments& arguments) {
  const std::string_view bytes = arguments.get_bytes(0);
  if (bytes.empty()) return Value::from_integer(0);
  return bytes.size() <= kLengthBytes ? report_damage(arguments)
                                      : Value::from_integer(read_original_length(bytes));
}

ExpressionPtr build_compression(const Call& call) {
  if (call.name == "uncompress")
    return call.build(get_binary_result(kMaxResultBytes), uncompress_bytes);
  const std::uint64_t byte_count = std::uint64_t{call.get_type(0).get_display_length()} *
                                   get_max_character_bytes(call.get_type(0).get_charset());
  return call.build(get_binary_result(compressBound(byte_count) + kLengthBytes + 1),
                    compress_bytes);
}

ExpressionPtr build_uncompressed_length(const Call& call) {
  return call.build(make_nullable(get_integer_result(10)), get_uncompressed_length);
}

constexpr FunctionDefinition kFunctions[] = {
    {"compress,uncompress", 1, 1, build_compression},
    {"uncompressed_length", 1, 1, build_uncompressed_length},
};

}  // namespace

FunctionTable get_compression_functions() {
  return kFunctions;
}

}  // namespace tenantdb::sql
