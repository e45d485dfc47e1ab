// The TLS configuration of a principal. There is no certificate authority: a certificate is
// self-signed and only carries an Ed25519 key and a cluster identifier. The handshake proves that
// the peer holds that key, and the caller compares the key with those of the cluster. The
// certificate of a replaced node also carries the operator's signature on its key.
//
// Thread: any, except for the ticket store.
#pragma once

#include <openssl/types.h>

#include <memory>
#include <mutex>

#include "config/cluster_config.h"
#include "net/resumption.h"

namespace fenceline::net {

struct OpenSslDeleter {
  void operator()(SSL* session) const;
  void operator()(X509* certificate) const;
  void operator()(EVP_PKEY* key) const;
};

template <typename T>
using OpenSslPointer = std::unique_ptr<T, OpenSslDeleter>;

enum class TlsRole { kClient, kServer };

// Prepares the process's TLS state on the first call. It must succeed before any session is
// created.
[[nodiscard]] Result<> initialize_tls();

// What the certificate of an authenticated peer claims about its key. Nothing in it is verified.
[[nodiscard]] std::optional<wire::CertifiedKey> find_certified_key(const SSL& session);

// Whether a handshake failed because the two releases share no format.
[[nodiscard]] bool is_format_mismatch(const Error& error);

class TlsIdentity {
 public:
  // The certificate is built when the first session needs it.
  TlsIdentity(const crypto::PrivateKey& key, const config::ClusterId& cluster_id,
              wire::LinkFormats formats = {},
              const std::optional<wire::CertifiedKey>& certified_key = std::nullopt,
              std::optional<config::Durability> durability = std::nullopt);

  // The identity must outlive the session's handshake.
  [[nodiscard]] OpenSslPointer<SSL> create_session(TlsRole role);
  [[nodiscard]] TicketIssuer& get_ticket_issuer() { return ticket_issuer_; }
  [[nodiscard]] TicketStore& get_ticket_store() { return ticket_store_; }
  // Returns the key that the peer of a completed handshake proved, if it shares a format and the
  // cluster with this identity, and its durability too if both state one.
  [[nodiscard]] Result<crypto::PublicKey> authenticate_peer(const SSL& session) const;
  // The highest format of both sides of a completed handshake.
  [[nodiscard]] std::optional<FormatLevel> find_link_format(const SSL& session) const;
  // Describes a failed handshake from this thread's OpenSSL error queue, and empties the queue.
  [[nodiscard]] tl::unexpected<Error> make_handshake_error() const;

 private:
  void build_certificate();
  [[nodiscard]] tl::unexpected<Error> make_version_error() const;

  crypto::PrivateKey key_;
  config::ClusterId cluster_id_;
  std::optional<wire::CertifiedKey> certified_key_;
  std::optional<config::Durability> durability_;
  wire::LinkFormats formats_;
  // An ALPN list, newest format first. Each entry is a length byte, then "fenceline/<format>".
  std::string protocol_list_;
  TicketIssuer ticket_issuer_{key_, cluster_id_};
  TicketStore ticket_store_;
  std::once_flag certificate_flag_;
  OpenSslPointer<EVP_PKEY> signing_key_;
  OpenSslPointer<X509> certificate_;
};

}  // namespace fenceline::net
