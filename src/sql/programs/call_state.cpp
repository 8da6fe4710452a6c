#include "sql/programs/call_state.h"

#include <openssl/crypto.h>
#include <openssl/hmac.h>
#include <openssl/sha.h>

#include <array>
#include <map>

#include "sql/catalog/stored_form.h"
#include "sql/preemption.h"
#include "sql/programs/call_state.pb.h"
#include "sql/session/exported_state.pb.h"
#include "sql/types/encoding.h"

namespace tenantdb::sql {
namespace {

using exported::EncodedCall;

constexpr std::uint32_t kFormatVersion = 1;
constexpr std::size_t kMinBlobBytes = 1024;
constexpr std::size_t kSignatureBytes = 16;

std::string compute_signature(const std::string& key, std::string_view bytes) {
  std::array<unsigned char, SHA256_DIGEST_LENGTH> digest{};
  HMAC(EVP_sha256(), key.data(), static_cast<int>(key.size()),
       reinterpret_cast<const unsigned char*>(bytes.data()), bytes.size(), digest.data(), nullptr);
  return {digest.begin(), digest.begin() + kSignatureBytes};
}

std::uint64_t compute_blob_key(const std::string& key, std::string_view bytes) {
  return load_big_endian<std::uint64_t>(compute_signature(key + ":blob", bytes).data());
}

[[noreturn]] void throw_invalid_state(std::string_view reason) {
  throw_error(ErrorNumber::kWrongArguments, "The CALL cannot continue: {}", reason);
}

void require_format_version(std::uint32_t version) {
  if (version != kFormatVersion) {
    throw_invalid_state(fmt::format("its state has format_version={}", version));
  }
}

// Unlike a column's type, that of a marker or a result has a coercibility of its own.
std::string encode_type(const ExpressionType& type) {
  std::string bytes(1, static_cast<char>(type.coercibility));
  append_type(bytes, type.with_nullable(true));
  return bytes;
}

ExpressionType decode_type(std::string_view bytes) {
  if (bytes.empty()) {
    throw_invalid_state("its state has an empty type");
  }
  const auto coercibility = static_cast<Coercibility>(bytes.front());
  bytes.remove_prefix(1);
  ExpressionType type = read_type(bytes).with_nullable(true);
  type.coercibility = coercibility;
  return type;
}

// Consecutive equal types, as those of one declaration, share their members.
std::vector<ExpressionType> decode_types(
    const google::protobuf::RepeatedPtrField<std::string>& encodings) {
  std::vector<ExpressionType> types;
  for (int index = 0; index < encodings.size(); ++index) {
    admit_input(encodings[index].size());
    const bool is_repeated = index > 0 && encodings[index] == encodings[index - 1];
    types.push_back(is_repeated ? types.back() : decode_type(encodings[index]));
  }
  return types;
}

std::string encode_source(const ProgramSource& source) {
  EncodedCall::Source output;
  output.set_definition(encode_program(*source.definition));
  output.set_database(source.database);
  for (const ExpressionType& type : source.variable_types) {
    output.add_variable_types(encode_type(type));
  }
  output.mutable_marker_variables()->Assign(source.marker_variables.begin(),
                                            source.marker_variables.end());
  output.set_sends_out_parameters(source.sends_out_parameters);
  return output.SerializeAsString();
}

ProgramSource decode_source(std::string_view bytes) {
  const auto message = parse_exported<EncodedCall::Source>(bytes);
  ProgramSource source{
      .definition = decode_program(message.definition()),
      .database = message.database(),
      .marker_variables = {message.marker_variables().begin(), message.marker_variables().end()},
      .sends_out_parameters = message.sends_out_parameters()};
  source.variable_types = decode_types(message.variable_types());
  return source;
}

// Both leave the rows to the caller.
void encode_cursor(const CursorState& state, EncodedCall::Cursor& output) {
  output.set_is_open(state.is_open);
  for (const ExpressionType& type : state.types) {
    output.add_types(encode_type(type));
  }
  output.set_fetched_bytes(state.fetched_bytes);
}

CursorState decode_cursor(const EncodedCall::Cursor& input) {
  CursorState state{.is_open = input.is_open(), .fetched_bytes = input.fetched_bytes()};
  state.types = decode_types(input.types());
  return state;
}

SavedVariables decode_saved_variables(const EncodedCall::Activation& input) {
  return {input.saved_variables().begin(), input.saved_variables().end()};
}

std::string_view remove_signature(std::string_view encoding) {
  return encoding.substr(0, encoding.size() - std::min(encoding.size(), kSignatureBytes));
}

// An exported call repeats the ENUM or SET members of each variable and of each cursor's column.
std::size_t count_member_bytes(std::span<const ExpressionType> types) {
  std::size_t byte_count = 0;
  for (const ExpressionType& type : types) {
    if (type.has_members() && byte_count <= CallState::kMaxValueBytes) {
      for (const std::string& member : *type.members) {
        byte_count += 1 + member.size();
      }
    }
  }
  return byte_count;
}

class Encoder {
 public:
  // With `inlines_new_blobs`, the encoding itself holds the blobs that the settings lack.
  Encoder(SessionContext& context, const std::string& signing_key, bool inlines_new_blobs)
      : context_(context), signing_key_(signing_key), inlines_new_blobs_(inlines_new_blobs) {}

