#include "net/tls_stream.h"

#include <openssl/err.h>
#include <openssl/ssl.h>
#include <pthread.h>
#include <sys/socket.h>

#include <cerrno>

#include "crypto/text_encoding.h"

namespace fenceline::net {
namespace {

// The most that one system call transfers. It bounds the time that one link holds its thread.
constexpr size_t kChunkBytes = 64 * kKiB;
// One recv can complete a record that the previous one began.
constexpr size_t kMaxInputBytes = kChunkBytes + RecordLayer::kMaxRecordBytes;

// The streams of a thread share these, which keeps them in cache with any number of links.
struct ScratchBuffers {
  Bytes incoming_records = Bytes(kMaxInputBytes);
  Bytes plaintext;
  // Empty between calls.
  Bytes outgoing_records;
};

// exit() destroys thread_local objects before static ones, whose destructors may still use a
// stream. The value of a pthread key lasts until its thread ends.
ScratchBuffers& get_scratch_buffers() {
  static const pthread_key_t key = [] {
    pthread_key_t created{};
    const auto delete_buffers = [](void* buffers) { delete static_cast<ScratchBuffers*>(buffers); };
    FENCELINE_CHECK(::pthread_key_create(&created, delete_buffers) == 0);
    return created;
  }();
  auto* buffers = static_cast<ScratchBuffers*>(::pthread_getspecific(key));
  if (buffers == nullptr) {
    buffers = new ScratchBuffers;
    FENCELINE_CHECK(::pthread_setspecific(key, buffers) == 0);
  }
  return *buffers;
}

DatagramSecrets export_datagram_secrets(SSL& session) {
  constexpr std::string_view kLabel = "EXPERIMENTAL fenceline datagrams";
  DatagramSecrets secrets;
  FENCELINE_CHECK(SSL_export_keying_material(&session, reinterpret_cast<uint8_t*>(&secrets),
                                             sizeof(secrets), kLabel.data(), kLabel.size(), nullptr,
                                             0, 0) == 1);
  return secrets;
}

int get_bio_type() {
  static const int type = BIO_get_new_index() | BIO_TYPE_SOURCE_SINK;
  return type;
}

}  // namespace

BIO_METHOD* TlsStream::create_bio_method() {
  BIO_METHOD* method = BIO_meth_new(get_bio_type(), "fenceline");
  FENCELINE_CHECK(method != nullptr);
  BIO_meth_set_read_ex(method, [](BIO* bio, char* output, size_t capacity, size_t* size) {
    ByteView& input = static_cast<TlsStream*>(BIO_get_data(bio))->incoming_records_;
    *size = std::min(capacity, input.size());
    if (input.empty()) {
      BIO_set_retry_read(bio);
      return 0;
    }
    BIO_clear_retry_flags(bio);
    std::memcpy(output, input.data(), *size);
    input = input.subspan(*size);
    return 1;
  });
  BIO_meth_set_write_ex(method, [](BIO* /*bio*/, const char* data, size_t size, size_t* written) {
    append_bytes(get_scratch_buffers().outgoing_records, to_byte_view({data, size}));
    *written = size;
    return 1;
  });
  BIO_meth_set_ctrl(method, [](BIO* /*bio*/, int command, long /*number*/, void* /*pointer*/) {
    return command == BIO_CTRL_FLUSH ? 1L : 0L;
  });
  return method;
}

TlsStream::TlsStream(FileDescriptor socket, OpenSslPointer<SSL> session)
    : socket_(std::move(socket)), session_(std::move(session)) {
  static const BIO_METHOD* const method = create_bio_method();
  BIO* bio = BIO_new(method);
  FENCELINE_CHECK(bio != nullptr);
  BIO_set_data(bio, this);
  SSL_set_bio(session_.get(), bio, bio);
}

TlsStream::~TlsStream() {
  // Closing does not end a connection while a forked child holds a copy of the descriptor.
  if (!process_.is_inherited()) {
    ::shutdown(socket_.get(), SHUT_RDWR);
  }
}

bool TlsStream::advance_handshake() {
  FENCELINE_CHECK(!records_);
  ERR_clear_error();
  read_socket();
  const int status = SSL_get_error(session_.get(), SSL_do_handshake(session_.get()));
  const bool is_complete = status == SSL_ERROR_NONE;
  // A correct peer sends nothing behind its handshake messages before it has our answer.
  if (!std::exchange(incoming_records_, {}).empty() ||
      (!is_complete && status != SSL_ERROR_WANT_READ)) {
    failure_ = CloseCause::kInvalidRecord;
  }
  send_records();
  if (!is_complete || failure_) {
    return false;
  }
  FENCELINE_CHECK(send_secret_ && receive_secret_);
  records_.emplace(*send_secret_, *receive_secret_);
  datagram_secrets_ = export_datagram_secrets(*session_);
  send_secret_ = receive_secret_ = crypto::Secret{};
  return true;
}

void TlsStream::capture_secret(const SSL* session, const char* line) {
  const std::string_view text(line);
  const bool is_server_secret = text.starts_with("SERVER_TRAFFIC_SECRET_0 ");
  const BIO* bio = SSL_get_rbio(session);
  if ((is_server_secret || text.starts_with("CLIENT_TRAFFIC_SECRET_0 ")) &&
      BIO_method_type(bio) == get_bio_type()) {
    auto& stream = *static_cast<TlsStream*>(BIO_get_data(SSL_get_rbio(session)));
    auto& secret = is_server_secret == (SSL_is_server(session) == 1) ? stream.send_secret_
                                                                     : stream.receive_secret_;
    FENCELINE_CHECK(crypto::decode_hex(text.substr(text.rfind(' ') + 1), secret.emplace()));
  }
}

bool TlsStream::receive(Consumer consumer) {
  // The buffer leaves its slot during the call, because `consumer` may run another event loop.
  Bytes buffer = std::exchange(get_scratch_buffers().plaintext, {});
  buffer.resize(kMaxInputBytes);
  const bool has_input = read_socket() > 0;
  FENCELINE_CHECK(records_.has_value());
  const RecordLayer::Opened opened = records_->open_records(incoming_records_, buffer);
  append_bytes(partial_record_, std::exchange(incoming_records_, {}).subspan(opened.consumed_size));
  if (opened.failure && !failure_) {
    records_->seal_alert(get_scratch_buffers().outgoing_records);
    send_records();
    failure_ = opened.failure;
  }
  const ByteView plaintext = ByteView(buffer).first(opened.plaintext_size);
  if (!unconsumed_input_.empty()) {
    append_bytes(unconsumed_input_, plaintext);
    const size_t consumed_size = consumer(unconsumed_input_);
    unconsumed_input_.erase(unconsumed_input_.begin(), unconsumed_input_.begin() + consumed_size);
  } else if (!plaintext.empty()) {
    append_bytes(unconsumed_input_, plaintext.subspan(consumer(plaintext)));
  }
  get_scratch_buffers().plaintext = std::move(buffer);
  return has_input;
}

void TlsStream::send(ByteView plaintext) {
  FENCELINE_CHECK(records_.has_value());
  RecordLayer& records = *records_;
  while (!plaintext.empty() && !failure_) {
    const size_t size = std::min(plaintext.size(), kChunkBytes);
    records.seal_records(plaintext.first(size), get_scratch_buffers().outgoing_records);
    plaintext = plaintext.subspan(size);
    send_records();
  }
}

void TlsStream::send_backlog() {
  if (backlog_.empty()) {
    return;
  }
  Bytes& chunk = backlog_.front();
  const size_t sent_size = write_socket(chunk);
  backlog_bytes_ -= sent_size;
  chunk.erase(chunk.begin(), chunk.begin() + sent_size);
  if (chunk.empty()) {
    backlog_.pop_front();
  }
}

void TlsStream::trim_input(size_t max_bytes) {
  if (unconsumed_input_.empty() && unconsumed_input_.capacity() > max_bytes) {
    unconsumed_input_ = Bytes();
  }
}

size_t TlsStream::read_socket() {
  if (process_.is_inherited()) {
    failure_ = CloseCause::kLocal;
    return 0;
  }
  Bytes& buffer = get_scratch_buffers().incoming_records;
  const ssize_t size = ::recv(socket_.get(), &buffer[partial_record_.size()], kChunkBytes, 0);
  if (size == 0) {
    failure_ = CloseCause::kPeer;
  } else if (size < 0) {
    record_socket_error();
  } else {
    received_byte_count_.fetch_add(size, std::memory_order_relaxed);
    std::copy(partial_record_.begin(), partial_record_.end(), buffer.begin());
    incoming_records_ = ByteView(buffer).first(partial_record_.size() + size);
    partial_record_.clear();
  }
  return std::max<ssize_t>(size, 0);
}

void TlsStream::send_records() {
  Bytes& records = get_scratch_buffers().outgoing_records;
  if (records.empty()) {
    return;
  }
  const ByteView unsent = ByteView(records).subspan(backlog_.empty() ? write_socket(records) : 0);
  if (!unsent.empty()) {
    if (backlog_.empty() || backlog_.back().size() + unsent.size() > kChunkBytes) {
      backlog_.emplace_back();
    }
    append_bytes(backlog_.back(), unsent);
    backlog_bytes_ += unsent.size();
  }
  records.clear();
}

size_t TlsStream::write_socket(ByteView bytes) {
  if (process_.is_inherited()) {
    failure_ = CloseCause::kLocal;
    return 0;
  }
  const ssize_t size = ::send(socket_.get(), bytes.data(), bytes.size(), MSG_NOSIGNAL);
  if (size < 0) {
    record_socket_error();
    return 0;
  }
  return size;
}

void TlsStream::record_socket_error() {
  if (errno == ECONNRESET || errno == EPIPE) {
    failure_ = CloseCause::kPeer;
  } else if (errno == ETIMEDOUT || errno == EHOSTUNREACH || errno == ENETUNREACH) {
    failure_ = CloseCause::kTimeout;
  } else if (errno != EAGAIN && errno != EINTR) {
    failure_ = CloseCause::kSystemError;
  }
}

}  // namespace fenceline::net
