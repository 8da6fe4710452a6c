#include "mysql/protocol/replies.h"

#include "mysql/protocol/constants.h"

namespace tenantdb::mysql {
namespace {

// Client libraries keep error messages in a buffer of 512 bytes.
constexpr std::size_t kMaxErrorMessageBytes = 511;
constexpr char kVariableChange = 0;
constexpr char kDatabaseChange = 1;

void write_ok_with_marker(PacketWriter& writer, char marker, const OkPacket& ok) {
  std::string& output = writer.begin_packet();
  output.push_back(marker);
  append_length_encoded_integer(output, ok.affected_rows);
  append_length_encoded_integer(output, ok.last_insert_id);
  const bool has_changes = !ok.session_changes.empty();
  append_fixed(output, static_cast<std::uint16_t>(ok.status_flags |
                                                  (has_changes ? kStatusSessionStateChanged : 0)));
  append_fixed(output, ok.warning_count);
  if (!ok.info.empty() || has_changes) {
    append_length_encoded_string(output, ok.info);
  }
  if (has_changes) {
    append_length_encoded_string(output, ok.session_changes);
  }
  writer.end_packet();
}

void write_eof(PacketWriter& writer, std::uint16_t status_flags, std::uint16_t warning_count) {
  std::string& output = writer.begin_packet();
  output.push_back(kEofMarker);
  append_fixed(output, warning_count);
  append_fixed(output, status_flags);
  writer.end_packet();
}

}  // namespace

std::string encode_session_changes(const sql::SessionChanges& changes, std::uint32_t capabilities) {
  std::string output;
  if ((capabilities & kClientSessionTrack) == 0) {
    return output;
  }
  const auto append_change = [&output](char type, std::initializer_list<std::string_view> fields) {
    std::string change;
    for (const std::string_view field : fields) {
      append_length_encoded_string(change, field);
    }
    output.push_back(type);
    append_length_encoded_string(output, change);
  };
  for (const auto& [name, value] : changes.variables) {
    append_change(kVariableChange, {name, value});
  }
  if (changes.database) {
    append_change(kDatabaseChange, {*changes.database});
  }
  return output;
}

void write_ok(PacketWriter& writer, const OkPacket& ok) {
  write_ok_with_marker(writer, kOkMarker, ok);
}

void write_error(PacketWriter& writer, ErrorNumber number, std::string_view message) {
  std::string& output = writer.begin_packet();
  output.push_back(kErrorMarker);
  append_fixed(output, number.code);
  output.push_back('#');
  output.append(number.sql_state);
  output.append(message.substr(0, kMaxErrorMessageBytes));
  writer.end_packet();
}

void write_end_of_rows(PacketWriter& writer, std::uint32_t capabilities, std::uint16_t status_flags,
                       std::uint16_t warning_count) {
  if ((capabilities & kClientDeprecateEof) != 0) {
    write_ok_with_marker(writer, kEofMarker,
                         {.status_flags = status_flags, .warning_count = warning_count});
  } else {
    write_eof(writer, status_flags, warning_count);
  }
}

void write_end_of_columns(PacketWriter& writer, std::uint32_t capabilities,
                          std::uint16_t status_flags, std::uint16_t warning_count) {
  if ((capabilities & kClientDeprecateEof) == 0) {
    write_eof(writer, status_flags, warning_count);
  }
}

}  // namespace tenantdb::mysql
