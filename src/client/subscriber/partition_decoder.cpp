#include "client/subscriber/partition_decoder.h"

#include "migration/format_1_entries.h"

namespace fenceline::client {

PartitionDecoder::PartitionDecoder(const config::ClusterConfig& config,
                                   session::ClientPartition partition, SessionKeyCache keys)
    : state_(config), keys_(std::move(keys)) {
  state_.disable_outcomes();
  state_.set_partition(partition);
}

void PartitionDecoder::restore_checkpoint(ByteView checkpoint) {
  FENCELINE_CHECK(state_.restore_checkpoint(checkpoint));
}

DecodedSegment PartitionDecoder::decode_segment(const LogSegment& segment) {
  segment_ = &segment;
  for (const LogSegment::Batch& batch : segment.batches) {
    state_.apply_batch(batch.term, segment.get_payload(batch), *this);
  }
  DecodedSegment result = std::exchange(result_, {});
  result_.entries.reserve(result.entries.size() * 5 / 4);
  result_.plaintexts.reserve(result.plaintexts.size() * 5 / 4);
  return result;
}

void PartitionDecoder::on_entry(const session::EntryRecord& record) {
  const bool has_orders = record.kind == session::EntryKind::kOrders;
  if ((!has_orders && !record.is_opening()) || migration::is_format_1_entry(record)) {
    return;
  }
  const crypto::AeadKey* key = keys_.load_key(state_, record, &result_.new_secrets);
  const bool is_authentic = has_orders && key != nullptr && decryptor_.decrypt_entry(*key, record);
  const ByteView plaintext = is_authentic ? decryptor_.get_plaintext() : ByteView();
  result_.entries.push_back(
      {.offset = static_cast<uint32_t>(record.payload.data() - segment_->bytes.data()),
       .plaintext_offset = static_cast<uint32_t>(result_.plaintexts.size()),
       .plaintext_size = static_cast<uint32_t>(plaintext.size()),
       .sequence = record.entry.sequence,
       .previous_digest = record.previous_digest,
       .digest = record.digest});
  append_bytes(result_.plaintexts, plaintext);
}

}  // namespace fenceline::client
