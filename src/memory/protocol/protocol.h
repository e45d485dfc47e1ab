// The remote-memory interface: every message between a memory node and a replica, subscriber or
// operator. Messages between memory nodes are in peer_protocol.h.
//
// Invariant: a reply or report shows only writes and permission changes that are durable, and a
// table at epoch e is shown only once everything that the node stored below e is. Logs that a node
// abstains from are shown only to the operator.
// Thread: any; these are values. Decoded views point into their frame.
#pragma once

#include <string>
#include <variant>
#include <vector>

#include "config/generation.h"
#include "memory/protocol/checkpoint.h"
#include "memory/protocol/permission_table.h"
#include "memory/protocol/registers.h"
#include "memory/protocol/standby_protocol.h"

namespace fenceline::memory {

// A run of registers or batches in a reply ends with the one that reaches this size.
inline constexpr size_t kMaxRunBytes = 256 * kKiB;
// Rounds that a leader can claim in its term without a trim in between.
inline constexpr uint32_t kMaxUntrimmedRounds = 64;
// Unanswered Read, Checkpoint and History requests per link. Further ones get kUnavailable.
inline constexpr size_t kMaxQueuedReads = 64;

// ---- Writes (replicas). Success has no reply: the writer sees it through its watch. ----

// Appends to log[epoch]. Registers that repeat stored or trimmed ones are skipped. A log accepts
// Tuning::region_window_bytes beyond its trim point, not counting the certificate.
struct WriteRequest {
  static constexpr wire::MessageType kType = wire::kFirstMemoryType;
  Epoch epoch;
  Incarnation incarnation;
  uint64_t first_index = 0;
  wire::CausalPath path;
  // It must stay the last field: the leader appends the bytes without a copy.
  PackedRegisters registers;
  FENCELINE_FIELDS(epoch, incarnation, first_index, path, registers)
};

// Writes prefix.digest at index prefix.length - 1 of the sender's echo region of prefix.epoch. A
// refused echo has no reply either, because the next one covers it.
struct EchoRequest {
  static constexpr wire::MessageType kType = wire::kFirstMemoryType + 1;
  LogPrefix prefix;
  wire::CausalPath path;
  // In a backup epoch, how much of `prefix` the sender has decided.
  uint64_t decided_length = 0;
  FENCELINE_FIELDS(prefix, path, decided_length)
};

// For monitoring only. It holds for its link until the next one.
struct StallReport {
  static constexpr wire::MessageType kType = wire::kFirstMemoryType + 55;
  // The sender may still write, but its clients get no acknowledgment.
  bool is_stalled = false;
  FENCELINE_FIELDS(is_stalled)
};

enum class RefusalCause : uint8_t {
  kFenced,        // The epoch is sealed.
  kNoPermission,  // The node has not granted the epoch to this replica and incarnation.
  kAbstaining,    // The node restarted and needs a higher epoch.
  kGap,           // The index is beyond the next one.
  kConflict,      // The register holds other bytes.
  kWindowFull,    // The writer must wait for a trim.
  kTooLarge,      // The register exceeds kMaxRegisterBytes or kMaxCertificateBytes.
  kDiskFull,
  kBadTag,  // The register starts with a term above the epoch's.
  kMaxValue = kBadTag
};

// The registers of a WriteRequest from `next_index` on were not stored.
struct WriteRefusal {
  static constexpr wire::MessageType kType = wire::kFirstMemoryType + 2;
  Epoch epoch;
  // Of the request.
  uint64_t first_index = 0;
  RefusalCause cause = RefusalCause::kFenced;
  // Where the grant holder resumes; 0 for the first three causes. It is not a vote.
  uint64_t next_index = 0;
  FENCELINE_FIELDS(epoch, first_index, cause, next_index)
};

// ---- Permission changes (replicas). The outcome is a TableReport to every watcher. ----

// Sets the sender's requested term; a lower value withdraws an earlier request.
struct TermRequest {
  static constexpr wire::MessageType kType = wire::kFirstMemoryType + 3;
  uint64_t term = 0;
  FENCELINE_FIELDS(term)
};

// From the leader of epoch.term: enters `epoch` and claims its grant. A node that cannot apply it
// yet (lower term, kWaiting, round limit, full disk) keeps each replica's last one until it can.
struct FenceRequest {
  static constexpr wire::MessageType kType = wire::kFirstMemoryType + 4;
  Epoch epoch;
  Incarnation incarnation;
  FENCELINE_FIELDS(epoch, incarnation)
};

// ---- Watches ----

enum class WatchMode : uint8_t {
  // No LogReport.
  kTableOnly,
  kDigests,
  kBytes,
  kMaxValue = kBytes
};

// When a watch gets its LogReports. Each report costs the node a send, for which the next write
// waits.
enum class ReportPace : uint8_t {
  // Immediate for replicas, the operator and the first few subscribers, and batched for the others.
  kAutomatic,
  kImmediate,
  // At most one round of reports per kReportInterval. A sync or a new table ends the wait.
  kBatched,
  kMaxValue = kBatched
};

inline constexpr Duration kReportInterval = std::chrono::milliseconds(1);

// Starts the link's watch. The node sends a NodeChangesReport and a CheckpointReport (each if it
// has one), then a TableReport, and each again when it changes. LogReports cover every untrimmed
// register of every epoch, in order, and register 0 always with its bytes. They are paced by the
// link's backlog, so the other reports can overtake them.
//
// A further request changes the settings only. A change to kBytes applies to the registers that are
// stored afterwards.
struct WatchRequest {
  static constexpr wire::MessageType kType = wire::kFirstMemoryType + 5;
  WatchMode mode = WatchMode::kDigests;
  // Only from the operator. The node reports what it would once sealed: a GenerationReport, and
  // also the logs from which it abstains.
  bool should_show_withheld_logs = false;
  ReportPace pace = ReportPace::kAutomatic;
  FENCELINE_FIELDS(mode, should_show_withheld_logs, since<7>(pace))
  bool operator==(const WatchRequest&) const = default;
};

// The recovery read and the fresh read, for a link with a watch. The reply follows the reports of
// everything that the node had applied when the request arrived. A later request replaces it.
struct SyncRequest {
  static constexpr wire::MessageType kType = wire::kFirstMemoryType + 6;
  uint64_t request_id = 0;
  FENCELINE_FIELDS(request_id)
};

struct SyncReply {
  static constexpr wire::MessageType kType = wire::kFirstMemoryType + 7;
  uint64_t request_id = 0;
  FENCELINE_FIELDS(request_id)
};

// From a reader, which measures its link. The node replies at once, and ignores `padding`.
struct PingRequest {
  static constexpr wire::MessageType kType = wire::kFirstMemoryType + 50;
  uint64_t request_id = 0;
  ByteView padding;
  // The reply has kReplyPaddingBytes of padding, unless its link has a backlog.
  bool should_pad_reply = false;
  FENCELINE_FIELDS(request_id, padding, should_pad_reply)
};

inline constexpr size_t kReplyPaddingBytes = 32 * kKiB;

struct PingReply {
  static constexpr wire::MessageType kType = wire::kFirstMemoryType + 51;
  uint64_t request_id = 0;
  // The node's own clock.
  WallTime wall_time;
  ByteView padding;
  FENCELINE_FIELDS(request_id, wall_time, padding)
};

// A node that was voting when it was sealed still counts in a read set of its generation.
struct SealedVote {
  // As in the PermissionTable of that moment.
  std::optional<Epoch> unverified_epoch;
  FENCELINE_FIELDS(unverified_epoch)
};

struct GenerationState {
  config::SignedGeneration current;
  // The highest generation for which the node was sealed. It enters no lower one.
  uint64_t min_next_number = 0;
  // The batch count at which the operator told `restore` to end the history.
  std::optional<uint64_t> requested_end;
  std::optional<SealedVote> sealed_vote;
  // The lowest generation for which the operator has sealed this store since it last entered one,
  // or 0. A store that was erased later cannot have that number.
  uint64_t first_operator_seal = 0;
  FENCELINE_FIELDS(current, min_next_number, since<7>(requested_end), since<7>(sealed_vote),
                   since<7>(first_operator_seal))

