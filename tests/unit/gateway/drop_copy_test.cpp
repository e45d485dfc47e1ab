// The content of a drop copy, and the position at which its index resumes.
#include <gtest/gtest.h>

#include "gateway/stream_table.h"

namespace fenceline::gateway {
namespace {

constexpr uint32_t kCopiedId = 1;
constexpr uint32_t kOtherId = 2;
constexpr uint32_t kEngineId = 9;

class DropCopyTest : public testing::Test {
 protected:
  void add_slot(DeliveredOrder order) {
    order.slot = table_.get_state().next_slot;
    table_.add_slot(order);
  }
  void add_message(uint32_t sender_id, uint32_t recipient_id) {
    add_slot({.client_id = sender_id, .is_void = true, .message = AddressedMessage{recipient_id}});
  }
  [[nodiscard]] uint64_t count_messages() const {
    return table_.get_end_number(make_stream_id(0, StreamKind::kDropCopy)) - 1;
  }

  StreamTable table_{{.engine_ids = {kEngineId}, .copied_client_ids = {kCopiedId}}, {}};
};

TEST_F(DropCopyTest, OmitsOtherClientsVoidSlotsAndMessagesOfNonEngines) {
  add_slot({.client_id = kOtherId, .is_permanent_number = true});
  add_slot({.client_id = kCopiedId, .is_void = true});
  add_message(kOtherId, kCopiedId);
  add_message(kCopiedId, kOtherId);
  add_message(kEngineId, kOtherId);
  table_.add_session_event({.client_id = kOtherId}, /*batch_number=*/1);
  EXPECT_TRUE(table_.take_update().streams.empty());

  add_slot({.client_id = kCopiedId});
  add_message(kEngineId, kCopiedId);
  table_.add_session_event({.client_id = kCopiedId}, /*batch_number=*/2);
  EXPECT_EQ(count_messages(), 3);
}

TEST_F(DropCopyTest, BatchOfAnEventIsCountedUnlessASlotFollows) {
  table_.add_session_event({.client_id = kCopiedId}, /*batch_number=*/5);
  table_.update_batch_count(4);
  EXPECT_EQ(table_.get_state().delivered_batch_count, 5);

  table_.add_session_event({.client_id = kCopiedId}, /*batch_number=*/6);
  add_slot({.client_id = kOtherId});
  table_.update_batch_count(5);
  EXPECT_EQ(table_.get_state().delivered_batch_count, 5);
}

}  // namespace
}  // namespace fenceline::gateway
