#pragma once

#include <atomic>
#include <memory>
#include <string>
#include <vector>

#include "base/runtime.h"
#include "net/network.h"

struct ssl_ctx_st;

namespace tenantdb::net {

// Paths of PEM files.
struct TlsFiles {
  // The authority that must have signed the peer's certificate. Empty for a server that requests
  // no client certificate.
  std::string authority;
  std::string certificate;
  std::string private_key;
  std::string revocation_list;  // Of `authority`. May be empty.
};

class TlsContext {
 public:
  static Result<std::shared_ptr<TlsContext>> load(const TlsFiles& files);
  explicit TlsContext(ssl_ctx_st* context) : own_context_(context) {}
  TlsContext(const TlsContext&) = delete;
  ~TlsContext();

  // Later connections use the credentials of `other`. One task at a time may call it.
  void replace_credentials(std::shared_ptr<TlsContext> other);
  // Makes outgoing connections offer the application protocol `name` (ALPN).
  void offer_protocol(std::string_view name);

  // Fails if a peer with the same authority and revocation list would refuse this certificate.
  // Without an authority, it checks only the period of validity.
  Result<void> check_own_certificate() const;
  PeerRole get_own_role() const;
  // Whether the certificate has the key usage that etcd requires of its clients.
  bool has_client_usage() const;
  ssl_ctx_st* get_handle() const { return context_; }

 private:
  ssl_ctx_st* const own_context_;
  std::atomic<ssl_ctx_st*> context_ = own_context_;
  // All stay, since a connection may be about to use the handle of any.
  std::vector<std::shared_ptr<TlsContext>> replacements_;
};

// Returns the server side of a TLS session over `transport`, which must outlive it. The handshake
// runs at first use, starting with the bytes `received` that were already read from `transport`.
std::unique_ptr<Stream> accept_tls(const TlsContext& context, Stream& transport,
                                   std::string_view received = {});

struct TlsParameters {
  std::string version;
  std::string cipher;
  std::string cipher_list;  // Those that this side accepts, separated by colons.
};

// Requires: `stream` is from accept_tls(), and has completed its handshake.
TlsParameters get_tls_parameters(Stream& stream);

// Mutual TLS over `transport`, which must outlive the result. Both sides require a certificate from
// the context's authority, which is private to the cluster; host names are not checked, so that a
// member's address may change; check the peer's role instead. A rejected handshake is
// kPermissionDenied. Handshakes compute outside the event loops.
std::unique_ptr<Network> make_tls_network(Runtime& runtime, Network& transport,
                                          std::shared_ptr<TlsContext> context);

}  // namespace tenantdb::net
