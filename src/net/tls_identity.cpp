#include "net/tls_identity.h"

#include <openssl/err.h>
#include <openssl/ssl.h>

#include <fmt/format.h>

#include "base/error.h"
#include "crypto/text_encoding.h"
#include "net/process_lifecycle.h"
#include "net/tls_stream.h"

namespace fenceline::net {
namespace {

constexpr long kMaxCertificateBytes = 2048;
constexpr std::string_view kFormatMismatchRemedy =
    "run the same Fenceline release on both sides, or from 0.4.0 on two consecutive ones";

std::string get_protocol_name(int format) { return fmt::format("fenceline/{}", format); }

// A session's application data is its identity's ALPN list.
int select_protocol(SSL* session, const uint8_t** selected, uint8_t* selected_size,
                    const uint8_t* offered, unsigned offered_size, void* /*argument*/) {
  const auto& protocol_list = *static_cast<const std::string*>(SSL_get_app_data(session));
  const ByteView own_list = to_byte_view(protocol_list);
  // It takes the first match in `own_list`, which is the newest format.
  return SSL_select_next_proto(const_cast<uint8_t**>(selected), selected_size, own_list.data(),
                               own_list.size(), offered, offered_size) == OPENSSL_NPN_NEGOTIATED
             ? SSL_TLSEXT_ERR_OK
             : SSL_TLSEXT_ERR_ALERT_FATAL;
}

// The protocol fixes its algorithms, so the providers and properties that openssl.cnf or the
// application select for the default context do not apply.
OSSL_LIB_CTX* get_library_context() {
  static OSSL_LIB_CTX* const context = OSSL_LIB_CTX_new();
  return context;
}

// Replaces the values that every new `context` takes from the system_default of openssl.cnf.
bool set_protocol_parameters(SSL_CTX* context) {
  constexpr int kSecurityLevelOf128Bits = 3;
  SSL_CTX_set_security_level(context, kSecurityLevelOf128Bits);
  // Options can disable TLS 1.3, or allow resumption without forward secrecy.
  SSL_CTX_clear_options(context, SSL_CTX_get_options(context));
  return SSL_CTX_set_min_proto_version(context, TLS1_3_VERSION) == 1 &&
         SSL_CTX_set_max_proto_version(context, TLS1_3_VERSION) == 1 &&
         SSL_CTX_set_ciphersuites(context, "TLS_AES_128_GCM_SHA256") == 1 &&
         SSL_CTX_set1_groups_list(context, "X25519") == 1 &&
         SSL_CTX_set1_sigalgs_list(context, "ed25519") == 1 &&
         SSL_CTX_set1_client_sigalgs_list(context, "ed25519") == 1 &&
         SSL_CTX_set_block_padding(context, 0) == 1;
}

Result<SSL_CTX*> create_context() {
  // Tickets use crypto::AeadKey.
  FENCELINE_RETURN_IF_ERROR(crypto::validate_aead_support());
  // Protects application threads that poll during exit. It has no effect if the application has
  // already used OpenSSL.
  OPENSSL_init_ssl(OPENSSL_INIT_NO_ATEXIT, nullptr);
  SSL_CTX* context = SSL_CTX_new_ex(get_library_context(), nullptr, TLS_method());
  if (context == nullptr || !set_protocol_parameters(context)) {
    const char* reason = ERR_reason_error_string(ERR_peek_last_error());
    ERR_clear_error();
    SSL_CTX_free(context);
    return make_error(ErrorCode::kSystem,
                      "cannot initialize OpenSSL: {}; check openssl.cnf and OPENSSL_CONF",
                      reason != nullptr ? reason : "its configuration did not load");
  }
  // After OpenSSL has registered its own exit handler, so that this one runs first.
  stop_background_rounds_at_exit();
  // The callback replaces chain validation only; OpenSSL still checks the CertificateVerify
  // message.
  SSL_CTX_set_verify(context, SSL_VERIFY_PEER | SSL_VERIFY_FAIL_IF_NO_PEER_CERT, nullptr);
  SSL_CTX_set_cert_verify_callback(
      context, [](X509_STORE_CTX*, void*) { return 1; }, nullptr);
  SSL_CTX_set_max_cert_list(context, kMaxCertificateBytes);
  SSL_CTX_set_alpn_select_cb(context, select_protocol, nullptr);
  // OpenSSL must send no record under the traffic secrets, since RecordLayer starts at sequence 0.
  SSL_CTX_set_num_tickets(context, 0);
  SSL_CTX_set_keylog_callback(context, TlsStream::capture_secret);
  SSL_CTX_set_session_cache_mode(context, SSL_SESS_CACHE_OFF);
  SSL_CTX_set_mode(context, SSL_MODE_NO_AUTO_CHAIN | SSL_MODE_RELEASE_BUFFERS);
  return context;
}

const Result<SSL_CTX*>& get_context() {
  // Never destroyed, because a static destructor of the application may need it.
  static const auto* const context = new Result<SSL_CTX*>(create_context());
  return *context;
}

// Returns an empty string if the attribute `nid` is absent.
std::string get_subject_attribute(const X509& certificate, int nid) {
  std::array<char, kMaxCertificateBytes> text{};
  X509_NAME_get_text_by_NID(X509_get_subject_name(&certificate), nid, text.data(), text.size());
  return text.data();
}

void add_attribute(X509_NAME& name, int nid, const std::string& text) {
  FENCELINE_CHECK(X509_NAME_add_entry_by_NID(&name, nid, MBSTRING_ASC, to_byte_view(text).data(),
                                             text.size(), -1, 0) == 1);
}

}  // namespace

Result<> initialize_tls() {
  FENCELINE_RETURN_IF_ERROR(get_context());
  return {};
}

std::optional<wire::CertifiedKey> find_certified_key(const SSL& session) {
  const std::string text =
      get_subject_attribute(*SSL_get0_peer_certificate(&session), NID_description);
  Bytes encoded(text.size() / 2);
  return crypto::decode_hex(text, encoded) ? wire::decode<wire::CertifiedKey>(encoded)
                                           : std::nullopt;
}

bool is_format_mismatch(const Error& error) {
  return error.message.ends_with(kFormatMismatchRemedy);
}

void OpenSslDeleter::operator()(SSL* session) const { SSL_free(session); }
void OpenSslDeleter::operator()(X509* certificate) const { X509_free(certificate); }
void OpenSslDeleter::operator()(EVP_PKEY* key) const { EVP_PKEY_free(key); }

TlsIdentity::TlsIdentity(const crypto::PrivateKey& key, const config::ClusterId& cluster_id,
                         wire::LinkFormats formats,
                         const std::optional<wire::CertifiedKey>& certified_key,
                         std::optional<config::Durability> durability)
    : key_(key),
      cluster_id_(cluster_id),
      certified_key_(certified_key),
      durability_(durability),
      formats_(formats) {
  for (int format = formats.newest; format >= formats.oldest; --format) {
    const std::string protocol = get_protocol_name(format);
    protocol_list_ += static_cast<char>(protocol.size()) + protocol;
  }
}

OpenSslPointer<SSL> TlsIdentity::create_session(TlsRole role) {
  std::call_once(certificate_flag_, [this] { build_certificate(); });
  OpenSslPointer<SSL> session(SSL_new(get_context().value()));
  FENCELINE_CHECK(session != nullptr);
  FENCELINE_CHECK(
      SSL_use_cert_and_key(session.get(), certificate_.get(), signing_key_.get(), nullptr, 1) == 1);
  if (role == TlsRole::kServer) {
    SSL_set_app_data(session.get(), &protocol_list_);
    SSL_set_accept_state(session.get());
  } else {
    const ByteView protocols = to_byte_view(protocol_list_);
    // Unlike the other setters, this one returns 0 on success.
    FENCELINE_CHECK(SSL_set_alpn_protos(session.get(), protocols.data(), protocols.size()) == 0);
    SSL_set_connect_state(session.get());
  }
  return session;
}

std::optional<FormatLevel> TlsIdentity::find_link_format(const SSL& session) const {
  const uint8_t* protocol = nullptr;
  unsigned protocol_size = 0;
  SSL_get0_alpn_selected(&session, &protocol, &protocol_size);
  for (int format = formats_.newest; format >= formats_.oldest; --format) {
    if (to_string_view({protocol, protocol_size}) == get_protocol_name(format)) {
      return format;
    }
  }
  return std::nullopt;
}

Result<crypto::PublicKey> TlsIdentity::authenticate_peer(const SSL& session) const {
  if (!find_link_format(session)) {
    return make_version_error();
  }
  if (const std::optional<crypto::PublicKey> key = find_resumed_peer_key(session)) {
    return *key;
  }
  const X509* certificate = SSL_get0_peer_certificate(&session);
  const EVP_PKEY* peer_key = certificate != nullptr ? X509_get0_pubkey(certificate) : nullptr;
  crypto::PublicKey key{};
  size_t key_size = key.size();
  if (peer_key == nullptr || EVP_PKEY_get_base_id(peer_key) != EVP_PKEY_ED25519 ||
      EVP_PKEY_get_raw_public_key(peer_key, key.data(), &key_size) != 1) {
    return make_error(ErrorCode::kUnauthorized, "the peer presented no Ed25519 key");
  }
  if (get_subject_attribute(*certificate, NID_commonName) != crypto::encode_hex(cluster_id_)) {
    return make_error(
        ErrorCode::kUnauthorized,
        "the peer belongs to another cluster than {}; use the same cluster.toml on both sides",
        crypto::encode_hex(cluster_id_));
  }
  const std::string durability = get_subject_attribute(*certificate, NID_organizationalUnitName);
  if (durability_ && !durability.empty() && durability != get_durability_name(*durability_)) {
    return make_error(ErrorCode::kUnauthorized,
                      "the peer runs with durability = {:?}, and this process with \"{}\"; use the "
                      "operator's cluster.toml on both sides",
                      durability, get_durability_name(*durability_));
  }
  return key;
}

tl::unexpected<Error> TlsIdentity::make_handshake_error() const {
  const unsigned long error = ERR_peek_error();
  ERR_clear_error();
  if (ERR_GET_REASON(error) == SSL_R_NO_APPLICATION_PROTOCOL ||
      ERR_GET_REASON(error) == SSL_AD_REASON_OFFSET + SSL_AD_NO_APPLICATION_PROTOCOL) {
    return make_version_error();
  }
  const char* reason = ERR_reason_error_string(error);
  return make_error(
      ErrorCode::kUnavailable,
      "the TLS handshake failed: {}; check that the peer is a running Fenceline process",
      reason != nullptr ? reason : "connection closed");
}

tl::unexpected<Error> TlsIdentity::make_version_error() const {
  const std::string later_formats =
      formats_.newest > formats_.oldest ? " to " + get_protocol_name(formats_.newest) : "";
  return make_error(ErrorCode::kInvalidArgument,
                    "the peer does not support protocol version {}{}; {}",
                    get_protocol_name(formats_.oldest), later_formats, kFormatMismatchRemedy);
}

void TlsIdentity::build_certificate() {
  const crypto::Secret seed = key_.get_seed();
  signing_key_.reset(EVP_PKEY_new_raw_private_key_ex(get_library_context(), "ED25519", nullptr,
                                                     seed.data(), seed.size()));
  certificate_.reset(X509_new_ex(get_library_context(), nullptr));
  FENCELINE_CHECK(signing_key_ != nullptr && certificate_ != nullptr);
  X509* certificate = certificate_.get();
  X509_NAME* name = X509_get_subject_name(certificate);
  add_attribute(*name, NID_commonName, crypto::encode_hex(cluster_id_));
  FENCELINE_CHECK(X509_set_issuer_name(certificate, name) == 1);
  if (certified_key_ && certified_key_->version > 0) {
    add_attribute(*name, NID_description, crypto::encode_hex(wire::encode(*certified_key_)));
  }
  if (durability_) {
    add_attribute(*name, NID_organizationalUnitName, get_durability_name(*durability_));
  }
  // The encoding requires a validity period; no peer checks it.
  FENCELINE_CHECK(ASN1_TIME_set_string(X509_getm_notBefore(certificate), "700101000000Z") == 1);
  FENCELINE_CHECK(ASN1_TIME_set_string(X509_getm_notAfter(certificate), "99991231235959Z") == 1);
  FENCELINE_CHECK(X509_set_pubkey(certificate, signing_key_.get()) == 1);
  FENCELINE_CHECK(X509_sign(certificate, signing_key_.get(), nullptr) > 0);
}

}  // namespace fenceline::net
