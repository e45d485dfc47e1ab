// "equivocate". As the leader, writes two different, valid versions of each batch to two parts of
// the memory nodes. In any role, echoes to each node whatever that node holds, which confirms both
// versions of an accomplice and vouches for prefixes that are not decided.
#include "faulty/lie.h"
#include "faulty/log_rewriting.h"

namespace fenceline::faulty {
namespace {

// Reverses the order of the ingresses, so the same orders get other slots, and changes the time.
Bytes make_second_version(uint64_t index, ByteView value) {
  std::optional<EditableBatch> batch = EditableBatch::decode_register(value);
  if (index == 0 || !batch || batch->bundles.empty()) {
    return copy_bytes(value);
  }
  batch->header.timestamp += Duration(1);
  std::ranges::stable_sort(batch->bundles, std::greater(), &session::Bundle::ingress);
  // The first bundle also has its clients reversed.
  std::vector<session::Entry> entries;
  Bytes run;
  if (session::decode_entries(batch->bundles.front().entries, entries)) {
    std::ranges::stable_sort(entries, std::greater(), &session::Entry::client);
    for (const session::Entry& entry : entries) {
      session::append_entry(run, entry);
    }
    batch->bundles.front().entries = run;
  }
  return batch->encode_register();
}

class Equivocation final : public Lie {
 public:
  using Lie::Lie;

  void filter_incoming(wire::LinkId link, Principal peer, ByteView frame) override {
    const auto report = decode_frame<memory::LogReport>(frame);
    if (peer.role == Role::kMemoryNode && report && report->run.get_count() > 0) {
      const memory::LogRun& run = report->run;
      send_lie(link, memory::EchoRequest{{run.epoch, run.first_index + run.get_count(),
                                          run.get_digest(run.get_count() - 1)}});
    }
    deliver_frame(link, frame);
  }

  void filter_outgoing(wire::LinkId link, Principal peer, ByteView frame) override {
    const auto write = decode_frame<memory::WriteRequest>(frame);
    if (write && gets_second_version(peer.index, write->epoch)) {
      count_lie();
      send_frame(link, rewrite_registers(*write, make_second_version));
    } else if (!decode_frame<memory::EchoRequest>(frame)) {
      send_frame(link, frame);
    }
  }

 private:
  // Each epoch splits the nodes anew, into two parts that are not empty.
  bool gets_second_version(uint32_t node_index, Epoch epoch) {
    if (split_epoch_ != epoch) {
      split_epoch_ = epoch;
      node_mask_ = 1 + draw_below((1U << get_context().config.get_memory_node_count()) - 2);
    }
    return (node_mask_ >> node_index) % 2 == 1;
  }

  std::optional<Epoch> split_epoch_;
  uint64_t node_mask_ = 0;
};

}  // namespace

std::unique_ptr<Lie> make_equivocation(LieContext& context) {
  return std::make_unique<Equivocation>(context);
}

}  // namespace fenceline::faulty