  [[nodiscard]] uint64_t get_number() const { return current.statement.number; }
};

// Precedes all other reports of a watch, unless the node was never sealed: it is then in generation
// 0. A node closes its links when its generation changes.
struct GenerationReport {
  static constexpr wire::MessageType kType = wire::kFirstMemoryType + 30;
  GenerationState generation;
  // The node knows of no missing batch or checkpoint below its trim point.
  bool has_complete_history = false;
  // Replicas wrote all its untrimmed logs to this node, so none is a copy from a backup.
  bool has_original_logs = false;
  FENCELINE_FIELDS(generation, has_complete_history, has_original_logs)
};

struct TableReport {
  static constexpr wire::MessageType kType = wire::kFirstMemoryType + 8;
  PermissionTable table;
  FENCELINE_FIELDS(table)
};

// New registers (possibly none) and the echo regions of run.epoch that changed. A kBytes watch gets
// only digests for a sealed log that has left RAM. Echoes of a fast epoch wait a few milliseconds
// for registers to travel with. An echo's matched_length can be ahead of the registers reported.
// An epoch without registers has no report.
struct LogReport {
  static constexpr wire::MessageType kType = wire::kFirstMemoryType + 9;
  LogRun run;
  std::vector<EchoState> echoes;
  // In a backup epoch, how much of this node's log a witness quorum has reported as decided.
  uint64_t decided_length = 0;
  FENCELINE_FIELDS(run, echoes, decided_length)
};

// The node installed `checkpoint`: lower epochs are gone, log[prefix.epoch] now starts after the
// prefix, and a watch that was behind continues there.
struct CheckpointReport {
  static constexpr wire::MessageType kType = wire::kFirstMemoryType + 10;
  Checkpoint checkpoint;
  // The node's log[prefix.epoch] was shorter than the prefix or differed from it. The watcher
  // discards the registers and echoes that this node reported for that epoch.
  bool is_log_replaced = false;
  FENCELINE_FIELDS(checkpoint, is_log_replaced)
};

struct NodeChange {
  config::SignedRegistryChange change;
  // The node's epoch when it applied the change. The replaced key verifies the certificates of this
  // node's logs up to and including that epoch.
  Epoch applied_epoch;
  FENCELINE_FIELDS(change, applied_epoch)
};

// Every config::ReplaceNode change that the node knows, by ascending number.
struct NodeChangesReport {
  static constexpr wire::MessageType kType = wire::kFirstMemoryType + 11;
  std::vector<NodeChange> changes;
  FENCELINE_FIELDS(changes)
};

// ---- Reads. Each reply repeats its request's `request_id`. ----

enum class ReadStatus : uint8_t {
  kOk,
  kUnknown,         // The node abstains from the epoch.
  kTrimmed,         // The registers are below the node's checkpoint; read the history.
  kUnavailable,     // This node cannot serve the data now; ask another.
  kOutOfRetention,  // The retention rule removed the data.
  kReadError,       // As kUnavailable, because the disk failed a read. The data may be intact.
  kDamaged,         // As kUnavailable, because the data failed its checksum.
  kMaxValue = kDamaged
};

// An atomic summary of the node, answered at once. Replicas may not ask: it has no flow control.
struct SummaryRequest {
  static constexpr wire::MessageType kType = wire::kFirstMemoryType + 12;
  uint64_t request_id = 0;
  FENCELINE_FIELDS(request_id)
};

struct EpochSummary {
  // The whole log.
  LogPrefix log;
  // Register 0, also after a trim; empty if the log is.
  Bytes certificate;
  // The echo regions that are not empty.
  std::vector<EchoState> echoes;
  FENCELINE_FIELDS(log, certificate, echoes)
};

struct SummaryReply {
  static constexpr wire::MessageType kType = wire::kFirstMemoryType + 13;
  uint64_t request_id = 0;
  PermissionTable table;
  std::optional<Checkpoint> checkpoint;
  // Ascending. An absent epoch is empty, unless it is trimmed or table.abstains_from it.
  std::vector<EpochSummary> epochs;
  // The seek key up to which a retention rule has removed history from this node, or 0.
  uint64_t expired_seek_key = 0;
  FENCELINE_FIELDS(request_id, table, checkpoint, epochs, expired_seek_key)
};

// Reads untrimmed registers of log[epoch].
struct ReadRequest {
  static constexpr wire::MessageType kType = wire::kFirstMemoryType + 14;
  uint64_t request_id = 0;
  Epoch epoch;
  uint64_t first_index = 0;
  uint64_t max_count = 0;
  bool include_bytes = false;
  // The bytes come from the disk even if they are in RAM.
  bool must_read_disk = false;
  // As in WatchRequest.
  bool should_show_withheld_logs = false;
  // The node streams consecutive replies until it has sent this many bytes, or needs its disk.
  uint64_t stream_bytes = 0;
  FENCELINE_FIELDS(request_id, epoch, first_index, max_count, include_bytes, must_read_disk,
                   should_show_withheld_logs, since<7>(stream_bytes))
};

// With kOk the run can be shorter than requested; it is empty only at the end of the log.
struct ReadReply {
  static constexpr wire::MessageType kType = wire::kFirstMemoryType + 15;
  uint64_t request_id = 0;
  ReadStatus status = ReadStatus::kOk;
  LogRun run;
  bool is_last = true;
  FENCELINE_FIELDS(request_id, status, run, since<7>(is_last))
};

enum class CheckpointSelector : uint8_t {
  kNewest,
  kSeekKeyAtMost,      // The newest with seek_key <= value.
  kBatchCountAtMost,   // The newest with batch_count <= value.
  kBatchCountAtLeast,  // The oldest with batch_count >= value.
  kMaxValue = kBatchCountAtLeast
};

// Reads a retained checkpoint with its state.
struct CheckpointRequest {
  static constexpr wire::MessageType kType = wire::kFirstMemoryType + 16;
  uint64_t request_id = 0;
  CheckpointSelector selector = CheckpointSelector::kNewest;
  uint64_t value = 0;
  FENCELINE_FIELDS(request_id, selector, value)
};

struct CheckpointReply {
  static constexpr wire::MessageType kType = wire::kFirstMemoryType + 17;
  uint64_t request_id = 0;
  ReadStatus status = ReadStatus::kOk;
  // Absent with kOk: no checkpoint qualifies, so start from the empty history.
  std::optional<CertifiedCheckpoint> certified;
  ByteView state;
  // The seek key at which the retained history starts; 0 if nothing was removed.
  uint64_t retained_seek_key = 0;
  FENCELINE_FIELDS(request_id, status, certified, state, retained_seek_key)
};

// Reads the batches [first_batch, end_batch) of the history below the node's checkpoint. The node
// streams consecutive replies and stops early after `max_bytes`, at its checkpoint or at a gap.
struct HistoryRequest {
  static constexpr wire::MessageType kType = wire::kFirstMemoryType + 18;
  uint64_t request_id = 0;
  uint64_t first_batch = 0;
  uint64_t end_batch = 0;
  uint64_t max_bytes = 0;
  // From the operator: one reply from the logs that a checkpoint has retired across a gap, instead
  // of the history. Nothing proves those batches decided.
  bool should_show_withheld_logs = false;
  FENCELINE_FIELDS(request_id, first_batch, end_batch, max_bytes,
                   since<8>(should_show_withheld_logs))
};

// With kOk it holds at least one batch. Any other status ends the request.
struct HistoryReply {
  static constexpr wire::MessageType kType = wire::kFirstMemoryType + 19;
  uint64_t request_id = 0;
  ReadStatus status = ReadStatus::kOk;
  uint64_t first_batch = 0;
  PackedRegisters batches;
  bool is_last = true;
  FENCELINE_FIELDS(request_id, status, first_batch, batches, is_last)
};

// ---- Trims (replicas) ----

// A node remembers this many TrimRequests per replica, and a replica as many states.
inline constexpr size_t kMaxPendingTrims = 4;

// Once w replicas have sent the same checkpoint, the node pulls its state from one of them and
// installs it. A node that misses a trim copies the checkpoint from a peer. Requests are not
// stored: a replica repeats its last one on each new link.
struct TrimRequest {
  static constexpr wire::MessageType kType = wire::kFirstMemoryType + 20;
  Checkpoint checkpoint;
  // From sign_checkpoint.
  crypto::Signature signature{};
  FENCELINE_FIELDS(checkpoint, signature)
};

// From the node, on the link that carried the TrimRequest.
struct StateRequest {
  static constexpr wire::MessageType kType = wire::kFirstMemoryType + 21;
  crypto::Digest state_digest{};
  FENCELINE_FIELDS(state_digest)
};

// A replica that no longer has the state does not reply.
struct StateReply {
  static constexpr wire::MessageType kType = wire::kFirstMemoryType + 22;
  // The state arrives in consecutive parts, because a large frame would stall both nodes.
  ByteView part;
  uint32_t offset = 0;
  bool is_last = true;
  FENCELINE_FIELDS(part, offset, is_last)
};

// ---- Operator commands. Each gets one OperatorReply, after its effect is durable. ----

// History is removed, oldest first, while it exceeds either maximum. 0 is no limit.
struct RetentionRule {
  uint64_t max_bytes = 0;
  Duration max_age{};
  // Younger history stays, even beyond `max_bytes`.
  Duration min_age{};
  FENCELINE_FIELDS(max_bytes, max_age, since<7>(min_age))

