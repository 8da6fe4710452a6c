#include "net/tls.h"

#include <openssl/err.h>
#include <openssl/ssl.h>
#include <openssl/x509v3.h>

#include <array>
#include <atomic>
#include <mutex>
#include <vector>

#include "base/sync.h"
#include "net/handshake_executor.h"

namespace tenantdb::net {
namespace {

constexpr std::size_t kMinReadBytes = 4 << 10;
constexpr std::size_t kMaxTransferBytes = 128 << 10;

// A detached thread may still be freeing its OpenSSL state while the process runs exit handlers.
[[maybe_unused]] const int kInitializationStatus =
    OPENSSL_init_crypto(OPENSSL_INIT_NO_ATEXIT, nullptr);

// Reads and clears the calling thread's OpenSSL error queue.
std::string take_tls_error() {
  std::array<char, 256> text{};
  ERR_error_string_n(ERR_get_error(), text.data(), text.size());
  ERR_clear_error();
  return text.data();
}

PeerRole read_role(const X509* certificate) {
  std::array<char, 256> name{};
  if (certificate != nullptr) {
    X509_NAME_get_text_by_NID(X509_get_subject_name(certificate), NID_commonName, name.data(),
                              name.size());
  }
  const Result<PeerRole> role = parse_role(name.data());
  return role ? *role : PeerRole::kNone;
}

// The encrypted bytes between a session and its transport. OpenSSL's own memory BIO would add a
// copy of each byte in either direction.
struct CipherBuffers {
  std::string_view input;  // Received, and not yet read by the session.
  std::string output;

  // The result must not outlive this object.
  BIO* create_bio() {
    static BIO_METHOD* const method = [] {
      BIO_METHOD* created = BIO_meth_new(BIO_get_new_index() | BIO_TYPE_SOURCE_SINK, "buffers");
      BIO_meth_set_read_ex(created, read_input);
      BIO_meth_set_write_ex(created, write_output);
      BIO_meth_set_ctrl(created, [](BIO*, int command, long, void*) -> long {
        return command == BIO_CTRL_FLUSH ? 1 : 0;
      });
      return created;
    }();
    BIO* const bio = BIO_new(method);
    BIO_set_data(bio, this);
    BIO_set_init(bio, 1);
    return bio;
  }

  static int read_input(BIO* bio, char* data, std::size_t size, std::size_t* byte_count) {
    std::string_view& input = static_cast<CipherBuffers*>(BIO_get_data(bio))->input;
    input.remove_prefix(*byte_count = input.copy(data, size));
    BIO_clear_retry_flags(bio);
    if (*byte_count == 0) {
      BIO_set_retry_read(bio);
    }
    return *byte_count > 0 ? 1 : 0;
  }

  static int write_output(BIO* bio, const char* data, std::size_t size, std::size_t* byte_count) {
    static_cast<CipherBuffers*>(BIO_get_data(bio))->output.append(data, *byte_count = size);
    return 1;
  }
};

// OpenSSL works on memory buffers here, so it never suspends, and a reader and a writer can share
// the session under a plain mutex.
class TlsStream final : public Stream {
 public:
  enum class Side { kClient, kServer };

  TlsStream(const TlsContext& context, Stream& transport, Side side, std::string_view received = {})
      : transport_(transport), session_(SSL_new(context.get_handle()), SSL_free) {
    BIO* const bio = buffers_.create_bio();
    SSL_set_bio(session_.get(), bio, bio);
    if (side == Side::kClient) {
      SSL_set_connect_state(session_.get());
    } else {
      SSL_set_accept_state(session_.get());
    }
    read_buffer_.resize(std::max(kMinReadBytes, received.size()));
    buffers_.input = {read_buffer_.data(), received.copy(read_buffer_.data(), received.size())};
  }

  TlsStream(const TlsContext& context, std::unique_ptr<Stream> transport, Side side,
            std::shared_ptr<HandshakeExecutor> executor)
      : TlsStream(context, *transport, side) {
    owned_transport_ = std::move(transport);
    executor_ = std::move(executor);
  }

  Result<std::size_t> read_some(std::span<char> buffer, TimePoint deadline) override {
    TDB_TRY(complete_handshake(deadline));
    while (true) {
      TDB_ASSIGN(const std::size_t byte_count, decrypt_input(buffer));
      if (byte_count > 0) {
        return byte_count;
      }
      TDB_TRY(receive_input(deadline));
    }
  }

