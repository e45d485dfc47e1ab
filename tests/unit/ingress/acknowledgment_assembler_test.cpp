#include "ingress/acknowledgment_assembler.h"

#include "../sequencer/sequencer_fixture.h"

namespace fenceline::ingress {
namespace {

using namespace session::log_fixture;

class AcknowledgmentAssemblerTest : public sequencer::SequencerTest {
 protected:
  void on_entry(const session::EntryRecord& record) override {
    assembler.add_entry(record, {}, {});
  }

  AcknowledgmentAssembler assembler{context, 16};
};

TEST_F(AcknowledgmentAssemblerTest, ProgressOfAPeerEndsWithItsLink) {
  apply_entries({alice.make_move()});
  assembler.record_progress({1}, UINT64_MAX);
  assembler.record_progress({2}, UINT64_MAX);
  ASSERT_FALSE(assembler.is_waiting_for_macs());
  assembler.reset_progress({2});
  EXPECT_TRUE(assembler.is_waiting_for_macs());
}

}  // namespace
}  // namespace fenceline::ingress
