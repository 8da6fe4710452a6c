#include "sql/expression/function_tables.h"

// Functions that read or change the session, or describe an expression's type.
namespace tenantdb::sql {
namespace {

const FunctionOptions kSideEffect = {.volatility = Volatility::kPerCall,
                                     .charset = Charset::kUtf8mb4};

ExpressionType get_name_result() {
  ExpressionType type =
      make_string_type(TypeId::kVarchar, get_default_collation(Charset::kUtf8mb3), 384);
  type.coercibility = Coercibility::kSystemConstant;
  return type;
}

template <auto Get>
ExpressionPtr build_session_name(const Call& call) {
  return call.build(get_name_result(), [](const Arguments& arguments) {
    const std::optional<std::string> name = (arguments.context.session->*Get)();
    return name ? arguments.make_string(*name) : Value();
  });
}

template <auto Get, bool IsUnsigned>
ExpressionPtr build_session_number(const Call& call) {
  return call.build(get_integer_result(21, IsUnsigned), [](const Arguments& arguments) {
    return check_integer((arguments.context.session->*Get)(), IsUnsigned, "session value");
  });
}

ExpressionPtr build_last_insert_id(const Call& call) {
  if (call.size() == 0) return build_session_number<&SessionAccess::get_last_insert_id, true>(call);
  return call.build(
      get_integer_result(21, true),
      [](const Arguments& arguments) {
        const std::uint64_t id = arguments.get_bits(0);
        arguments.context.session->set_last_insert_id(id);
        arguments.context.assigned_insert_id = id;
        return Value::from_unsigned(id);
      },
      kSideEffect);
}

ExpressionPtr build_sleep(const Call& call) {
  return call.build(get_integer_result(1),
                    [](const Arguments& arguments) {
                      const double seconds = arguments.is_null(0) ? 0 : arguments.get_double(0);
                      if (seconds > 0) arguments.context.session->sleep(seconds);
                      return Value::from_integer(0);
                    },
                    {.accepts_null = true, .volatility = Volatility::kPerCall});
}

// An empty lock name yields NULL.
template <Value (*Evaluate)(SessionAccess&, std::string_view name, const Arguments&)>
ExpressionPtr build_lock_function(const Call& call) {
  return call.build(
      make_nullable(get_integer_result(1)),
      [](const Arguments& arguments) {
        const std::string_view name = arguments.get_text(0);
        return name.empty() ? Value() : Evaluate(*arguments.context.session, name, arguments);
      },
      kSideEffect);
}

Value acquire_lock(SessionAccess& session, std::string_view name, const Arguments& arguments) {
  const double timeout = arguments.get_double(1);
  return timeout < 0 ? Value() : Value::from_boolean(session.acquire_named_lock(name, timeout));
}

Value release_lock(SessionAccess& session, std::string_view name, const Arguments&) {
  const std::optional<bool> is_released = session.release_named_lock(name);
  return is_released ? Value::from_boolean(*is_released) : Value();
}

Value test_lock_is_free(SessionAccess& session, std::string_view name, const Arguments&) {
  return Value::from_boolean(!session.find_named_lock_holder(name));
}

Value find_lock_holder(SessionAccess& session, std::string_view name, const Arguments&) {
  const std::optional<std::uint64_t> holder = session.find_named_lock_holder(name);
  return holder ? Value::from_integer(static_cast<std::int64_t>(*holder)) : Value();
}

ExpressionPtr build_release_all_locks(const Call& call) {
  return call.build(
      get_integer_result(11, true),
      [](const Arguments& arguments) {
        return Value::from_unsigned(arguments.context.session->release_all_named_locks());
      },
      kSideEffect);
}

ExpressionPtr build_collation_name(const Call& call) {
  const ExpressionType& type = call.get_type(0);
  const Collation& collation =
      type.has_collation() ? *type.collation : get_default_collation(Charset::kBinary);
  return call.factory.make_literal(
      Value::from_string(call.name == "charset" ? get_charset_name(collation.charset)
                                                : collation.name),
      get_name_result());
}

ExpressionPtr build_coercibility(const Call& call) {
  const ExpressionType& type = call.get_type(0);
  const bool is_number = type.is_numeric() || type.is_temporal();
  return call.factory.make_literal(Value::from_integer(
      static_cast<int>(is_number ? Coercibility::kNumeric : type.coercibility)));
}

constexpr FunctionDefinition kFunctions[] = {
    {"database,schema", 0, 0, build_session_name<&SessionAccess::get_current_database>},
    {"user,session_user,system_user", 0, 0, build_session_name<&SessionAccess::get_user>},
    {"current_user", 0, 0, build_session_name<&SessionAccess::get_current_user>},
    {"version", 0, 0, build_session_name<&SessionAccess::get_version>},
    {"connection_id", 0, 0, build_session_number<&SessionAccess::get_connection_id, true>},
    {"found_rows", 0, 0, build_session_number<&SessionAccess::get_found_rows, false>},
    {"row_count", 0, 0, build_session_number<&SessionAccess::get_row_count, false>},
    {"last_insert_id", 0, 1, build_last_insert_id},
    {"sleep", 1, 1, build_sleep},
    {"get_lock", 2, 2, build_lock_function<acquire_lock>},
    {"release_lock", 1, 1, build_lock_function<release_lock>},
    {"is_free_lock", 1, 1, build_lock_function<test_lock_is_free>},
    {"is_used_lock", 1, 1, build_lock_function<find_lock_holder>},
    {"release_all_locks", 0, 0, build_release_all_locks},
    {"charset,collation", 1, 1, build_collation_name},
    {"coercibility", 1, 1, build_coercibility},
};

}  // namespace

FunctionTable get_session_functions() {
  return kFunctions;
}

}  // namespace tenantdb::sql