  TlsParameters get_parameters() {
    const std::lock_guard guard(session_mutex_);
    TlsParameters parameters{SSL_get_version(session_.get()), SSL_get_cipher_name(session_.get())};
    for (int index = 0; const char* name = SSL_get_cipher_list(session_.get(), index); ++index) {
      parameters.cipher_list.append(index == 0 ? "" : ":").append(name);
    }
    return parameters;
  }

  Result<void> write_all(std::string_view data, TimePoint deadline) override {
    TDB_TRY(complete_handshake(deadline));
    while (!data.empty()) {
      const std::string_view chunk = data.substr(0, kMaxTransferBytes);
      data.remove_prefix(chunk.size());
      if (const std::lock_guard guard(session_mutex_);
          SSL_write(session_.get(), chunk.data(), static_cast<int>(chunk.size())) <= 0) {
        return make_tls_error(ErrorCode::kUnavailable);
      }
      TDB_TRY(send_output(deadline));
      if (!data.empty()) {
        yield_if_due();
      }
    }
    return {};
  }

  void shut_down() override { transport_.shut_down(); }
  void interrupt_read() override { transport_.interrupt_read(); }
  bool is_closed() const override { return transport_.is_closed(); }
  int get_retransmission_count() const override { return transport_.get_retransmission_count(); }
  void mark_as_bulk() override { transport_.mark_as_bulk(); }
  std::string get_peer_address() const override { return transport_.get_peer_address(); }

  Result<PeerRole> authenticate_peer(TimePoint deadline) override {
    TDB_TRY(complete_handshake(deadline));
    const std::lock_guard guard(session_mutex_);
    return read_role(SSL_get0_peer_certificate(session_.get()));
  }

  Result<void> complete_handshake(TimePoint deadline) {
    if (is_established_) {
      return {};
    }
    const std::lock_guard guard(handshake_mutex_);
    while (!is_established_) {
      const auto step = [this] { return advance_handshake(); };
      const Result<bool> is_complete =
          executor_ ? executor_->run_step(deadline, has_sent_output_, step) : step();
      if (!is_complete.ok()) {
        std::ignore = send_output(deadline);  // The alert tells the peer why.
        return is_complete.error();
      }
      has_sent_output_ |= !buffers_.output.empty();
      TDB_TRY(send_output(deadline));
      if (*is_complete) {
        is_established_ = true;
      } else {
        TDB_TRY(receive_input(deadline));
      }
    }
    return {};
  }

 private:
  Error make_tls_error(ErrorCode code) const {
    return make_error(code, "TLS failed: peer={}: {}", get_peer_address(), take_tls_error());
  }

  // Returns whether the handshake is complete.
  Result<bool> advance_handshake() {
    ERR_clear_error();
    const int status = SSL_get_error(session_.get(), SSL_do_handshake(session_.get()));
    if (status != SSL_ERROR_NONE && status != SSL_ERROR_WANT_READ) {
      return make_tls_error(ErrorCode::kPermissionDenied);
    }
    return status == SSL_ERROR_NONE;
  }

  // Returns 0 if more input is needed.
  Result<std::size_t> decrypt_input(std::span<char> buffer) {
    const std::lock_guard guard(session_mutex_);
    std::size_t total = 0;
    while (total < buffer.size() && (!buffers_.input.empty() || SSL_pending(session_.get()) > 0)) {
      std::size_t count = 0;
      // SSL_get_error() needs an empty queue. Clearing visits all of its slots.
      if (ERR_peek_error() != 0) {
        ERR_clear_error();
      }
      if (SSL_read_ex(session_.get(), buffer.data() + total, buffer.size() - total, &count) == 1) {
        total += count;
        continue;
      }
      const int status = SSL_get_error(session_.get(), 0);
      if (status == SSL_ERROR_WANT_READ) {
        continue;
      }
      if (status == SSL_ERROR_ZERO_RETURN) {
        input_error_ = Error{ErrorCode::kEndOfStream, "connection closed"};
      } else {
        // In TLS 1.3 a client learns only here, from an alert, that its certificate was refused.
        const bool is_alert = ERR_GET_REASON(ERR_peek_error()) >= SSL_AD_REASON_OFFSET;
        input_error_ =
            make_tls_error(is_alert ? ErrorCode::kPermissionDenied : ErrorCode::kUnavailable);
      }
      break;
    }
    if (total == 0) {
      TDB_TRY(input_error_);
    }
    return total;
  }

  // Requires: the session has read all earlier input.
  Result<void> receive_input(TimePoint deadline) {
    TDB_ASSIGN(const std::size_t count, transport_.read_some(read_buffer_, deadline));
    if (count == read_buffer_.size() && count < kMaxTransferBytes) {
      read_buffer_.resize(2 * count);
    }
    const std::lock_guard guard(session_mutex_);
    buffers_.input = {read_buffer_.data(), count};
    return {};
  }

