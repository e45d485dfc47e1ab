// A consumer's links to the mirrors. It keeps one link while that mirror is current. Otherwise it
// dials all of them, and selects the first that is better.
//
// Invariant: the selected mirror has confirmed the generation that find_generation names.
// Thread: the core thread.
#pragma once

#include "learner/log_source.h"
#include "learner/mirror_protocol.h"

namespace fenceline::learner {

class MirrorSelector {
 public:
  // A mirror that has sent nothing for this long after a request counts as down.
  static constexpr Duration kSilenceTimeout = 2 * kConfirmationInterval;
  // The time that the first mirror has to answer before the others are dialed.
  static constexpr Duration kPreferenceTimeout = 2 * kConfirmationInterval;
  // A mirror that cannot read the history is asked again after this time.
  static constexpr Duration kRetryDelay = std::chrono::seconds(1);
  // How long a mirror that is down can postpone the error that the others lack the history.
  static constexpr Duration kRetentionTimeout = std::chrono::seconds(5);

  // Prefers the first of `mirror_ids`, and selects no mirror of a generation below
  // `min_generation`. `config` must outlive the selector.
  MirrorSelector(wire::Host& host, const config::ClusterConfig& config,
                 const std::vector<MirrorId>& mirror_ids, uint64_t min_generation);

  void on_link_up(wire::LinkId link, Principal peer);
  void on_link_down(wire::LinkId link);
  void on_connect_failed(Principal peer);
  // Returns false if `status` violates the protocol.
  [[nodiscard]] bool apply_status(wire::LinkId link, const MirrorStatus& status);
  [[nodiscard]] bool has_link(wire::LinkId link) const;
  void close_links();
  TimePoint poll();

  // The link to the selected mirror, or 0. Only poll selects another.
  [[nodiscard]] wire::LinkId get_link() const { return selected_link_; }
  // The last status of a mirror while it was selected.
  [[nodiscard]] const MirrorStatus& get_status() const { return status_; }
  // These three take the best value of the connected mirrors.
  [[nodiscard]] std::optional<TimePoint> get_confirmation_time() const;
  [[nodiscard]] uint64_t get_retained_seek_key() const {
    return get_lowest_value(&MirrorStatus::retained_seek_key);
  }
  [[nodiscard]] uint64_t get_expired_seek_key() const {
    return get_lowest_value(&MirrorStatus::expired_seek_key);
  }

  // The selected mirror has answered a read with `status`, which is not kOk.
  void record_refusal(memory::ReadStatus status);
  // The consumer has moved to another position, which every mirror may retain.
  void clear_refusals();
  // Whether the mirrors have removed the history at the consumer's position.
  [[nodiscard]] bool is_out_of_retention() const;
  // A mirror with an archive that has not refused that position, and so may hold it.
  [[nodiscard]] std::optional<MirrorId> find_possible_archive() const;

  [[nodiscard]] const config::SignedGeneration* find_generation() const {
    return generation_ ? &*generation_ : nullptr;
  }
  [[nodiscard]] bool is_superseded() const { return is_superseded_; }
  [[nodiscard]] std::optional<uint64_t> find_earlier_generation() const {
    return earlier_generation_;
  }

 private:
  enum class Rank : uint8_t { kUnusable, kServing, kCurrent };

  struct Connection {
    wire::LinkId link;
    TimePoint start_time;
    // When the last bytes arrived, and their total then.
    TimePoint input_time;
    uint64_t received_byte_count = 0;
    TimePoint request_time;
    bool is_request_pending = false;
    MirrorStatus status;
    // In this process's time, rounded down.
    std::optional<TimePoint> confirmation_time;
  };

  struct Mirror {
    MirrorId id;
    bool is_dialed = false;
    Connection connection;
    TimePoint retry_time;
    bool is_out_of_retention = false;
  };

  [[nodiscard]] Mirror* find_mirror(wire::LinkId link);
  [[nodiscard]] uint64_t get_lowest_value(uint64_t MirrorStatus::*field) const;
  [[nodiscard]] bool is_serving(const Connection& connection) const;
  // Whether `mirror` serves, and has not refused the position for retention.
  [[nodiscard]] bool can_answer(const Mirror& mirror) const;
  [[nodiscard]] Rank rank_mirror(const Mirror& mirror) const;
  [[nodiscard]] bool record_generation(const Connection& connection);
  // Returns the time of the next request.
  TimePoint request_status(Connection& connection);
  void set_dialed(Mirror& mirror, bool should_dial);

  wire::Host& host_;
  const config::ClusterConfig& config_;
  uint64_t min_generation_;
  std::vector<Mirror> mirrors_;
  TimePoint preference_deadline_;
  wire::LinkId selected_link_;
  MirrorStatus status_;
  std::optional<config::SignedGeneration> generation_;
  bool is_superseded_ = false;
  std::optional<uint64_t> earlier_generation_;
  // kRetentionTimeout after the first refusal for retention.
  TimePoint retention_deadline_ = kNoDeadline;
};

}  // namespace fenceline::learner
