#include "session/entry.h"

#include "config/cluster_config.h"

namespace fenceline::session {
namespace {

// The bits of the order count.
constexpr int kOrderCountBits = 9;
constexpr FormatLevel kOutcomeCountFormat = 7;

static_assert(kMaxOrdersPerEntry < 1 << kOrderCountBits);
static_assert(config::kMaxClientCount <= UINT16_MAX && kMaxEntryPayloadBytes <= UINT16_MAX);

// It is not inlined, so that read_entry needs no stack frame for an entry of orders.
[[gnu::noinline]] bool has_valid_statement(const Entry& entry, FormatLevel format) {
  switch (entry.kind) {
    case EntryKind::kOrders:
      return false;
    case EntryKind::kMove:
      return wire::decode<SessionMove>(entry.payload, format).has_value();
    case EntryKind::kOrderNumberGap:
    case EntryKind::kCloseSession:
      return wire::decode<OrderNumberStatement>(entry.payload, format).has_value();
    case EntryKind::kLeaseRenewal:
      return wire::decode<LeaseRenewal>(entry.payload, format).has_value();
    case EntryKind::kTimedRenewal: {
      const auto renewal = wire::decode<TimedRenewal>(entry.payload, format);
      return renewal && renewal->released_sessions.size() <= kMaxReleasesPerRenewal;
    }
    case EntryKind::kCloseWithCause: {
      const auto statement = wire::decode<CloseStatement>(entry.payload, format);
      return statement && is_stated_by_client(statement->cause);
    }
    case EntryKind::kRegistryChange:
      return true;
  }
  return false;
}

bool is_well_formed(const Entry& entry, FormatLevel format) {
  if (get_first_format(entry.kind) > format || entry.payload.size() > kMaxEntryPayloadBytes) {
    return false;
  }
  if (entry.order_count == 0) {
    return has_valid_statement(entry, format);
  }
  // An order has at least one byte, so the number of slots is bounded by the size of the log.
  return entry.kind == EntryKind::kOrders && entry.order_count <= kMaxOrdersPerEntry &&
         entry.order_count <= entry.payload.size();
}

}  // namespace

void write_entry(wire::Writer& writer, const Entry& entry) {
  const auto counts =
      static_cast<uint16_t>(entry.order_count | (entry.outcome_count - 1) / 2 << kOrderCountBits);
  writer.write(entry.kind, static_cast<uint16_t>(entry.client.value), counts,
               static_cast<uint16_t>(entry.payload.size()), entry.previous_tag);
  writer.write_raw(entry.payload);
}

void append_entry(Bytes& output, const Entry& entry) {
  output.resize(output.size() + get_entry_size(entry));
  wire::Writer writer(MutableByteView(output).last(get_entry_size(entry)));
  write_entry(writer, entry);
}

[[gnu::flatten]] bool read_entry(wire::Reader& reader, Entry& entry) {
  uint16_t client = 0;
  uint16_t payload_size = 0;
  if (!reader.read(entry.kind, client, entry.order_count, payload_size, entry.previous_tag)) {
    return false;
  }
  entry.client = ClientId{client};
  if (reader.get_format() >= kOutcomeCountFormat) {
    entry.outcome_count = 2 * ((entry.order_count >> kOrderCountBits) + 1);
    entry.order_count &= (1 << kOrderCountBits) - 1;
  }
  return reader.read_raw(payload_size, entry.payload) && is_well_formed(entry, reader.get_format());
}

bool has_signature(const Entry& entry, FormatLevel format) {
  if (entry.kind == EntryKind::kMove) {
    const auto move = wire::decode<SessionMove>(entry.payload, format);
    return move && move->authorization;
  }
  return entry.kind != EntryKind::kOrders;
}

bool decode_entries(ByteView run, std::vector<Entry>& entries) {
  entries.clear();
  for (wire::Reader reader(run); !reader.is_at_end();) {
    if (!read_entry(reader, entries.emplace_back())) {
      entries.clear();
      return false;
    }
  }
  return true;
}

}  // namespace fenceline::session
