#include "client/session/session_log.h"

#include "session/client_protocol.h"
#include "session/session_crypto.h"

namespace fenceline::client {

using session::EntryKind;

void SessionLog::append_orders(const OrderRun& run) {
  // The stack stays in the cache. exit() would destroy a thread_local before a handler that trades.
  std::array<uint8_t, session::kMaxEntryPayloadBytes> buffer;
  FENCELINE_CHECK(run.get_payload_size() <= buffer.size());
  const MutableByteView payload(buffer.data(), run.get_payload_size());
  encrypt_orders(key_, get_end_sequence(), digest_, run, payload);
  append_entry(EntryKind::kOrders, run.order_count, payload);
}

void SessionLog::append_gap(uint64_t order_number) {
  constexpr EntryKind kKind = EntryKind::kOrderNumberGap;
  statement_sequence_ = get_end_sequence();
  append_entry(
      kKind, 0,
      wire::encode(session::sign_order_number(context_.key, kKind, digest_, order_number)));
}

void SessionLog::append_close(SessionCloseCause cause, std::optional<uint64_t> order_number) {
  statement_sequence_ = get_end_sequence();
  append_entry(EntryKind::kCloseWithCause, 0,
               wire::encode(session::sign_close(context_.key, digest_, order_number, cause)));
  has_close_entry_ = true;
}

void SessionLog::append_entry(EntryKind kind, uint16_t order_count, ByteView payload) {
  const session::Entry entry{.kind = kind,
                             .client = context_.id,
                             .order_count = order_count,
                             .previous_tag = session::get_digest_tag(digest_),
                             .payload = payload,
                             .outcome_count = static_cast<uint16_t>(std::min<size_t>(
                                 get_entry_count() + 1, session::kMaxAttestationCount))};
  digest_ = session::extend_session_digest(digest_, entry);
  const auto size = static_cast<uint32_t>(session::get_entry_size(entry));
  entries_.push_back({.kind = kind,
                      .order_count = order_count,
                      .size = size,
                      .offset = encoded_entries_.get_end_index(),
                      .digest = digest_,
                      .append_time = context_.host.get_time()});
  wire::Writer writer(encoded_entries_.append_elements(size));
  session::write_entry(writer, entry);
}

void SessionLog::remove_oldest_entry() {
  encoded_entries_.pop_front(entries_[get_first_sequence()].size);
  entries_.pop_front();
}

EntryRun SessionLog::get_run(uint64_t first_sequence) const {
  uint64_t sequence = first_sequence;
  size_t run_bytes = 0;
  while (sequence < get_end_sequence() &&
         run_bytes + entries_[sequence].size <= session::kMaxEntryRunBytes) {
    run_bytes += entries_[sequence++].size;
  }
  return {encoded_entries_.get_span(entries_[first_sequence].offset, run_bytes), sequence};
}

}  // namespace fenceline::client
