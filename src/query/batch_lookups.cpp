#include "query/batch_lookups.h"

#include "session/session_crypto.h"

namespace fenceline::query {
namespace {

// In each QueryClass. A memory node serves a link's reads one by one, so more would only time out.
constexpr size_t kMaxActiveReads = 4;
// About 3 MiB with the default tuning and small entries.
constexpr size_t kMaxCachedBlocks = 32;

}  // namespace

// Reads consecutive batches.
class BatchLookups::Read : public learner::LearnerListener {
 public:
  Read(BatchLookups& owner, uint64_t first_batch, uint64_t last_batch)
      : owner_(owner), next_batch_(first_batch), last_batch_(last_batch) {}

  TimePoint poll() {
    if (!reader_) {
      ++owner_.context_.counters.history_batch_reads;
      reader_ = owner_.history_.create_range_reader(next_batch_, last_batch_, *this);
    }
    return reader_();
  }
  [[nodiscard]] bool is_finished() const { return has_failed_ || next_batch_ > last_batch_; }
  virtual void resume_lookups() = 0;

 protected:
  virtual void scan_batch(const learner::DecidedBatch& batch) = 0;
  [[nodiscard]] bool decode_batch(ByteView batch) const {
    return owner_.decoder_.decode_batch(batch, kMaxNodeCount);
  }

  BatchLookups& owner_;

 private:
  void on_restore(uint64_t /*batch_count*/, ByteView /*state*/) override {}
  void on_batch(const learner::DecidedBatch& batch) override {
    scan_batch(batch);
    next_batch_ = batch.number + 1;
  }
  void on_learner_error(const Error& /*error*/) override { has_failed_ = true; }

  uint64_t next_batch_;
  uint64_t last_batch_;
  HistoryReader reader_;
  bool has_failed_ = false;
};

class BatchLookups::BlockRead final : public Read {
 public:
  BlockRead(BatchLookups& owner, const IndexBlock& block)
      : Read(owner, block.first_batch, block.last_batch),
        block_(block),
        last_slot_(block.previous_slot),
        time_(block.start_time) {}

  void add_lookup(Lookup lookup) { lookups_.push_back(std::move(lookup)); }

  void resume_lookups() override {
    owner_.block_reads_.erase({block_.first_batch, block_.last_batch});
    if (last_slot_ != block_.last_slot) {
      owners_.clear();
    }
    for (Lookup& lookup : lookups_) {
      owner_.resume_slot_lookup(std::move(lookup), owners_);
    }
    owner_.cache_owners(std::move(owners_));
  }

 private:
  void scan_batch(const learner::DecidedBatch& batch) override {
    const session::BatchOutcome outcome = block_.get_outcome(batch, time_);
    time_ = outcome.time;
    if (outcome.has_bundles && decode_batch(batch.payload)) {
      session::visit_applied_entries(
          owner_.decoder_, outcome, [this](ReplicaId /*ingress*/, const session::Entry& entry) {
            if (entry.order_count > 0) {
              last_slot_ += entry.order_count;
              owners_.push_back({last_slot_, time_, entry.client, entry.order_count});
            }
          });
    }
  }

  IndexBlock block_;
  uint64_t last_slot_;
  WallTime time_;
  SlotOwners owners_;
  std::vector<Lookup> lookups_;
};

class BatchLookups::PayloadRead final : public Read {
 public:
  PayloadRead(BatchLookups& owner, uint64_t batch, const session::EntryRecord& record,
              Lookup lookup)
      : Read(owner, batch, batch), record_(record), lookup_(std::move(lookup)) {
    lookup_.batch_result = {lookup_.location};
  }

  void resume_lookups() override { owner_.resumed_.push_back(std::move(lookup_)); }

 private:
  void scan_batch(const learner::DecidedBatch& batch) override {
    if (!decode_batch(batch.payload)) {
      return;
    }
    for (const session::Entry& entry : owner_.decoder_.get_entries()) {
      if (entry.client == record_.client &&
          entry.previous_tag == session::get_digest_tag(record_.previous_digest) &&
          session::extend_session_digest(record_.previous_digest, entry) == record_.digest) {
        record_.payload = entry.payload;
        lookup_.batch_result = {lookup_.location, std::make_shared<OwnedRecord>(record_)};
        return;
      }
    }
  }

