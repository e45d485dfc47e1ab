#include "query/answer_builder.h"

#include "base/overloaded.h"

namespace fenceline::query {

bool is_valid_query(const session::Query& query) {
  return std::visit(Overloaded{[](const session::SlotQuery& slot) { return slot.slot > 0; },
                               [](const session::AttestationQuery& range) {
                                 return range.count > 0 &&
                                        range.count <= session::kMaxAttestationCount &&
                                        range.first_sequence <= UINT64_MAX - range.count;
                               },
                               [](const auto& /*other*/) { return true; }},
                    query);
}

bool can_answer_query(const session::StateMachine& state, ClientId client,
                      const session::Query& query) {
  const session::ClientState* client_state = state.find_client(client);
  const Overloaded is_applied{
      [](const session::StatusQuery& /*status*/) { return true; },
      [&](const session::SlotQuery& slot) { return slot.slot <= state.get_last_slot(); },
      [&](const session::AttestationQuery& range) {
        return client_state->has_passed(range.session, range.first_sequence + range.count - 1);
      },
      [&](const session::EntryQuery& entry) {
        return client_state->has_passed(entry.session, entry.sequence);
      },
      [&](const session::SeriesQuery& series) {
        return series.start.number <= state.get_entry_count() &&
               series.start.last_slot <= state.get_last_slot();
      }};
  return client_state != nullptr && std::visit(is_applied, query);
}

AnswerBuilder::AnswerBuilder(const session::StateMachine& state, ClientId client,
                             const session::Query& query)
    : state_(&state), client_(client), query_(query) {
  const session::ClientState& client_state = state.get_clients()[client.value];
  const auto get_last_entry = [&](uint64_t session) {
    const bool is_superseded = client_state.last_entry.session > session;
    return is_superseded ? client_state.previous_session_end : client_state.last_entry;
  };
  const Overloaded start{
      [](const session::StatusQuery& /*status*/) {},
      [&](const session::SlotQuery& slot) { next_ = EntryLocation{.slot = slot.slot}; },
      [&](const session::SeriesQuery& series) { set_next_location(series.start); },
      [&](const session::AttestationQuery& range) {
        if (const std::optional<session::Attestations> kept =
                range.should_omit_digests ? session::find_last_attestations(client_state, range)
                                          : std::nullopt) {
          attestations_.assign(kept->values.rbegin(), kept->values.rend());
        } else {
          continue_attestation(range, get_last_entry(range.session));
        }
      },
      [&](const session::EntryQuery& target) {
        set_next_location(get_last_entry(target.session).position);
      }};
  std::visit(start, query);
}

std::optional<ClientId> AnswerBuilder::get_payload_client() const {
  const bool needs_payloads = std::holds_alternative<session::SlotQuery>(query_) ||
                              std::holds_alternative<session::SeriesQuery>(query_);
  return needs_payloads ? std::optional(client_) : std::nullopt;
}

void AnswerBuilder::add_record(const session::EntryRecord& record) {
  next_.reset();
  const session::EntryReference& entry = record.entry;
  const session::EntryReference& previous = record.previous;
  if (record.client != client_) {
    if (std::holds_alternative<session::SlotQuery>(query_)) {
      foreign_slot_ = {record.timestamp};
    }
    return;
  }
  const Overloaded add{
      [](const session::StatusQuery& /*status*/) {},
      [&](const session::SlotQuery& /*slot*/) {
        keep_record(record, /*should_keep_payload=*/true);
      },
      [&](const session::AttestationQuery& range) {
        if (entry.session == range.session && entry.sequence - range.first_sequence < range.count) {
          add_attestation(range, record);
        }
        continue_attestation(range, previous);
      },
      [&](const session::EntryQuery& target) {
        if (std::tie(entry.session, entry.sequence) <= std::tie(target.session, target.sequence)) {
          keep_record(record, /*should_keep_payload=*/false);
        } else {
          set_next_location(previous.position);
        }
      },
      [&](const session::SeriesQuery& series) {
        if (record.get_last_slot() <= series.max_slot) {
          keep_record(record, /*should_keep_payload=*/true);
        }
        if (records_.size() < series.max_count && record_bytes_ <= session::kSeriesAnswerBytes) {
          set_next_location(record.series.last_entry);
        }
      }};
  std::visit(add, query_);
}

Bytes AnswerBuilder::encode_answer() const {
  session::Answer answer = session::OutOfRetention{};
  if (next_) {
    return wire::encode(answer);
  }
  if (std::holds_alternative<session::AttestationQuery>(query_)) {
    answer = session::Attestations{{attestations_.rbegin(), attestations_.rend()}};
  } else if (std::holds_alternative<session::SeriesQuery>(query_)) {
    answer = session::SeriesRecords{records_};
  } else if (foreign_slot_) {
    answer = *foreign_slot_;
  } else if (!records_.empty()) {
    answer = records_.front();
  }
  return wire::encode(answer);
}

void AnswerBuilder::add_attestation(const session::AttestationQuery& range,
                                    const session::EntryRecord& record) {
  if (!range.should_omit_digests) {
    attestations_.push_back(record.get_attestation());
  } else if (record.kind == session::EntryKind::kMove) {
    attestations_.clear();
  } else {
    attestations_.push_back({record.entry.sequence, record.get_last_slot(),
                             attestations_.empty() ? record.digest : crypto::Digest{}});
  }
}

void AnswerBuilder::continue_attestation(const session::AttestationQuery& range,
                                         const session::EntryReference& entry) {
  if (std::tie(entry.session, entry.sequence) >= std::tie(range.session, range.first_sequence)) {
    set_next_location(entry.position);
  }
}

void AnswerBuilder::set_next_location(const session::EntryPosition& position) {
  if (position.number != 0) {
    next_ = EntryLocation{position.number, position.last_slot};
  }
}

void AnswerBuilder::keep_record(const session::EntryRecord& record, bool should_keep_payload) {
  session::EntryRecord& kept = records_.emplace_back(record);
  kept.payload = payloads_.emplace_back(should_keep_payload ? copy_bytes(record.payload) : Bytes());
  if (const uint32_t number = record.binding.stream_key_number;
      number > 0 && number <= state_->get_stream_key_number()) {
    kept.stream_key = state_->get_stream_key(number);
  }
  record_bytes_ += wire::get_encoded_size(kept);
}

}  // namespace fenceline::query
