#include "cli/log_printer.h"

#include <gtest/gtest.h>

namespace tenantdb::cli {
namespace {

constexpr std::string_view kCommit =
    "S{\"position\":7}\nC{\"n\":1}\nC{\"n\":2}\nE{\"checksum\":\"0\"}\n";

TEST(LogPrinterTest, ResumesACommitAfterAnyByte) {
  for (std::size_t size = 0; size < kCommit.size(); ++size) {
    std::string output;
    LogPrinter printer(true, 7, [&](std::string_view text) { output += text; });
    printer.add_output(kCommit.substr(0, size)).value();
    EXPECT_EQ(output, "");
    EXPECT_EQ(printer.get_next_position(), 7);
    printer.restart_stream();
    printer.add_output(kCommit).value();
    EXPECT_EQ(output, "{\"position\":7,\"changes\":[{\"n\":1},{\"n\":2}],\"checksum\":\"0\"}\n");
    EXPECT_EQ(printer.get_next_position(), 8);
  }
}

TEST(LogPrinterTest, PrintsALargeCommitBeforeItsEnd) {
  std::size_t printed_bytes = 0;
  LogPrinter printer(true, 1, [&](std::string_view text) { printed_bytes += text.size(); });
  printer.add_output("S{\"position\":1}\n").value();
  const std::string change = "C{\"value\":\"" + std::string(1000, 'x') + "\"}\n";
  for (int count = 0; count < 10'000; ++count) {
    printer.add_output(change).value();
  }
  EXPECT_GT(printed_bytes, 8'900'000);
}

}  // namespace
}  // namespace tenantdb::cli
