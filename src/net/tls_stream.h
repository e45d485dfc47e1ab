// A TLS session on a non-blocking socket. OpenSSL only transforms memory; the stream makes the
// system calls, so one recv or send carries any number of records. Each receive decrypts all
// complete records, so the socket's readiness is the only signal that a caller needs.
//
// The copy of a stream in a forked child fails without using the socket, so no nonce repeats.
//
// Thread: one at a time.
#pragma once

#include <openssl/bio.h>

#include <list>
#include <optional>

#include <absl/functional/function_ref.h>

#include "net/link.h"
#include "net/tls_identity.h"

namespace fenceline::net {

class TlsStream : Immovable {
 public:
  // Gets all the plaintext that is not consumed yet, and returns how many bytes it consumed.
  using Consumer = absl::FunctionRef<size_t(ByteView)>;

  // Far below the usage limit of AES-GCM, which OpenSSL does not enforce.
  static constexpr size_t kMaxBytesPerKey = 256 * kMiB;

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
  // Once set, the stream is unusable.
  [[nodiscard]] std::optional<CloseCause> get_failure() const { return failure_; }
  [[nodiscard]] int get_descriptor() const { return socket_.get(); }
  [[nodiscard]] const SSL& get_session() const { return *session_; }

 private:
  static BIO_METHOD* create_bio_method();

  void read_socket();
  [[nodiscard]] size_t decrypt_records(MutableByteView output);
  void send_records();
  [[nodiscard]] size_t write_socket(ByteView bytes);
  void record_socket_error();

  ProcessToken process_;
  FileDescriptor socket_;
  std::optional<CloseCause> failure_;
  OpenSslPointer<SSL> session_;
  // What OpenSSL has yet to read of the last recv. It is empty between calls.
  ByteView incoming_records_;
  Bytes unconsumed_input_;
  // Ciphertext in chunks, so that a growing backlog is never copied. The owner limits it.
  std::list<Bytes> backlog_;
  size_t backlog_bytes_ = 0;
  size_t bytes_under_key_ = 0;
};

}  // namespace fenceline::net
