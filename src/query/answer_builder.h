// Computes the answer to a query by visiting the records of applied entries, newest first.
//
// Invariants: the answer depends only on the query and the decided history, and not on how far
// beyond can_answer_query the replica is. Of another client's record it holds only the timestamp.
// Thread: that of its owner.
#pragma once

#include "query/history_replay.h"
#include "session/queries.h"

namespace fenceline::query {

// Whether a correct client can send `query`.
[[nodiscard]] bool is_valid_query(const session::Query& query);
// Whether `state` knows `client`, and has applied all that the valid `query` names.
[[nodiscard]] bool can_answer_query(const session::StateMachine& state, ClientId client,
                                    const session::Query& query);

class AnswerBuilder {
 public:
  // Requires can_answer_query, and a query other than a StatusQuery. `state` must outlive the
  // builder.
  AnswerBuilder(const session::StateMachine& state, ClientId client, const session::Query& query);

  // The record that add_record needs next, or nullopt once the answer is complete.
  [[nodiscard]] const std::optional<EntryLocation>& get_next_location() const { return next_; }
  // The client whose records must have their payloads.
  [[nodiscard]] std::optional<ClientId> get_payload_client() const;
  void add_record(const session::EntryRecord& record);
  // An incomplete answer is OutOfRetention.
  [[nodiscard]] Bytes encode_answer() const;

 private:
  void add_attestation(const session::AttestationQuery& range, const session::EntryRecord& record);
  // Visits `entry` next, unless it precedes `range`.
  void continue_attestation(const session::AttestationQuery& range,
                            const session::EntryReference& entry);
  void set_next_location(const session::EntryPosition& position);
  void keep_record(const session::EntryRecord& record, bool should_keep_payload);

  const session::StateMachine* state_;
  ClientId client_;
  session::Query query_;
  std::optional<EntryLocation> next_;
  std::vector<session::Attestation> attestations_;
  std::optional<session::ForeignSlot> foreign_slot_;
  // The records point into `payloads_`.
  std::vector<session::EntryRecord> records_;
  std::vector<Bytes> payloads_;
  size_t record_bytes_ = 0;
};

}  // namespace fenceline::query
