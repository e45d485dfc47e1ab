#include "gateway/tls_codec.h"

#include <openssl/err.h>
#include <openssl/ssl.h>

#include <array>
#include <system_error>
#include <utility>

#include "base/check.h"
#include "base/error.h"

namespace fenceline::gateway {
namespace {

// For TLS 1.2: forward secrecy and authenticated encryption, as in TLS 1.3.
constexpr const char* kCipherList = "ECDHE+AESGCM:ECDHE+CHACHA20";

// Empties this thread's error queue, which the links to the cluster use too.
std::string take_openssl_error() {
  const unsigned long error = ERR_peek_error();
  ERR_clear_error();
  if (ERR_SYSTEM_ERROR(error)) {
    return std::generic_category().message(ERR_GET_REASON(error));
  }
  const char* reason = ERR_reason_error_string(error);
  return reason == nullptr ? "unknown error" : reason;
}

// Intermediate certificates are not checked, because a client can build its path without one.
Result<> check_validity_period(const X509* certificate, const TlsFiles& files) {
  const bool is_expired = X509_cmp_current_time(X509_get0_notAfter(certificate)) <= 0;
  if (is_expired || X509_cmp_current_time(X509_get0_notBefore(certificate)) >= 0) {
    return make_error(ErrorCode::kInvalidArgument,
                      "cannot load --tls-cert {}: its certificate {} by this host's clock",
                      files.certificate_path.string(),
                      is_expired ? "has expired" : "is not valid yet");
  }
  return {};
}

}  // namespace

Result<TlsContext> load_tls_context(const TlsFiles& files) {
  if (files.certificate_path.empty() && files.key_path.empty()) {
    return nullptr;
  }
  ERR_clear_error();
  const TlsContext context(SSL_CTX_new(TLS_server_method()), SSL_CTX_free);
  if (!context || SSL_CTX_set_cipher_list(context.get(), kCipherList) != 1) {
    return make_error(ErrorCode::kSystem, "cannot initialize TLS: {}", take_openssl_error());
  }
  SSL_CTX_set_min_proto_version(context.get(), TLS1_2_VERSION);
  // A renegotiation would run on a thread that serves orders. Members connect too rarely to resume.
  SSL_CTX_set_options(context.get(), SSL_OP_NO_RENEGOTIATION | SSL_OP_NO_TICKET);
  SSL_CTX_set_session_cache_mode(context.get(), SSL_SESS_CACHE_OFF);
  SSL_CTX_set_num_tickets(context.get(), 0);
  // Saves 34 KiB for each idle connection.
  SSL_CTX_set_mode(context.get(), SSL_MODE_RELEASE_BUFFERS);
  // The default callback would wait for a passphrase from the terminal.
  SSL_CTX_set_default_passwd_cb(context.get(), [](char*, int, int, void*) { return -1; });
  if (SSL_CTX_use_certificate_chain_file(context.get(), files.certificate_path.c_str()) != 1) {
    return make_error(ErrorCode::kInvalidArgument,
                      "cannot load --tls-cert {}: {}; it must hold PEM certificates",
                      files.certificate_path.string(), take_openssl_error());
  }
  FENCELINE_RETURN_IF_ERROR(check_validity_period(SSL_CTX_get0_certificate(context.get()), files));
  if (SSL_CTX_use_PrivateKey_file(context.get(), files.key_path.c_str(), SSL_FILETYPE_PEM) != 1 ||
      SSL_CTX_check_private_key(context.get()) != 1) {
    return make_error(ErrorCode::kInvalidArgument,
                      "cannot load --tls-key {}: {}; it must hold the PEM key of the certificate, "
                      "without a passphrase",
                      files.key_path.string(), take_openssl_error());
  }
  return context;
}

TlsCodec::TlsCodec(const TlsContext& context) : ssl_(SSL_new(context.get()), SSL_free) {
  BIO* input = BIO_new(BIO_s_mem());
  BIO* output = BIO_new(BIO_s_mem());
  FENCELINE_CHECK(ssl_ && input != nullptr && output != nullptr);
  SSL_set_bio(ssl_.get(), input, output);
  SSL_set_accept_state(ssl_.get());
}

void TlsCodec::decrypt_input(std::string_view ciphertext, std::string& plaintext) {
  // OpenSSL would wait for a whole record header.
  if (!std::exchange(has_received_data_, true) && !is_tls_handshake(ciphertext)) {
    error_ = "the peer does not speak TLS, which this gateway requires";
  }
  if (error_ || has_input_ended()) {
    return;
  }
  size_t size = 0;
  FENCELINE_CHECK(
      BIO_write_ex(SSL_get_rbio(ssl_.get()), ciphertext.data(), ciphertext.size(), &size) == 1);
  ERR_clear_error();
  std::array<char, SSL3_RT_MAX_PLAIN_LENGTH> buffer;
  int result = 1;
  // The buffer takes a whole record, so OpenSSL retains no plaintext.
  while (result == 1 && BIO_pending(SSL_get_rbio(ssl_.get())) > 0) {
    result = SSL_read_ex(ssl_.get(), buffer.data(), buffer.size(), &size);
    plaintext.append(buffer.data(), result == 1 ? size : 0);
  }
  finish_call(result);
}

void TlsCodec::encrypt_output(std::string_view plaintext) {
  if (!error_) {
    ERR_clear_error();
    size_t size = 0;
    finish_call(SSL_write_ex(ssl_.get(), plaintext.data(), plaintext.size(), &size));
  }
}

void TlsCodec::close_output() {
  if (!error_ && SSL_is_init_finished(ssl_.get()) == 1) {
    SSL_shutdown(ssl_.get());
    finish_call(/*result=*/1);
  }
}

void TlsCodec::finish_call(int result) {
  if (const int status = result == 1 ? SSL_ERROR_NONE : SSL_get_error(ssl_.get(), result);
      status != SSL_ERROR_NONE && status != SSL_ERROR_WANT_READ &&
      status != SSL_ERROR_ZERO_RETURN) {
    error_ = "TLS failed: " + take_openssl_error();
  }
  BIO* bio = SSL_get_wbio(ssl_.get());
  if (const size_t size = BIO_ctrl_pending(bio); size > 0) {
    output_.resize(output_.size() + size);
    size_t read_size = 0;
    BIO_read_ex(bio, output_.data() + output_.size() - size, size, &read_size);
  }
}

bool TlsCodec::has_partial_record() const {
  // "RB" means that it has consumed a header, and awaits the body.
  return SSL_has_pending(ssl_.get()) == 1 ||
         std::string_view(SSL_rstate_string(ssl_.get())) == "RB";
}

bool TlsCodec::has_input_ended() const {
  return (SSL_get_shutdown(ssl_.get()) & SSL_RECEIVED_SHUTDOWN) != 0;
}

}  // namespace fenceline::gateway