  std::string encode_call(CallState& call) {
    EncodedCall message;
    message.set_format_version(kFormatVersion);
    for (const auto& activation : call.stack.activations) {
      encode_activation(*activation, *message.add_activations());
    }
    message.set_diagnostics_version(call.stack.diagnostics_version);
    message.set_affected_rows(context_.get_progress().counts.call_affected_rows);
    message.set_step_count(call.step_count);
    std::string bytes = message.SerializeAsString();
    bytes += compute_signature(signing_key_, bytes);
    return bytes;
  }

  // Of each use of a blob that the settings lack.
  std::size_t get_new_blob_bytes() const { return new_blob_bytes_; }

  void add_new_blobs() {
    for (const auto& [key, data] : used_blobs_) {
      if (!context_.get_settings().call_blobs.contains(key)) {
        context_.change_settings().call_blobs.emplace(key, *data);
      }
    }
  }

  void remove_unused_blobs() {
    const auto is_unused = [this](const auto& blob) { return !used_blobs_.contains(blob.first); };
    if (std::ranges::any_of(context_.get_settings().call_blobs, is_unused)) {
      std::erase_if(context_.change_settings().call_blobs, is_unused);
    }
  }

 private:
  void encode_activation(Activation& activation, EncodedCall::Activation& output) {
    Activation& outermost =
        *outermost_activations_.try_emplace(activation.program.get(), &activation).first->second;
    if (outermost.encoded_source.empty()) {
      outermost.encoded_source = encode_source(activation.program->get_source());
    }
    set_bytes(outermost.encoded_source, outermost.source_key, *output.mutable_source());
    output.set_position(activation.position);
    output.set_instruction_count(activation.program->get_syntax().instructions.size());
    const CompiledProgram::TypingSettings settings = activation.program->get_typing_settings();
    const SystemVariables& variables = context_.get_variables();
    if (std::cmp_not_equal(settings.division_scale_increment, variables.division_scale_increment) ||
        settings.has_time_zone_transitions != variables.time_zone.has_transitions()) {
      output.set_division_scale_increment(settings.division_scale_increment);
      output.set_has_time_zone_transitions(settings.has_time_zone_transitions);
    }
    output.set_sql_mode(activation.environment.sql_mode.flags);
    output.set_diagnostics_version(activation.diagnostics_version);
    output.mutable_saved_variables()->Assign(activation.saved_variables.begin(),
                                             activation.saved_variables.end());
    for (const OwnedValue& variable : activation.variables) {
      append_value(*output.mutable_variables(), variable.get());
    }
    for (CursorState& state : activation.cursors) {
      EncodedCall::Cursor& cursor = *output.add_cursors();
      encode_cursor(state, cursor);
      set_bytes(state.rows, state.rows_key, *cursor.mutable_rows());
    }
    for (const ActiveHandler& state : activation.handlers) {
      EncodedCall::Handler& handler = *output.add_handlers();
      handler.set_handler(state.handler);
      handler.set_continuation(state.continuation);
      handler.set_diagnostics_version(state.diagnostics_version);
      Diagnostics condition;
      condition.add(state.condition);
      exported::Diagnostics diagnostics;
      encode_diagnostics(condition, diagnostics);
      handler.set_condition(diagnostics.SerializeAsString());
    }
  }

  void set_bytes(const std::string& data, std::optional<std::uint64_t>& cached_key,
                 EncodedCall::Bytes& output) {
    if (data.size() < kMinBlobBytes) {
      return output.set_data(data);
    }
    if (!cached_key) {
      cached_key = compute_blob_key(signing_key_, data);
    }
    used_blobs_.emplace(*cached_key, &data);
    if (!context_.get_settings().call_blobs.contains(*cached_key)) {
      new_blob_bytes_ += data.size();
      if (inlines_new_blobs_) {
        return output.set_data(data);
      }
    }
    output.set_blob_key(*cached_key);
  }