  session::EntryRecord record_;
  Lookup lookup_;
};

BatchLookups::BatchLookups(const sequencer::ReplicaContext& context, const HistorySource& history,
                           const BatchIndexer& indexer)
    : context_(context), history_(history), indexer_(indexer) {}

BatchLookups::~BatchLookups() = default;

bool BatchLookups::try_add_lookup(Lookup& lookup) {
  return lookup.payload_client && lookup.find_batch_result() == nullptr &&
         (try_add_payload_lookup(lookup) || try_add_slot_lookup(lookup));
}

bool BatchLookups::try_add_payload_lookup(Lookup& lookup) {
  const session::StateMachine& state = context_.state;
  const std::optional<session::KeptOrders> kept = session::find_kept_orders(
      *lookup.payload_client, state.get_clients()[lookup.payload_client->value]);
  if (!kept || !kept->batch_count || !lookup.location.names_record(kept->record)) {
    return false;
  }
  const uint64_t later_batch_count = state.get_batch_count() - *kept->batch_count;
  if (later_batch_count >= indexer_.get_batch_count()) {
    return false;
  }
  reads_.push_back(std::make_unique<PayloadRead>(
      *this, indexer_.get_batch_count() - later_batch_count, kept->record, std::move(lookup)));
  return true;
}

bool BatchLookups::try_add_slot_lookup(Lookup& lookup) {
  const auto [number, slot] = lookup.location;
  const IndexBlock* block = number == 0 ? indexer_.get_index().find_by_slot(slot) : nullptr;
  if (block == nullptr) {
    return false;
  }
  for (const SlotOwners& owners : cached_owners_) {
    if (slot > owners.front().last_slot - owners.front().order_count &&
        slot <= owners.back().last_slot) {
      resume_slot_lookup(std::move(lookup), owners);
      return true;
    }
  }
  BlockRead*& read = block_reads_[{block->first_batch, block->last_batch}];
  if (read == nullptr) {
    auto new_read = std::make_unique<BlockRead>(*this, *block);
    read = new_read.get();
    reads_.push_back(std::move(new_read));
  }
  read->add_lookup(std::move(lookup));
  return true;
}

void BatchLookups::resume_slot_lookup(Lookup lookup, const SlotOwners& owners) {
  Lookup::BatchResult result{lookup.location};
  if (const auto owner =
          std::ranges::lower_bound(owners, lookup.location.slot, {}, &SlotOwner::last_slot);
      owner != owners.end()) {
    result.is_own_slot = owner->client == lookup.payload_client;
    if (!result.is_own_slot) {
      result.record = std::make_shared<OwnedRecord>(
          session::EntryRecord{.entry = {.position = {.last_slot = owner->last_slot}},
                               .client = owner->client,
                               .order_count = owner->order_count,
                               .timestamp = owner->timestamp});
    }
  }
  lookup.batch_result = std::move(result);
  resumed_.push_back(std::move(lookup));
}

void BatchLookups::cache_owners(SlotOwners owners) {
  if (!owners.empty()) {
    cached_owners_.push_back(std::move(owners));
  }
  if (cached_owners_.size() > kMaxCachedBlocks) {
    cached_owners_.pop_front();
  }
}

TimePoint BatchLookups::poll_reads() {
  TimePoint deadline = kNoDeadline;
  auto position = reads_.begin();
  for (size_t count = 0; count < kMaxActiveReads && position != reads_.end(); ++count) {
    Read& read = **position;
    deadline = std::min(deadline, read.poll());
    if (read.is_finished()) {
      read.resume_lookups();
      position = reads_.erase(position);
      deadline = context_.host.get_time();
    } else {
      ++position;
    }
  }
  return deadline;
}

}  // namespace fenceline::query
