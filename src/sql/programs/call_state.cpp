#include "sql/programs/call_state.h"

#include <absl/container/flat_hash_map.h>
#include <openssl/crypto.h>
#include <openssl/hmac.h>
#include <openssl/sha.h>

#include <array>

#include "base/hash.h"
#include "sql/catalog/stored_form.h"
#include "sql/programs/call_state.pb.h"
#include "sql/programs/program_cache.h"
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

[[noreturn]] void throw_invalid_state(std::string_view reason) {
  throw_error(ErrorNumber::kWrongArguments, "The CALL cannot continue: {}", reason);
}

std::uint64_t get_source_key(const CompiledProgram& program) {
  return compute_hash64(program.get_source().database + '.' + program.get_definition().name,
                        program.get_fingerprint());
}

// Unlike a column's type, that of a marker has a coercibility of its own.
std::string encode_type(const Type& type) {
  std::string bytes(1, static_cast<char>(type.coercibility));
  append_type(bytes, type);
  return bytes;
}

Type decode_type(std::string_view bytes) {
  const auto coercibility = static_cast<Coercibility>(bytes.at(0));
  bytes.remove_prefix(1);
  Type type = read_type(bytes).with_nullable(true);
  type.coercibility = coercibility;
  return type;
}

class Encoder {
 public:
  // It omits the blobs in `known_blobs`, and adds the others to it. A partial encoding has a limit.
  Encoder(absl::flat_hash_set<std::uint64_t>& known_blobs, std::optional<std::size_t> max_bytes)
      : known_blobs_(known_blobs), max_bytes_(max_bytes) {}

  std::optional<std::string> encode_call(SessionContext& context, const CallState& call) {
    message_.set_format_version(kFormatVersion);
    for (const auto& activation : call.stack.activations) {
      add_activation(*activation, *message_.add_activations());
    }
    for (const UserVariable& result : call.stack.results) {
      EncodedCall::Result& output = *message_.add_results();
      output.set_type(encode_type(result.type));
      set_value(result.value.get(), *output.mutable_value());
    }
    message_.set_diagnostics_version(call.stack.diagnostics_version);
    message_.set_affected_rows(context.get_progress().counts.call_affected_rows);
    message_.set_remaining_text_bytes(call.remaining_text_bytes);
    message_.set_has_committed(call.has_committed);
    message_.set_elapsed_nanoseconds(context.get_call_duration() / 1ns);
    message_.set_is_cancelled(context.is_cancelled() && !max_bytes_);
    if (is_too_large()) {
      return std::nullopt;
    }
    std::string bytes = message_.SerializeAsString();
    bytes += compute_signature(call.signing_key, bytes);
    return bytes;
  }

 private:
  bool is_too_large() const { return max_bytes_ && blob_bytes_ > *max_bytes_; }

  void add_blob(std::uint64_t key, std::string_view data) {
    if (!known_blobs_.insert(key).second) {
      return;
    }
    blob_bytes_ += data.size();
    if (!is_too_large()) {
      EncodedCall::Blob& blob = *message_.add_blobs();
      blob.set_key(key);
      blob.set_data(data.data(), data.size());
    }
  }

  void set_bytes(const std::string& data, std::optional<std::uint64_t> hash,
                 EncodedCall::Bytes& output) {
    if (data.size() < kMinBlobBytes) {
      return output.set_data(data);
    }
    output.set_blob_key(hash ? *hash : compute_hash64(data));
    add_blob(output.blob_key(), data);
  }

  void set_value(Value value, EncodedCall::Bytes& output) {
    std::string data;
    append_value(data, value);
    set_bytes(data, std::nullopt, output);
  }

  void add_source(std::uint64_t key, const ProgramSource& source) {
    if (known_blobs_.contains(key) ||
        (max_bytes_ && source.definition->kind == ProgramKind::kProcedure)) {
      return;
    }
    EncodedCall::Source output;
    output.set_definition(encode_program(*source.definition));
    for (const Type& type : source.variable_types) {
      output.add_variable_types(encode_type(type));
    }
    output.mutable_marker_variables()->Assign(source.marker_variables.begin(),
                                              source.marker_variables.end());
    output.set_sends_out_parameters(source.sends_out_parameters);
    add_blob(key, output.SerializeAsString());
  }