  SessionContext& context_;
  const std::string& signing_key_;
  const bool inlines_new_blobs_;
  std::map<std::uint64_t, const std::string*> used_blobs_;
  std::size_t new_blob_bytes_ = 0;
  // The levels of a recursion share the encoded source of the first.
  std::map<const CompiledProgram*, Activation*> outermost_activations_;
};

class Decoder {
 public:
  Decoder(SessionContext& context, const std::string& signing_key)
      : context_(context), signing_key_(signing_key) {}

  EncodedCall decode_message(std::string_view encoding) const {
    const std::string_view bytes = remove_signature(encoding);
    if (bytes.empty() ||
        (checks_signatures() && CRYPTO_memcmp(compute_signature(signing_key_, bytes).data(),
                                              bytes.end(), kSignatureBytes) != 0)) {
      throw_invalid_state("the signature of its state is wrong");
    }
    auto message = parse_exported<EncodedCall>(bytes);
    require_format_version(message.format_version());
    return message;
  }

  std::unique_ptr<Activation> decode_activation(const EncodedCall::Activation& input,
                                                std::string_view invoker) {
    const std::string& source = get_bytes(input.source());
    CatalogCache& catalog = context_.get_catalog();
    OptionalSettings settings;
    if (input.has_division_scale_increment()) {
      settings = {input.division_scale_increment(), input.has_time_zone_transitions()};
    }
    ProgramPtr& program = programs_[{source, settings}];
    const bool is_outermost = program == nullptr;
    if (is_outermost) {
      program = std::make_shared<const CompiledProgram>(decode_source(source), nullptr, context_,
                                                        catalog, settings);
    }
    auto activation = std::make_unique<Activation>(program, invoker, catalog);
    if (input.instruction_count() != activation->program->get_syntax().instructions.size() ||
        std::cmp_not_equal(input.cursors_size(), activation->cursors.size())) {
      throw_invalid_state("this server compiles it differently");
    }
    if (is_outermost) {
      activation->encoded_source = source;
    }
    activation->position = input.position();
    activation->environment.sql_mode = {input.sql_mode()};
    activation->diagnostics_version = input.diagnostics_version();
    activation->saved_variables = decode_saved_variables(input);
    Arena arena;
    for (std::string_view values = input.variables();
         OwnedValue & variable : activation->variables) {
      const Value value = read_value(values, arena);
      admit_input(value.get_external_bytes().size());
      variable.assign(value);
    }
    for (std::size_t index = 0; const EncodedCall::Cursor& cursor : input.cursors()) {
      (activation->cursors[index++] = decode_cursor(cursor)).rows = get_bytes(cursor.rows());
    }
    for (const EncodedCall::Handler& handler : input.handlers()) {
      activation->handlers.push_back(
          {handler.handler(), handler.continuation(),
           decode_diagnostics(parse_exported<exported::Diagnostics>(handler.condition()))
               .conditions()
               .front(),
           handler.diagnostics_version()});
    }
    return activation;
  }

 private:
  using OptionalSettings = std::optional<CompiledProgram::TypingSettings>;

  // An event's run outlives the key, which a restore replaces.
  bool checks_signatures() const { return !context_.get_identity().is_event; }

  const std::string& get_bytes(const EncodedCall::Bytes& input) const {
    if (!input.has_blob_key()) {
      return input.data();
    }
    const auto& blobs = context_.get_settings().call_blobs;
    const auto blob = blobs.find(input.blob_key());
    if (blob == blobs.end() ||
        (checks_signatures() && compute_blob_key(signing_key_, blob->second) != blob->first)) {
      throw_invalid_state("its state lacks a value");
    }
    return blob->second;
  }

