#include "client/subscriber/parallel_decoder.h"

#include "base/prefetch.h"
#include "learner/formats.h"
#include "learner/register_queue.h"

namespace fenceline::client {
namespace {

// Below malloc's mmap threshold. A worker needs about 100 microseconds for its part.
constexpr size_t kSegmentBytes = 96 * kKiB;
// A segment of openings takes one worker 150 ms.
constexpr Duration kWorkerTimeout = std::chrono::seconds(2);
// The results are in another core's cache.
constexpr size_t kPrefetchDistance = 4;

}  // namespace

ParallelDecoder::ParallelDecoder(const config::ClusterConfig& config,
                                 const session::StateMachine& state, uint64_t first_number,
                                 SessionKeyCache& keys, std::unique_ptr<WorkerPool> pool)
    : keys_(keys),
      workers_(pool->get_worker_count()),
      next_number_(first_number),
      pool_(std::move(pool)) {
  const auto checkpoint = std::make_shared<const Bytes>(state.encode_checkpoint());
  for (uint32_t index = 0; index < workers_.size(); ++index) {
    const session::ClientPartition partition{index, pool_->get_worker_count()};
    workers_[index].decoder =
        std::make_unique<PartitionDecoder>(config, partition, keys.copy_secrets());
    pool_->post_task(index, [decoder = workers_[index].decoder.get(), checkpoint] {
      decoder->restore_checkpoint(*checkpoint);
    });
  }
}

ParallelDecoder::~ParallelDecoder() { is_cancelled_ = true; }

bool ParallelDecoder::select_batch(const learner::DecidedBatch& batch) {
  term_ = std::max(term_, batch.term);
  if (batch.buffered_batches != nullptr) {
    submit_batches(*batch.buffered_batches);
  }
  if ((!selected_segment_ || batch.number == selected_segment_->get_end_number()) &&
      !select_next_segment()) {
    return false;
  }
  const uint64_t index = batch.number - selected_segment_->first_number;
  if (index >= selected_segment_->batches.size()) {
    return false;
  }
  const LogSegment::Batch& decoded = selected_segment_->batches[index];
  found_entry_ = nullptr;
  payload_ = batch.payload;
  payload_offset_ = decoded.offset;
  return decoded.term == batch.term && decoded.size == payload_.size() &&
         (payload_.empty() || std::memcmp(selected_segment_->get_payload(decoded).data(),
                                          payload_.data(), payload_.size()) == 0);
}

void ParallelDecoder::submit_batches(const learner::RegisterQueue& batches) {
  while (batches.contains(next_number_ - 1)) {
    LogSegment segment{.first_number = next_number_};
    segment.bytes.reserve(kSegmentBytes);
    for (; batches.contains(next_number_ - 1); ++next_number_) {
      const learner::BatchRegister batch =
          learner::decode_batch_register(batches.get_register(next_number_ - 1));
      if (!segment.batches.empty() && segment.bytes.size() + batch.payload.size() > kSegmentBytes) {
        break;
      }
      term_ = std::max(term_, batch.term);
      segment.batches.push_back({term_, segment.bytes.size(), batch.payload.size()});
      append_bytes(segment.bytes, batch.payload);
    }
    submit_segment(std::make_shared<const LogSegment>(std::move(segment)));
  }
}

void ParallelDecoder::submit_segment(const std::shared_ptr<const LogSegment>& segment) {
  segments_.push_back(segment);
  for (uint32_t index = 0; index < workers_.size(); ++index) {
    const auto result = std::make_shared<std::promise<DecodedSegment>>();
    workers_[index].pending_results.push_back(result->get_future());
    pool_->post_task(index, [this, decoder = workers_[index].decoder.get(), segment, result] {
      if (!is_cancelled_) {
        result->set_value(decoder->decode_segment(*segment));
      }
    });
  }
}

bool ParallelDecoder::select_next_segment() {
  if (segments_.empty()) {
    return false;
  }
  for (Worker& worker : workers_) {
    std::future<DecodedSegment>& result = worker.pending_results.front();
    if (result.wait_for(kWorkerTimeout) != std::future_status::ready) {
      has_timed_out_ = true;
      return false;
    }
    worker.result = result.get();
    worker.next_index = 0;
    worker.pending_results.pop_front();
    for (const StreamSecret& secret : worker.result.new_secrets) {
      keys_.add_secret(secret);
    }
  }
  selected_segment_ = std::move(segments_.front());
  segments_.pop_front();
  return true;
}

const DecodedEntry* ParallelDecoder::find_entry(const session::Entry& entry) {
  Worker& worker = workers_[session::ClientPartition::get_index(entry.client, workers_.size())];
  found_worker_ = &worker;
  const std::vector<DecodedEntry>& entries = worker.result.entries;
  const size_t offset = payload_offset_ + (entry.payload.data() - payload_.data());
  size_t& index = worker.next_index;
  while (index < entries.size() && entries[index].offset < offset) {
    ++index;
  }
  if (index == entries.size() || entries[index].offset != offset) {
    return nullptr;
  }
  if (index + 2 * kPrefetchDistance < entries.size()) {
    prefetch_object(entries[index + 2 * kPrefetchDistance]);
    __builtin_prefetch(worker.result.plaintexts.data() +
                       entries[index + kPrefetchDistance].plaintext_offset);
  }
  return &entries[index++];
}

const crypto::Digest* ParallelDecoder::find_digest(const crypto::Digest& previous,
                                                   const session::Entry& entry) {
  found_entry_ = find_entry(entry);
  if (found_entry_ != nullptr && found_entry_->previous_digest != previous) {
    found_entry_ = nullptr;
  }
  return found_entry_ != nullptr ? &found_entry_->digest : nullptr;
}

// Every worker applies all registry changes, so it had the same client key and generation.
bool ParallelDecoder::is_verified_opening(const session::Entry& entry) {
  return find_entry(entry) != nullptr;
}

// The previous digest implies the session and the move, and so the order key.
std::optional<ByteView> ParallelDecoder::find_plaintext(const session::EntryRecord& record) const {
  if (found_entry_ == nullptr || found_entry_->sequence != record.entry.sequence) {
    return std::nullopt;
  }
  return ByteView(found_worker_->result.plaintexts)
      .subspan(found_entry_->plaintext_offset, found_entry_->plaintext_size);
}

}  // namespace fenceline::client