  friend bool operator==(const RetentionRule&, const RetentionRule&) = default;
  // Whether this rule keeps all history that `other` keeps.
  [[nodiscard]] bool keeps_at_least(const RetentionRule& other) const {
    const auto is_at_least = []<typename Limit>(Limit limit, Limit other_limit) {
      return limit == Limit{} || (other_limit != Limit{} && limit >= other_limit);
    };
    return is_at_least(max_bytes, other.max_bytes) && is_at_least(max_age, other.max_age) &&
           (max_bytes == 0 || min_age >= other.min_age);
  }
};

// Follows a RetentionRule that q nodes have accepted. It then spreads from any one node.
struct ConfirmRetention {
  RetentionRule rule;
  // Above that of every earlier confirmation.
  uint32_t number = 0;
  FENCELINE_FIELDS(rule, number)
};

// From the operator: what would `rule` remove now?
struct RetentionQuery {
  static constexpr wire::MessageType kType = wire::kFirstMemoryType + 40;
  RetentionRule rule;
  FENCELINE_FIELDS(rule)
};

// What the archive of a mirror holds; see history/archive_holds.h. The mirror sends it, and the
// node replies with the stored one.
struct ArchiveHold {
  static constexpr wire::MessageType kType = wire::kFirstMemoryType + 45;
  static constexpr FormatLevel kFirstFormat = 7;
  MirrorId mirror;
  // As in config::MirrorConfig.
  uint64_t archive_number = 0;
  // Retention keeps the history from this batch of this generation on.
  uint64_t generation = 0;
  uint64_t batch_count = 0;
  // The operator has lifted the hold, until the archive has advanced.
  bool is_released = false;
  FENCELINE_FIELDS(mirror, archive_number, generation, batch_count, is_released)

