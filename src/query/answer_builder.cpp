#include "query/answer_builder.h"

#include "base/overloaded.h"

namespace fenceline::sequencer {

bool is_valid_query(const Query& query) {
  return std::visit(Overloaded{[](const SlotQuery& slot) { return slot.slot > 0; },
                               [](const AttestationQuery& range) {
                                 return range.count > 0 && range.count <= kMaxAttestationCount &&
                                        range.first_sequence <= UINT64_MAX - range.count;
                               },
                               [](const auto& /*other*/) { return true; }},
                    query);
}

bool can_answer_query(const StateMachine& state, ClientId client, const Query& query) {
  const ClientState* client_state = state.find_client(client);
  const Overloaded is_applied{
      [](const StatusQuery& /*status*/) { return true; },
      [&](const SlotQuery& slot) { return slot.slot <= state.get_last_slot(); },
      [&](const AttestationQuery& range) {
        return client_state->has_passed(range.session, range.first_sequence + range.count - 1);
      },
      [&](const EntryQuery& entry) {
        return client_state->has_passed(entry.session, entry.sequence);
      },
      [&](const SeriesQuery& series) {
        return series.start.number <= state.get_entry_count() &&
               series.start.last_slot <= state.get_last_slot();
      }};
  return client_state != nullptr && std::visit(is_applied, query);
}

AnswerBuilder::AnswerBuilder(const StateMachine& state, ClientId client, const Query& query)
    : client_(client), query_(query) {
  const ClientState& client_state = state.get_clients()[client.value];
  const auto get_last_entry = [&](uint64_t session) {
    const bool is_superseded = client_state.last_entry.session > session;
    return is_superseded ? client_state.previous_session_end : client_state.last_entry;
  };
  const Overloaded start{[](const StatusQuery& /*status*/) {},
                         [&](const SlotQuery& slot) { next_ = EntryLocation{.slot = slot.slot}; },
                         [&](const SeriesQuery& series) { set_next_location(series.start); },
                         [&](const AttestationQuery& range) {
                           continue_attestation(range, get_last_entry(range.session));
                         },
                         [&](const EntryQuery& target) {
                           set_next_location(get_last_entry(target.session).position);
                         }};
  std::visit(start, query);
}

std::optional<ClientId> AnswerBuilder::get_payload_client() const {
  const bool needs_payloads =
      std::holds_alternative<SlotQuery>(query_) || std::holds_alternative<SeriesQuery>(query_);
  return needs_payloads ? std::optional(client_) : std::nullopt;
}

void AnswerBuilder::add_record(const EntryRecord& record) {
  next_.reset();
  const EntryReference& entry = record.entry;
  const EntryReference& previous = record.previous;
  const Overloaded add{
      [](const StatusQuery& /*status*/) {},
      [&](const SlotQuery& /*slot*/) { keep_record(record, record.client == client_); },
      [&](const AttestationQuery& range) {
        if (entry.session == range.session && entry.sequence - range.first_sequence < range.count) {
          attestations_.push_back(record.get_attestation());
        }
        continue_attestation(range, previous);
      },
      [&](const EntryQuery& target) {
        if (std::tie(entry.session, entry.sequence) <= std::tie(target.session, target.sequence)) {
          keep_record(record, /*should_keep_payload=*/false);
        } else {
          set_next_location(previous.position);
        }
      },
      [&](const SeriesQuery& series) {
        if (record.client != client_) {
          return;
        }
        if (record.get_last_slot() <= series.max_slot) {
          keep_record(record, /*should_keep_payload=*/true);
        }
        if (records_.size() < series.max_count && record_bytes_ <= kSeriesAnswerBytes) {
          set_next_location(record.series.last_entry);
        }
      }};
  std::visit(add, query_);
}

Bytes AnswerBuilder::encode_answer() const {
  Answer answer = OutOfRetention{};
  if (next_) {
    return wire::encode(answer);
  }
  if (std::holds_alternative<AttestationQuery>(query_)) {
    answer = Attestations{{attestations_.rbegin(), attestations_.rend()}};
  } else if (std::holds_alternative<SeriesQuery>(query_)) {
    answer = SeriesRecords{records_};
  } else if (!records_.empty()) {
    answer = records_.front();
  }
  return wire::encode(answer);
}

void AnswerBuilder::continue_attestation(const AttestationQuery& range,
                                         const EntryReference& entry) {
  if (std::tie(entry.session, entry.sequence) >= std::tie(range.session, range.first_sequence)) {
    set_next_location(entry.position);
  }
}

void AnswerBuilder::set_next_location(const EntryPosition& position) {
  if (position.number != 0) {
    next_ = EntryLocation{position.number, position.last_slot};
  }
}

void AnswerBuilder::keep_record(const EntryRecord& record, bool should_keep_payload) {
  EntryRecord& kept = records_.emplace_back(record);
  kept.payload = payloads_.emplace_back(should_keep_payload ? copy_bytes(record.payload) : Bytes());
  record_bytes_ += wire::get_encoded_size(kept);
}

}  // namespace fenceline::sequencer