  void add_activation(const Activation& activation, EncodedCall::Activation& output) {
    const CompiledProgram& program = *activation.program;
    output.set_database(program.get_source().database);
    output.set_name(program.get_definition().name);
    output.set_source_key(get_source_key(program));
    add_source(output.source_key(), program.get_source());
    output.set_position(activation.position);
    output.set_sql_mode(activation.environment.sql_mode.flags);
    output.set_diagnostics_version(activation.diagnostics_version);
    for (const OwnedValue& variable : activation.variables) {
      set_value(variable.get(), *output.add_variables());
    }
    for (const CursorState& state : activation.cursors) {
      EncodedCall::Cursor& cursor = *output.add_cursors();
      cursor.set_is_open(state.is_open);
      for (const Type& type : state.types) {
        cursor.add_types(encode_type(type));
      }
      set_bytes(state.rows, state.rows_hash, *cursor.mutable_rows());
      cursor.set_fetched_bytes(state.fetched_bytes);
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

  absl::flat_hash_set<std::uint64_t>& known_blobs_;
  const std::optional<std::size_t> max_bytes_;
  std::size_t blob_bytes_ = 0;
  EncodedCall message_;
};

class Decoder {
 public:
  explicit Decoder(SessionContext& context) : context_(context) {}

  // Verifies an encoding, and takes its blobs.
  EncodedCall add_encoding(std::string_view encoding, const std::string& key) {
    const std::string_view bytes =
        encoding.substr(0, encoding.size() - std::min(encoding.size(), kSignatureBytes));
    if (bytes.empty() ||
        CRYPTO_memcmp(compute_signature(key, bytes).data(), bytes.end(), kSignatureBytes) != 0) {
      throw_invalid_state("the signature of its state is wrong");
    }
    auto message = parse_exported<EncodedCall>(bytes);
    if (message.format_version() != kFormatVersion) {
      throw_invalid_state(fmt::format("its state has format_version={}", message.format_version()));
    }
    for (EncodedCall::Blob& blob : *message.mutable_blobs()) {
      blobs_[blob.key()] = std::move(*blob.mutable_data());
    }
    return message;
  }

  const absl::flat_hash_map<std::uint64_t, std::string>& get_blobs() const { return blobs_; }

  OwnedValue get_value(const EncodedCall::Bytes& input) const {
    Arena arena;
    std::string_view data = get_bytes(input);
    return OwnedValue(read_value(data, arena));
  }

  std::unique_ptr<Activation> make_activation(const EncodedCall::Activation& input,
                                              std::string_view invoker) const {
    auto activation =
        std::make_unique<Activation>(get_program(input), invoker, context_.get_catalog());
    activation->position = input.position();
    activation->environment.sql_mode = {input.sql_mode()};
    activation->diagnostics_version = input.diagnostics_version();
    for (std::size_t index = 0; const EncodedCall::Bytes& variable : input.variables()) {
      activation->variables.at(index++) = get_value(variable);
    }
    for (std::size_t index = 0; const EncodedCall::Cursor& cursor : input.cursors()) {
      CursorState& state = activation->cursors.at(index++);
      state = {.is_open = cursor.is_open(),
               .rows = get_bytes(cursor.rows()),
               .rows_hash = cursor.rows().blob_key(),
               .fetched_bytes = cursor.fetched_bytes()};
      std::ranges::transform(cursor.types(), std::back_inserter(state.types), decode_type);
    }
    for (const EncodedCall::Handler& handler : input.handlers()) {
      activation->handlers.push_back(
          {handler.handler(), handler.continuation(),
           decode_diagnostics(parse_exported<exported::Diagnostics>(handler.condition()))
               .conditions()
               .at(0),
           handler.diagnostics_version()});
    }
    return activation;
  }

 private:
  const std::string& get_bytes(const EncodedCall::Bytes& input) const {
    if (!input.has_blob_key()) {
      return input.data();
    }
    const auto blob = blobs_.find(input.blob_key());
    if (blob == blobs_.end()) {
      throw_invalid_state("its state lacks a value");
    }
    return blob->second;
  }

  ProgramPtr get_program(const EncodedCall::Activation& input) const {
    ProgramPtr program;
    if (const auto blob = blobs_.find(input.source_key()); blob == blobs_.end()) {
      program = ProgramCache(context_, context_.get_catalog())
                    .find_routine(ProgramKind::kProcedure, input.database(), input.name());
    } else {
      const auto message = parse_exported<EncodedCall::Source>(blob->second);
      ProgramSource source{.definition = decode_program(message.definition()),
                           .database = input.database(),
                           .marker_variables = {message.marker_variables().begin(),
                                                message.marker_variables().end()},
                           .sends_out_parameters = message.sends_out_parameters()};
      std::ranges::transform(message.variable_types(), std::back_inserter(source.variable_types),
                             decode_type);
      program = std::make_shared<const CompiledProgram>(std::move(source), nullptr, context_,
                                                        context_.get_catalog());
    }
    if (program == nullptr || get_source_key(*program) != input.source_key()) {
      throw_invalid_state(
          fmt::format("PROCEDURE {}.{} has changed", input.database(), input.name()));
    }
    return program;
  }

  SessionContext& context_;
  absl::flat_hash_map<std::uint64_t, std::string> blobs_;
};

}  // namespace

CallState::CallState(SessionContext& context)
    : signing_key(get_cached_session_key(context.get_catalog()) +
                  "call:" + context.get_identity().login_name) {}

std::string CallState::encode_complete(SessionContext& context) {
  exported_blobs.clear();
  return *Encoder(exported_blobs, std::nullopt).encode_call(context, *this);
}

std::optional<std::string> CallState::encode_partial(SessionContext& context,
                                                     std::size_t max_bytes) const {
  absl::flat_hash_set<std::uint64_t> known_blobs = exported_blobs;
  return Encoder(known_blobs, max_bytes).encode_call(context, *this);
}

void CallState::decode(SessionContext& context, std::span<const std::string> encodings) {
  Decoder decoder(context);
  EncodedCall message;
  for (const std::string& encoding : encodings) {
    message = decoder.add_encoding(encoding, signing_key);
  }
  for (const auto& blob : decoder.get_blobs()) {
    exported_blobs.insert(blob.first);
  }
  for (const EncodedCall::Activation& activation : message.activations()) {
    stack.activations.push_back(decoder.make_activation(activation, stack.get_definer()));
  }
  for (const EncodedCall::Result& result : message.results()) {
    stack.results.push_back({decoder.get_value(result.value()), decode_type(result.type())});
  }
  stack.diagnostics_version = message.diagnostics_version();
  context.get_progress().counts.call_affected_rows = message.affected_rows();
  remaining_text_bytes = message.remaining_text_bytes();
  has_committed = message.has_committed();
  context.begin_call(message.elapsed_nanoseconds() * 1ns);
  if (message.is_cancelled()) {
    context.cancel();
  }
}

}  // namespace tenantdb::sql
