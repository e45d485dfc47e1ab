// The server side of TLS 1.2 and 1.3 for members, as a filter between two byte streams. No I/O.
//
// Limit: the owner sends get_output() before it encrypts more. Thread: one at a time.
#pragma once

#include <filesystem>
#include <memory>
#include <optional>
#include <string>

#include "fenceline/result.h"

struct ssl_ctx_st;
struct ssl_st;

namespace fenceline::gateway {

// PEM files. Both are empty for plaintext.
struct TlsFiles {
  // The server's certificate, followed by any intermediate ones.
  std::filesystem::path certificate_path;
  std::filesystem::path key_path;
};

using TlsContext = std::shared_ptr<ssl_ctx_st>;

// Returns null for empty `files`.
[[nodiscard]] Result<TlsContext> load_tls_context(const TlsFiles& files);

class TlsCodec {
 public:
  // The codec keeps `context` alive.
  explicit TlsCodec(const TlsContext& context);

  // Continues the handshake, and appends the content of all complete records to `plaintext`.
  void decrypt_input(std::string_view ciphertext, std::string& plaintext);
  // Requires a complete handshake.
  void encrypt_output(std::string_view plaintext);
  // Appends close_notify to the output.
  void close_output();

  // The bytes for the peer. The owner erases those that it has sent.
  [[nodiscard]] std::string& get_output() { return output_; }
  [[nodiscard]] bool has_partial_record() const;
  // The peer has sent close_notify.
  [[nodiscard]] bool has_input_ended() const;
  // Once it is set, the methods add nothing to either stream.
  [[nodiscard]] const std::optional<std::string>& get_error() const { return error_; }

 private:
  // `result` is that of the last call of OpenSSL.
  void finish_call(int result);

  std::unique_ptr<ssl_st, void (*)(ssl_st*)> ssl_;
  std::string output_;
  bool has_received_data_ = false;
  std::optional<std::string> error_;
};

[[nodiscard]] constexpr bool is_tls_handshake(std::string_view first_bytes) {
  return first_bytes.starts_with('\x16');
}

}  // namespace fenceline::gateway
