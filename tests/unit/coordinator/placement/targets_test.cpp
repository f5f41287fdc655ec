#include "coordinator/placement/targets.h"

#include <gmock/gmock.h>

#include "protocol/wire/routes.h"

namespace quorra::coordinator {
namespace {

class TargetsTest : public testing::Test {
 protected:
  void add(const RankName& name, const std::string& host) {
    ranks[name].host = host;
    ledger.apply({1, {protocol::Register{{.name = name, .address = name, .host = host}}}});
  }
  void found(uint32_t count, uint32_t hosts) {
    for (uint32_t i = 0; i < count; ++i)
      add("rank-" + std::to_string(i), std::to_string(i % hosts));
    for (const protocol::Place& place : chooser().found()) ledger.apply({1, {place}});
  }
  // Returns the most copies that any one rank had to receive.
  int lose(const RankName& name) {
    ranks.erase(name);
    std::map<RankName, int> received;
    int most = 0;
    for (const auto& [shard, holders] : chooser().repair({}, {name})) {
      for (const RankName& rank : holders) {
        if (!ledger.holds(rank, shard)) most = std::max(most, ++received[rank]);
      }
      ledger.apply({1, {protocol::Place{shard, holders}}});
    }
    return most;
  }
  // Returns the number of moves.
  size_t balance() {
    for (size_t moves = 0; moves < 10 * kShards;) {
      const auto round = chooser().balance();
      if (round.empty()) return moves;
      for (const auto& [shard, holders] : round)
        ledger.apply({1, {protocol::Place{shard, holders}}});
      moves += round.size();
    }
    ADD_FAILURE() << "balancing never ends";
    return 0;
  }
  TargetChooser chooser() const { return {ledger, ranks, 2}; }
  int most_primaries() const {
    std::map<RankName, int> counts;
    int most = 0;
    for (ShardId shard = 0; shard < kShards; ++shard)
      most = std::max(most, ++counts[ledger.holders(shard)[0]]);
    return most;
  }
  bool on_separate_hosts() const {
    for (ShardId shard = 0; shard < kShards; ++shard) {
      const Holders& holders = ledger.holders(shard);
      if (ranks.at(holders[0]).host == ranks.at(holders[1]).host) return false;
    }
    return true;
  }

  static constexpr uint32_t kShards = 768;
  protocol::LedgerState ledger{kShards};
  TargetChooser::Candidates ranks;
};

TEST_F(TargetsTest, AStudyBeginsContiguousEvenAndOnSeparateHosts) {
  found(48, 12);
  EXPECT_EQ(protocol::routes_of(ledger).routes.size(), 48);
  EXPECT_TRUE(on_separate_hosts());
  EXPECT_EQ(most_primaries(), 16);
  EXPECT_LT(balance(), 8);
}

TEST_F(TargetsTest, ManyRanksShareTheWorkOfOneThatFails) {
  found(48, 48);
  lose("rank-7");
  EXPECT_FALSE(ledger.loads().contains("rank-7"));
  EXPECT_EQ(most_primaries(), 17);
}

TEST_F(TargetsTest, CommitsDoNotWaitForAnEmptyRankToTakeEveryLostCopy) {
  found(48, 48);
  add("newcomer", "elsewhere");
  EXPECT_LE(lose("rank-7"), 2);
}

TEST_F(TargetsTest, ARankThatComesBackGetsItsOwnShards) {
  found(48, 48);
  lose("rank-7");
  balance();
  add("rank-7", "7");
  balance();
  EXPECT_EQ(protocol::routes_of(ledger).routes.size(), 48);
}

TEST_F(TargetsTest, ASecondHostGetsACopyOfEveryShard) {
  found(3, 1);
  add("newcomer", "elsewhere");
  balance();
  EXPECT_TRUE(on_separate_hosts());
  EXPECT_EQ(most_primaries(), kShards / 4);
}

TEST_F(TargetsTest, AHolderThatCannotBeReplacedKeepsItsPlace) {
  found(2, 2);
  lose("rank-0");
  EXPECT_THAT(ledger.holders(0), testing::ElementsAre("rank-1", "rank-0"));
}

}  // namespace
}  // namespace quorra::coordinator
