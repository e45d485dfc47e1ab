// No key and nonce encrypt two messages.
#include <gmock/gmock.h>

#include "crypto/aead.h"
#include "simulation/promises.h"

namespace fenceline::simulation {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

class NonceScenario : public testing::Test {
 protected:
  void commit_order() {
    ASSERT_TRUE(simulation.wait_until_ready());
    ASSERT_EQ(simulation.get_client(0).submit_orders(1), 1U);
    ASSERT_TRUE(simulation.wait_until_ready());
  }

  Simulation simulation;
};

TEST_F(NonceScenario, MonitorReportsOnlyADifferentMessageWithTheSameKeyAndNonce) {
  const auto encrypt_byte = [](uint8_t secret, uint64_t nonce, uint8_t byte) {
    Bytes ciphertext(1 + crypto::kAeadTagBytes);
    crypto::AeadKey(crypto::Secret{secret}).encrypt(nonce, {}, Bytes{byte}, ciphertext);
  };
  encrypt_byte(1, 1, 'a');
  encrypt_byte(1, 1, 'a');
  encrypt_byte(1, 2, 'b');
  encrypt_byte(2, 1, 'b');
  EXPECT_THAT(simulation.get_history().get_violations(), IsEmpty());
  encrypt_byte(1, 1, 'b');
  EXPECT_THAT(simulation.get_history().get_violations(),
              ElementsAre(HasSubstr("same key and nonce")));
}

TEST_F(NonceScenario, EntriesOfOneSessionHaveDistinctNonces) {
  commit_order();
  commit_order();
  EXPECT_THAT(check_promises(simulation), IsEmpty());
}

// A cluster that lost its history gives a client the same session number again.
TEST_F(NonceScenario, RepeatedSessionNumberHasANewKey) {
  // The same seed yields the same keys. This simulation's monitor observes both.
  Simulation repetition;
  ASSERT_EQ(repetition.get_config().initial_client_keys,
            simulation.get_config().initial_client_keys);
  commit_order();
  repetition.get_random() = Random(2);
  repetition.get_client(0).restart();
  ASSERT_TRUE(repetition.wait_until_ready());
  ASSERT_EQ(repetition.get_client(0).submit_orders(2), 2U);
  EXPECT_THAT(check_promises(repetition), IsEmpty());
}

}  // namespace
}  // namespace fenceline::simulation