  Result<void> send_output(TimePoint deadline) {
    write_buffer_.clear();
    std::unique_lock lock(session_mutex_);
    write_buffer_.swap(buffers_.output);
    lock.unlock();
    return transport_.write_all(write_buffer_, deadline);
  }

  std::unique_ptr<Stream> owned_transport_;
  Stream& transport_;
  std::shared_ptr<HandshakeExecutor> executor_;  // Null if the caller's thread does that work.
  Mutex handshake_mutex_;  // Its holder is the only user of the session until it is established.
  bool has_sent_output_ = false;  // During the handshake.
  std::atomic<bool> is_established_ = false;
  std::mutex session_mutex_;  // Guards `buffers_` and `session_`.
  CipherBuffers buffers_;
  const std::unique_ptr<SSL, decltype(&SSL_free)> session_;
  Result<void> input_error_;
  std::vector<char> read_buffer_;
  std::string write_buffer_;
};

class TlsListener final : public Listener {
 public:
  TlsListener(std::unique_ptr<Listener> transport, std::shared_ptr<TlsContext> context,
              std::shared_ptr<HandshakeExecutor> executor)
      : transport_(std::move(transport)),
        context_(std::move(context)),
        executor_(std::move(executor)) {}

  Result<std::unique_ptr<Stream>> accept() override {
    TDB_ASSIGN(auto stream, transport_->accept());
    return std::make_unique<TlsStream>(*context_, std::move(stream), TlsStream::Side::kServer,
                                       executor_);
  }
  void shut_down() override { transport_->shut_down(); }
  std::string get_address() const override { return transport_->get_address(); }

 private:
  const std::unique_ptr<Listener> transport_;
  const std::shared_ptr<TlsContext> context_;
  const std::shared_ptr<HandshakeExecutor> executor_;
};

class TlsNetwork final : public Network {
 public:
  TlsNetwork(Runtime& runtime, Network& transport, std::shared_ptr<TlsContext> context)
      : transport_(transport),
        context_(std::move(context)),
        executor_(std::make_shared<HandshakeExecutor>(runtime)) {}

  Result<std::unique_ptr<Listener>> listen(const std::string& address) override {
    TDB_ASSIGN(auto listener, transport_.listen(address));
    return std::make_unique<TlsListener>(std::move(listener), context_, executor_);
  }

  Result<std::unique_ptr<Stream>> connect(const std::string& address, TimePoint deadline) override {
    TDB_ASSIGN(auto transport, transport_.connect(address, deadline));
    auto stream = std::make_unique<TlsStream>(*context_, std::move(transport),
                                              TlsStream::Side::kClient, executor_);
    TDB_TRY(stream->complete_handshake(deadline));
    return stream;
  }

  bool has_handshake_backlog() const override { return executor_->has_backlog(); }