  friend bool operator==(const ArchiveHold&, const ArchiveHold&) = default;
  friend std::strong_ordering operator<=>(const ArchiveHold& left, const ArchiveHold& right) {
    return left.tie_fields() <=> right.tie_fields();
  }
};

// What the operator has set on a node.
struct NodeSettings {
  // Absent while the node applies a rule that the operator has not confirmed.
  std::optional<RetentionRule> confirmed_retention;
  // With those that only the node's cluster file lists.
  std::vector<ArchiveHold> archive_holds;
  config::SignedAccessList access_list;
  FENCELINE_FIELDS(confirmed_retention, archive_holds, access_list)
};

// The start of the retained history, without and with the rule.
struct RetentionEstimate {
  static constexpr wire::MessageType kType = wire::kFirstMemoryType + 41;
  uint64_t seek_key_before = 0;
  uint64_t seek_key_after = 0;
  // Of the last ConfirmRetention that the node knows.
  uint32_t confirmation_number = 0;
  std::optional<NodeSettings> settings;
  FENCELINE_FIELDS(seek_key_before, seek_key_after, confirmation_number, since<8>(settings))

  [[nodiscard]] uint64_t get_removed_count() const { return seek_key_after - seek_key_before; }
};

// Raises the hold of an archive to this position, or releases the latest hold of `mirror`.
struct SetArchiveHold {
  static constexpr FormatLevel kFirstFormat = 7;
  MirrorId mirror;
  uint64_t archive_number = 0;
  bool is_released = false;
  uint64_t generation = 0;
  uint64_t batch_count = 0;
  FENCELINE_FIELDS(mirror, archive_number, is_released, since<8>(generation), since<8>(batch_count))
};

// States that the node's disk was not rolled back. A restarted node whose disk was synced then
// votes without waiting for its peers, and is no longer unverified.
struct VoteFromDisk {
  // Also states, of a store that is a copy, that the original no longer exists.
  bool is_former_store_erased = false;
  FENCELINE_FIELDS(is_former_store_erased)
};

// Ends the node's part in its generation, for good. It then shows all that its disk holds to the
// operator, and serves nobody else until it enters generation `next_number` or a later one.
struct SealGeneration {
  uint64_t next_number = 0;
  // The generation in which the sender has seen the node. The node refuses in any other.
  std::optional<uint64_t> expected_number;
  FENCELINE_FIELDS(next_number, since<8>(expected_number))
};

// Installs a checkpoint of the kept history on a node that is sealed for `generation`.
struct CopyCheckpoint {
  uint64_t generation = 0;
  // The generation of the kept history. The node takes it, and stays sealed.
  config::SignedGeneration parent;
  CertifiedCheckpoint certified;
  ByteView state;
  FENCELINE_FIELDS(generation, parent, certified, state)
};

// Stores the next batches of the kept history after such a node's checkpoint. It is idempotent.
struct CopyBatches {
  uint64_t generation = 0;
  uint64_t first_batch = 0;
  // As in PackedRegisters.
  ByteView batches;
  FENCELINE_FIELDS(generation, first_batch, batches)
};

// Makes such a node vote in `generation`, from the checkpoint to which the copied batches lead.
struct EnterGeneration {
  config::SignedGeneration generation;
  Checkpoint checkpoint;
  ByteView state;
  // Of a promotion: where the node gets the older history. Its cluster file can be outdated.
  std::vector<StandbyMirror> site_mirrors;
  FENCELINE_FIELDS(generation, checkpoint, state, since<8>(site_mirrors))
};

// From a replica to a memory node, and from a memory node or a mirror to a connected mirror. The
// receiver applies an authentic list with a higher version than its own.
struct AccessListUpdate {
  static constexpr wire::MessageType kType = wire::kFirstMemoryType + 60;
  static constexpr FormatLevel kFirstFormat = 7;
  config::SignedAccessList list;
  FENCELINE_FIELDS(list)
};

struct OperatorRequest {
  static constexpr wire::MessageType kType = wire::kFirstMemoryType + 23;
  // A registry change must be a ReplaceNode. An ActivateFormat follows its entry in the log.
  std::variant<RetentionRule, VoteFromDisk, SealGeneration, CopyCheckpoint, CopyBatches,
               EnterGeneration, config::SignedRegistryChange, ConfirmRetention, SetArchiveHold,
               config::ActivateFormat, VoteWithoutStandby, AccessListUpdate>
      command;
  FENCELINE_FIELDS(command)
};

struct OperatorReply {
  static constexpr wire::MessageType kType = wire::kFirstMemoryType + 24;
  bool is_accepted = false;
  // The cause and remedy of a refusal.
  std::string message;
  FENCELINE_FIELDS(is_accepted, message)
};

// Everything that a replica, subscriber or operator receives from a memory node.
template <typename... Others>
using NodeMessageOr =
    std::variant<LogReport, TableReport, CheckpointReport, NodeChangesReport, WriteRefusal,
                 SummaryReply, ReadReply, CheckpointReply, HistoryReply, StateRequest,
                 OperatorReply, SyncReply, GenerationReport, PingReply, Others...>;
using NodeMessage = NodeMessageOr<>;
using OperatorNodeMessage = NodeMessageOr<RetentionEstimate>;

// Everything that they send to one.
using Request =
    std::variant<WriteRequest, EchoRequest, TermRequest, FenceRequest, WatchRequest, SummaryRequest,
                 ReadRequest, CheckpointRequest, HistoryRequest, TrimRequest, StateReply,
                 OperatorRequest, RetentionQuery, SyncRequest, PingRequest, StallReport,
                 ArchiveHold, StandbyContacts, config::PromotionRequest, AccessListUpdate>;

}  // namespace fenceline::memory