  SessionContext& context_;
  const std::string& signing_key_;
  // By encoded source and settings.
  std::map<std::pair<std::string_view, OptionalSettings>, ProgramPtr> programs_;
};

std::size_t count_blob_bytes(const SessionContext& context) {
  std::size_t byte_count = 0;
  for (const auto& [key, data] : context.get_settings().call_blobs) {
    byte_count += data.size();
  }
  return byte_count;
}

// A loop over a large cursor may assign a user variable for each row. `blob_version` is the
// exported version of the settings, if that has the current blobs.
void choose_settings_export(SessionContext& context, std::optional<std::uint64_t> blob_version,
                            SuspendedCall& call) {
  call.settings_version = context.get_settings_version();
  const std::size_t blob_bytes = count_blob_bytes(context);
  if (blob_version && blob_version != call.settings_version && blob_bytes != 0) {
    exported::Settings message;
    encode_settings_without_blobs(context.get_settings(), message);
    if (message.ByteSizeLong() < blob_bytes) {
      call.newer_settings = message.SerializeAsString();
      call.settings_version = blob_version;
    }
  }
}

}  // namespace

CallState::CallState(SessionContext& context)
    : signing_key(get_cached_session_key(context.get_catalog()) +
                  "call:" + context.get_identity().login_name) {}

std::size_t CallState::count_value_bytes() const {
  std::size_t byte_count = 0;
  for (const auto& activation : stack.activations) {
    for (const OwnedValue& variable : activation->variables) {
      byte_count += variable.get().get_external_bytes().size();
    }
    for (const CursorState& cursor : activation->cursors) {
      byte_count += cursor.rows.size() + count_member_bytes(cursor.types);
    }
    byte_count += count_member_bytes(activation->program->get_variable_types());
    if (byte_count > kMaxValueBytes) {
      break;
    }
  }
  return byte_count;
}

void CallState::encode_state(SessionContext& context) {
  const std::uint64_t initial_settings_version = context.get_settings_version();
  Encoder encoder(context, signing_key, /*inlines_new_blobs=*/false);
  SuspendedCall suspended{encoder.encode_call(*this), context.get_timer().get_call_duration(),
                          has_committed};
  for (const auto& activation : stack.activations) {
    suspended.initial_affected_rows.push_back(activation->initial_affected_rows);
  }
  encoder.remove_unused_blobs();
  // A new blob exports all others again, as does its removal. So it travels with the state until
  // that has cost as much.
  const std::size_t new_bytes = encoder.get_new_blob_bytes();
  inlined_blob_bytes += new_bytes;
  if (new_bytes != 0 && inlined_blob_bytes < count_blob_bytes(context)) {
    suspended.canonical_state =
        std::exchange(suspended.state,
                      Encoder(context, signing_key, /*inlines_new_blobs=*/true).encode_call(*this));
  } else if (new_bytes != 0) {
    encoder.add_new_blobs();
    inlined_blob_bytes = 0;
  }
  std::optional<SuspendedCall>& previous = context.get_progress().call;
  const bool has_same_blobs =
      previous && context.get_settings_version() == initial_settings_version;
  choose_settings_export(context, has_same_blobs ? previous->settings_version : std::nullopt,
                         suspended);
  previous = std::move(suspended);
}

void CallState::decode_state(SessionContext& context) {
  Decoder decoder(context, signing_key);
  const SuspendedCall& suspended = *context.get_progress().call;
  const EncodedCall message = decoder.decode_message(suspended.state);
  for (const EncodedCall::Activation& activation : message.activations()) {
    stack.activations.push_back(decoder.decode_activation(activation, stack.get_definer()));
    if (const std::size_t index = stack.activations.size() - 1;
        index < suspended.initial_affected_rows.size()) {
      stack.activations.back()->initial_affected_rows = suspended.initial_affected_rows[index];
    }
  }
  stack.diagnostics_version = message.diagnostics_version();
  context.get_progress().counts.call_affected_rows = message.affected_rows();
  step_count = message.step_count();
  has_committed = suspended.has_committed;
}

// The signature is not checked: it needs the catalog, and the session's settings, which hold the
// same variables, have the same origin.
void CallState::restore_suspended_variables(SessionContext& context) {
  try {
    const auto message =
        parse_exported<EncodedCall>(remove_signature(context.get_progress().call->state));
    for (auto input = message.activations().rbegin(); input != message.activations().rend();
         ++input) {
      restore_variables(context, decode_saved_variables(*input));
    }
  } catch (const SqlError&) {
    // A malformed state has nothing to restore, and its call ends in any case.
  }
}

std::string CallState::encode_results() const {
  exported::StepResults message;
  message.set_format_version(kFormatVersion);
  for (const UserVariable& result : stack.results) {
    message.add_types(encode_type(result.type));
    append_value(*message.mutable_values(), result.value.get());
  }
  if (!stack.opened_cursor.types.empty()) {
    encode_cursor(stack.opened_cursor, *message.mutable_opened_cursor());
    message.mutable_opened_cursor()->mutable_rows()->set_data(stack.opened_cursor.rows);
  }
  return message.SerializeAsString();
}

void CallState::decode_results(std::string_view bytes) {
  const auto message = parse_exported<exported::StepResults>(bytes);
  require_format_version(message.format_version());
  stack.clear_results();
  Arena arena;
  for (std::string_view values = message.values(); const std::string& type : message.types()) {
    stack.results.push_back({OwnedValue(read_value(values, arena)), decode_type(type)});
  }
  stack.opened_cursor = decode_cursor(message.opened_cursor());
  stack.opened_cursor.rows = message.opened_cursor().rows().data();
}

}  // namespace tenantdb::sql
