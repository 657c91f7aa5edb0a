#include <chrono>
#include <string>
#include <utility>

#include "base/big_endian.h"
#include "cluster_fixture.h"
#include "storage/effects.h"

namespace tetherfs::replication {
namespace {

using namespace std::chrono_literals;

constexpr storage::RowKey kRow{.table = 9};

std::string encode_put() {
  std::string effects;
  storage::append_effect(effects, {storage::Effect::Type::kPut, kRow, "", "value"});
  return effects;
}

std::string encode_batch(const std::string& effects) {
  std::string bytes;
  append_big_endian(bytes, effects.size());
  return bytes + effects;
}

class EffectChannelTest : public ClusterTest {
 protected:
  void SetUp() override { start_cluster(); }

  GroupReplica& get_follower() { return cluster->get_replica(kServer3); }

  // Delivers `batch` for the entry after the follower's last one, as a leader does if it lags.
  void deliver_effects(std::string batch) {
    const proto::ReplicaStatus status = get_follower().get_status();
    proto::RaftMessage message;
    message.set_term(status.term());
    message.mutable_heartbeat_request();
    message.set_first_effects_index(status.last_index() + 1);
    message.set_effects(std::move(batch));
    get_follower().receive(kServer1, std::move(message));
  }

  void commit_on_follower() {
    ASSERT_TRUE(cluster->commit_commands(1));
    ASSERT_TRUE(cluster->wait_until([&] {
      return get_follower().get_applied_index() >= cluster->get_history().acknowledged_index;
    }));
  }

  bool has_applied_effects() { return get_follower().get_store().get(kRow, "").has_value(); }
};

TEST_F(EffectChannelTest, EffectsThatPrecedeTheirEntryAreApplied) {
  deliver_effects(encode_batch(encode_put()));
  commit_on_follower();
  EXPECT_TRUE(has_applied_effects());
}

TEST_F(EffectChannelTest, TruncatedEffectsAreIgnored) {
  const std::string effects = encode_put();
  for (std::size_t size = 1; size < effects.size(); ++size) {
    deliver_effects(encode_batch(effects).substr(0, size));
    commit_on_follower();
    deliver_effects(encode_batch(effects.substr(0, size)));
    commit_on_follower();
  }
  EXPECT_FALSE(has_applied_effects());
  expect_convergence();
}

TEST_F(EffectChannelTest, EffectsOfLostEntriesAreIgnoredAfterAForcedRecovery) {
  std::string batch;
  for (int entry_count = 0; entry_count < 8; ++entry_count) batch += encode_batch(encode_put());
  deliver_effects(batch);
  cluster->crash_server(kServer1);
  cluster->crash_server(kServer2);
  run_for(5s);

  proto::ForceRecoveryRequest request;
  *request.mutable_membership() = raft::make_membership({&kServer3, 1});
  request.mutable_membership()->set_recovery_term(get_follower().get_status().term() + 100);
  ASSERT_TRUE(get_follower().force_recovery(request));
  commit_on_follower();
  EXPECT_FALSE(has_applied_effects());
}

}  // namespace
}  // namespace tetherfs::replication
