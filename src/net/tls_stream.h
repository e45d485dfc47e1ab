// A TLS session on a non-blocking socket. OpenSSL performs the handshake in memory, and a
// RecordLayer then takes over. One recv or send carries any number of records. Each receive
// decrypts all complete records, so the socket's readiness is the only signal that a caller needs.
//
// Thread: one at a time.
#pragma once

#include <openssl/bio.h>

#include <atomic>
#include <list>
#include <optional>

#include <absl/functional/function_ref.h>

#include "net/link.h"
#include "net/record_layer.h"
#include "net/tls_identity.h"

namespace fenceline::net {

// For what each side sends. They come from the session's exporter (RFC 8446 section 7.5).
struct DatagramSecrets {
  crypto::Secret client{};
  crypto::Secret server{};
};

class TlsStream : Immovable {
 public:
  // Gets all the plaintext that is not consumed yet, and returns how many bytes it consumed.
  using Consumer = absl::FunctionRef<size_t(ByteView)>;

  TlsStream(FileDescriptor socket, OpenSslPointer<SSL> session);
  ~TlsStream();

  // Reads the socket once and answers. Returns whether the handshake is complete. After a failure,
  // this thread's OpenSSL error queue holds the reason.
  [[nodiscard]] bool advance_handshake();
  // Reads the socket once, and calls `consumer` if there is any plaintext. Returns whether the
  // socket had any bytes.
  bool receive(Consumer consumer);
  // Encrypts and sends `plaintext`. What the socket does not accept joins the backlog.
  void send(ByteView plaintext);
  void send_backlog();
  // Frees the input buffer if it is empty and its capacity exceeds `max_bytes`.
  void trim_input(size_t max_bytes);

  [[nodiscard]] size_t get_backlog_bytes() const { return backlog_bytes_; }
  // Any thread may call it.
  [[nodiscard]] uint64_t get_received_byte_count() const {
    return received_byte_count_.load(std::memory_order_relaxed);
  }
  // Once set, the stream is unusable.
  [[nodiscard]] std::optional<CloseCause> get_failure() const { return failure_; }
  [[nodiscard]] int get_descriptor() const { return socket_.get(); }
  [[nodiscard]] const SSL& get_session() const { return *session_; }
  [[nodiscard]] const DatagramSecrets& get_datagram_secrets() const { return datagram_secrets_; }

  // The key log callback of the sessions' context. OpenSSL 3.0 has no other way to get the secrets.
  static void capture_secret(const SSL* session, const char* line);

 private:
  static BIO_METHOD* create_bio_method();

  // Returns the number of new bytes.
  size_t read_socket();
  void send_records();
  [[nodiscard]] size_t write_socket(ByteView bytes);
  void record_socket_error();

  ProcessToken process_;
  FileDescriptor socket_;
  std::optional<CloseCause> failure_;
  OpenSslPointer<SSL> session_;
  std::optional<crypto::Secret> send_secret_;
  std::optional<crypto::Secret> receive_secret_;
  // These two are set once the handshake is complete.
  DatagramSecrets datagram_secrets_;
  std::optional<RecordLayer> records_;
  // `partial_record_` and the last recv, as far as they are unread. It is empty between calls.
  ByteView incoming_records_;
  Bytes partial_record_;
  Bytes unconsumed_input_;
  // Ciphertext in chunks, so that a growing backlog is never copied. The owner limits it.
  std::list<Bytes> backlog_;
  size_t backlog_bytes_ = 0;
  std::atomic<uint64_t> received_byte_count_ = 0;
};

}  // namespace fenceline::net