 private:
  Network& transport_;
  const std::shared_ptr<TlsContext> context_;
  const std::shared_ptr<HandshakeExecutor> executor_;
};

Result<void> check_loaded(int status, const char* kind, const std::string& path) {
  if (status != 1) {
    return make_error(ErrorCode::kInvalidArgument, "cannot load {}: path={}: {}", kind, path,
                      take_tls_error());
  }
  return {};
}

}  // namespace

Result<std::shared_ptr<TlsContext>> TlsContext::load(const TlsFiles& files) {
  auto context = std::make_shared<TlsContext>(SSL_CTX_new(TLS_method()));
  SSL_CTX* handle = context->get_handle();
  SSL_CTX_set_min_proto_version(handle, TLS1_2_VERSION);
  SSL_CTX_set_ciphersuites(
      handle, "TLS_AES_128_GCM_SHA256:TLS_AES_256_GCM_SHA384:TLS_CHACHA20_POLY1305_SHA256");
  SSL_CTX_set_options(handle, SSL_OP_NO_RENEGOTIATION | SSL_OP_NO_TICKET);
  SSL_CTX_set_mode(handle, SSL_MODE_RELEASE_BUFFERS);
  SSL_CTX_set_session_cache_mode(handle, SSL_SESS_CACHE_OFF);
  SSL_CTX_set_num_tickets(handle, 0);
  TDB_TRY(check_loaded(SSL_CTX_use_certificate_chain_file(handle, files.certificate.c_str()),
                       "certificate", files.certificate));
  TDB_TRY(
      check_loaded(SSL_CTX_use_PrivateKey_file(handle, files.private_key.c_str(), SSL_FILETYPE_PEM),
                   "private key", files.private_key));
  // OpenSSL accepts a key of another type, as that of a further certificate.
  TDB_TRY(check_loaded(SSL_CTX_check_private_key(handle),
                       "a private key that matches the certificate", files.private_key));
  if (!files.authority.empty()) {
    TDB_TRY(check_loaded(SSL_CTX_load_verify_file(handle, files.authority.c_str()),
                         "certificate authority", files.authority));
    SSL_CTX_set_verify(handle, SSL_VERIFY_PEER | SSL_VERIFY_FAIL_IF_NO_PEER_CERT, nullptr);
    // The role decides what a certificate may do. A monitor's has no client usage, to exclude it
    // from etcd.
    SSL_CTX_set_purpose(handle, X509_PURPOSE_ANY);
  }
  if (!files.revocation_list.empty()) {
    X509_LOOKUP* lookup = X509_STORE_add_lookup(SSL_CTX_get_cert_store(handle), X509_LOOKUP_file());
    TDB_TRY(check_loaded(
        X509_load_crl_file(lookup, files.revocation_list.c_str(), X509_FILETYPE_PEM) > 0,
        "revocation list", files.revocation_list));
    X509_VERIFY_PARAM_set_flags(SSL_CTX_get0_param(handle), X509_V_FLAG_CRL_CHECK);
  }
  return context;
}

Result<void> TlsContext::check_own_certificate() const {
  X509* certificate = SSL_CTX_get0_certificate(context_);
  int error = X509_V_OK;
  if (X509_cmp_current_time(X509_get0_notAfter(certificate)) <= 0) {
    error = X509_V_ERR_CERT_HAS_EXPIRED;
  } else if (X509_cmp_current_time(X509_get0_notBefore(certificate)) >= 0) {
    error = X509_V_ERR_CERT_NOT_YET_VALID;
  } else if (SSL_CTX_get_verify_mode(context_) != SSL_VERIFY_NONE) {
    const std::unique_ptr<X509_STORE_CTX, decltype(&X509_STORE_CTX_free)> verifier(
        X509_STORE_CTX_new(), X509_STORE_CTX_free);
    STACK_OF(X509)* chain = nullptr;
    SSL_CTX_get0_chain_certs(get_handle(), &chain);
    TDB_CHECK(X509_STORE_CTX_init(verifier.get(), SSL_CTX_get_cert_store(context_), certificate,
                                  chain) == 1,
              "{}", take_tls_error());
    X509_VERIFY_PARAM_set1(X509_STORE_CTX_get0_param(verifier.get()), SSL_CTX_get0_param(context_));
    X509_verify_cert(verifier.get());
    error = X509_STORE_CTX_get_error(verifier.get());
  }
  if (error != X509_V_OK) {
    return Error{ErrorCode::kInvalidArgument, X509_verify_cert_error_string(error)};
  }
  return {};
}

PeerRole TlsContext::get_own_role() const {
  return read_role(SSL_CTX_get0_certificate(context_));
}

bool TlsContext::has_client_usage() const {
  return (X509_get_extended_key_usage(SSL_CTX_get0_certificate(context_)) & XKU_SSL_CLIENT) != 0;
}

void TlsContext::offer_protocol(std::string_view name) {
  const std::string list = static_cast<char>(name.size()) + std::string(name);
  SSL_CTX_set_alpn_protos(context_, reinterpret_cast<const unsigned char*>(list.data()),
                          list.size());
}

TlsContext::~TlsContext() {
  SSL_CTX_free(own_context_);
}

void TlsContext::replace_credentials(std::shared_ptr<TlsContext> other) {
  context_ = replacements_.emplace_back(std::move(other))->get_handle();
}

std::unique_ptr<Stream> accept_tls(const TlsContext& context, Stream& transport,
                                   std::string_view received) {
  return std::make_unique<TlsStream>(context, transport, TlsStream::Side::kServer, received);
}

TlsParameters get_tls_parameters(Stream& stream) {
  return static_cast<TlsStream&>(stream).get_parameters();
}

std::unique_ptr<Network> make_tls_network(Runtime& runtime, Network& transport,
                                          std::shared_ptr<TlsContext> context) {
  TDB_CHECK(SSL_CTX_get_verify_mode(context->get_handle()) != SSL_VERIFY_NONE,
            "mutual TLS requires a certificate authority");
  return std::make_unique<TlsNetwork>(runtime, transport, std::move(context));
}

}  // namespace tenantdb::net
