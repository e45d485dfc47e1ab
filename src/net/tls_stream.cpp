#include "net/tls_stream.h"

#include <openssl/err.h>
#include <openssl/ssl.h>
#include <pthread.h>
#include <sys/socket.h>

#include <cerrno>

namespace fenceline::net {
namespace {

// The most that one system call transfers. It bounds the time that one link holds its thread.
constexpr size_t kChunkBytes = 64 * kKiB;
// One recv can complete a record whose start OpenSSL already holds.
constexpr size_t kMaxPlaintextBytes = kChunkBytes + SSL3_RT_MAX_PACKET_SIZE;

// The streams of a thread share these, which keeps them in cache with any number of links.
struct ScratchBuffers {
  Bytes incoming_records = Bytes(kChunkBytes);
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

}  // namespace

BIO_METHOD* TlsStream::create_bio_method() {
  BIO_METHOD* method = BIO_meth_new(BIO_get_new_index() | BIO_TYPE_SOURCE_SINK, "fenceline");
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
  return is_complete && !failure_;
}

bool TlsStream::receive(Consumer consumer) {
  // The buffer leaves its slot during the call, because `consumer` may run another event loop.
  Bytes buffer = std::exchange(get_scratch_buffers().plaintext, {});
  buffer.resize(kMaxPlaintextBytes);
  read_socket();
  const bool has_input = !incoming_records_.empty();
  const ByteView plaintext = ByteView(buffer).first(decrypt_records(buffer));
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
  while (!plaintext.empty() && !failure_) {
    size_t size = 0;
    if (SSL_write_ex(session_.get(), plaintext.data(), std::min(plaintext.size(), kChunkBytes),
                     &size) != 1) {
      failure_ = CloseCause::kInvalidRecord;
      ERR_clear_error();
    }
    plaintext = plaintext.subspan(size);
    send_records();
    bytes_under_key_ += size;
    if (bytes_under_key_ >= kMaxBytesPerKey) {
      // The next read or write sends the KeyUpdate message.
      SSL_key_update(session_.get(), SSL_KEY_UPDATE_NOT_REQUESTED);
      bytes_under_key_ = 0;
    }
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

void TlsStream::read_socket() {
  if (process_.is_inherited()) {
    failure_ = CloseCause::kLocal;
    return;
  }
  Bytes& buffer = get_scratch_buffers().incoming_records;
  const ssize_t size = ::recv(socket_.get(), buffer.data(), buffer.size(), 0);
  if (size > 0) {
    incoming_records_ = ByteView(buffer).first(size);
  } else if (size == 0) {
    failure_ = CloseCause::kPeer;
  } else {
    record_socket_error();
  }
}

size_t TlsStream::decrypt_records(MutableByteView output) {
  // SSL_get_error needs an empty error queue. Checking the queue is cheaper than clearing it.
  if (ERR_peek_error() != 0) {
    ERR_clear_error();
  }
  size_t total_size = 0;
  while (!incoming_records_.empty()) {
    size_t size = 0;
    if (SSL_read_ex(session_.get(), output.data() + total_size, output.size() - total_size,
                    &size) == 1) {
      total_size += size;
    } else if (SSL_get_error(session_.get(), 0) != SSL_ERROR_WANT_READ ||
               !incoming_records_.empty()) {
      failure_ = CloseCause::kInvalidRecord;
      incoming_records_ = {};
      ERR_clear_error();
    }
  }
  // Reading can produce an alert.
  send_records();
  return total_size;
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
