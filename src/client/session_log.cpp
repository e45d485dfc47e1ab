#include "client/session_log.h"

#include "session/client_protocol.h"
#include "session/session_crypto.h"

namespace fenceline::client {

using sequencer::EntryKind;

SessionLog::SessionLog(ClientContext& context, uint64_t number,
                       std::optional<uint64_t> signed_through_term)
    : context_(context),
      number_(number),
      opening_{context.host.generate_random<sequencer::Nonce>(), signed_through_term},
      digest_(sequencer::compute_initial_digest(context.config.id, context.id, number)),
      key_(derive_session_key(context, number, opening_.nonce)) {
  append_entry(EntryKind::kOpenSession, 0, wire::encode(opening_), /*should_sign=*/true);
}

void SessionLog::append_orders(const OrderRun& run, uint64_t term) {
  encrypt_orders(key_, get_end_sequence(), digest_, run, payload_buffer_);
  append_entry(EntryKind::kOrders, run.order_count, payload_buffer_, is_signed_in_term(term));
}

void SessionLog::append_gap(uint32_t number_count, uint64_t term) {
  append_entry(EntryKind::kOrderNumberGap, 0, wire::encode(number_count), is_signed_in_term(term));
}

void SessionLog::append_barrier(uint64_t term) {
  append_entry(EntryKind::kBarrier, 0, context_.host.generate_random<sequencer::Nonce>(),
               is_signed_in_term(term));
}

void SessionLog::append_close(uint64_t last_order_number) {
  const Bytes payload = last_order_number == 0 ? Bytes() : wire::encode(last_order_number);
  append_entry(EntryKind::kCloseSession, 0, payload, /*should_sign=*/true);
}

void SessionLog::append_entry(EntryKind kind, uint16_t order_count, ByteView payload,
                              bool should_sign) {
  sequencer::Entry entry{.kind = kind,
                         .client = context_.id,
                         .session = number_,
                         .sequence = get_end_sequence(),
                         .order_count = order_count,
                         .payload = payload};
  if (should_sign) {
    entry.signature = sequencer::sign_entry(context_.key, context_.config.id, entry);
  }
  digest_ = sequencer::extend_session_digest(digest_, entry);
  const auto size = static_cast<uint32_t>(wire::get_encoded_size(entry));
  last_append_time_ = context_.host.get_time();
  entries_.push_back({.kind = kind,
                      .order_count = order_count,
                      .size = size,
                      .offset = encoded_entries_.get_end_index(),
                      .digest = digest_,
                      .append_time = last_append_time_});
  wire::Writer(encoded_entries_.append_elements(size)).write(entry);
}

void SessionLog::remove_oldest_entry() {
  encoded_entries_.pop_front(entries_[get_first_sequence()].size);
  entries_.pop_front();
}

EntryRun SessionLog::get_run(uint64_t first_sequence, uint64_t end_sequence) const {
  uint64_t sequence = first_sequence;
  size_t run_bytes = 0;
  while (sequence < end_sequence &&
         run_bytes + entries_[sequence].size <= sequencer::kMaxEntryRunBytes) {
    run_bytes += entries_[sequence++].size;
  }
  return {encoded_entries_.get_span(entries_[first_sequence].offset, run_bytes), sequence};
}

crypto::AeadKey derive_session_key(const ClientContext& context, uint64_t number,
                                   const sequencer::Nonce& nonce) {
  return crypto::AeadKey(sequencer::derive_session_secret(context.stream_secret, context.config.id,
                                                          context.id, number, nonce));
}

}  // namespace fenceline::client
