#include "coordinator/placement/targets.h"

#include <fmt/core.h>
#include <gmock/gmock.h>

#include <random>

#include "protocol/wire/routes.h"

namespace quorra::coordinator {
namespace {

class Ranks {
 public:
  explicit Ranks(uint32_t shards = 768) : ledger(shards) {}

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
  size_t balance(size_t rounds = SIZE_MAX) {
    for (size_t moves = 0; moves < 10 * ledger.shards();) {
      if (rounds-- == 0) return moves;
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
    for (ShardId shard = 0; shard < ledger.shards(); ++shard)
      most = std::max(most, ++counts[ledger.holders(shard)[0]]);
    return most;
  }
  bool on_separate_hosts() const {
    for (ShardId shard = 0; shard < ledger.shards(); ++shard) {
      const Holders& holders = ledger.holders(shard);
      if (ranks.at(holders[0]).host == ranks.at(holders[1]).host) return false;
    }
    return true;
  }

  // The most primaries that one rank would inherit from another.
  int largest_inheritance() const {
    std::map<std::pair<RankName, RankName>, int> counts;
    int most = 0;
    for (ShardId shard = 0; shard < ledger.shards(); ++shard)
      most = std::max(most, ++counts[{ledger.holders(shard)[0], ledger.holders(shard)[1]}]);
    return most;
  }
  // The most primaries that the ranks of one host would inherit from any rank that `fails`.
  int largest_inheritance_of_a_host(const std::function<bool(const RankName&)>& fails) const {
    std::map<std::string, int> counts;
    int most = 0;
    for (ShardId shard = 0; shard < ledger.shards(); ++shard) {
      const Holders& holders = ledger.holders(shard);
      if (fails(holders[0])) most = std::max(most, ++counts[ranks.at(holders[1]).host]);
    }
    return most;
  }
  // The links that one run needs, if it has a sender for each rank's home shards.
  size_t flows() const {
    std::set<std::pair<RankName, RankName>> links;
    for (ShardId shard = 0; shard < ledger.shards(); ++shard)
      links.emplace(ledger.home(shard), ledger.holders(shard)[0]);
    return links.size();
  }

  protocol::LedgerState ledger;
  TargetChooser::Candidates ranks;
};

struct TargetsTest : Ranks, testing::Test {};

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

TEST(Targets, ManyHostsShareTheWorkOfARankOrAHostThatFails) {
  for (const auto& [hosts, each] : {std::pair(4, 12), {12, 4}, {40, 12}}) {
    Ranks study(16 * hosts * each);
    for (int i = 0; i < hosts * each; ++i)
      study.add(fmt::format("rank-{}-{}", i / each, i % each), std::to_string(i / each));
    for (const protocol::Place& place : study.chooser().found()) study.ledger.apply({1, {place}});
    study.balance();
    int of_a_rank = 0, of_a_host = 0;
    for (const auto& [name, rank] : study.ranks) {
      const auto is_it = [&](const RankName& other) { return other == name; };
      const auto is_beside = [&](const RankName& other) {
        return study.ranks.at(other).host == rank.host;
      };
      of_a_rank = std::max(of_a_rank, study.largest_inheritance_of_a_host(is_it));
      if (name.ends_with("-0"))
        of_a_host = std::max(of_a_host, study.largest_inheritance_of_a_host(is_beside));
    }
    EXPECT_LE(of_a_rank, 16 / (hosts - 1) + 4) << hosts << " hosts";
    EXPECT_LE(of_a_host, 16 * each / (hosts - 1) + 6) << hosts << " hosts";
  }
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

TEST_F(TargetsTest, ABusyRankIsGivenNothingForBalance) {
  found(48, 48);
  balance();
  add("newcomer", "elsewhere");
  ranks["newcomer"].busy = true;
  EXPECT_EQ(balance(), 0);
}

// Ranks fail and return, one or two at a time, often before the moves after the last have ended.
TEST(Targets, BackupsStaySpreadAndShardsGoHomeThroughAnyHistory) {
  int worst = 0;
  for (uint32_t seed = 0; seed < 20; ++seed) {
    std::mt19937 dice(seed);
    Ranks study(8 * 16);
    study.found(8, 8);
    const auto bring_back = [&](uint32_t i) {
      study.add("rank-" + std::to_string(i), std::to_string(i));
    };
    for (int fault = 0; fault < 30; ++fault) {
      const uint32_t victims[] = {uint32_t(dice() % 8), uint32_t(dice() % 32)};
      for (uint32_t i : victims) study.lose("rank-" + std::to_string(i));
      study.balance(dice() % 4);
      for (uint32_t i : victims) {
        if (i < 8) bring_back(i);
      }
      for (uint32_t rounds = dice() % 10; rounds > 0; --rounds) {
        study.balance(1);
        worst = std::max(worst, study.largest_inheritance());
      }
    }
    study.balance();
    EXPECT_EQ(study.largest_inheritance(), 3) << "seed " << seed;
    EXPECT_EQ(study.flows(), 8) << "seed " << seed;
  }
  EXPECT_LE(worst, 8) << "even while it is out of balance";
}

// Unlike above, ranks leave for good and others join, so many blocks have no home to return to.
TEST(Targets, ARunNeedsFewFlowsAfterAnyHistory) {
  for (const auto& [losses, joins] :
       {std::pair(12, 12), {12, 0}, {24, 0}, {0, 12}, {0, 48}, {48, 48}}) {
    std::mt19937 dice(1);
    Ranks study;
    study.found(48, 48);
    for (int lost = 0, joined = 0; lost < losses || joined < joins; study.balance()) {
      if (int(dice() % (losses + joins - lost - joined)) < losses - lost) {
        study.lose(RankName(std::next(study.ranks.begin(), dice() % study.ranks.size())->first));
        ++lost;
      } else {
        const std::string number = std::to_string(48 + joined++);
        study.add("rank-" + number, number);
      }
    }
    // An even placement can need almost as many as the blocks and the ranks together.
    EXPECT_LE(study.flows(), 48 + study.ranks.size()) << losses << " lost, " << joins << " joined";
  }
}

TEST(Targets, BalancingEndsWhateverTheShape) {
  for (uint32_t seed = 0; seed < 200; ++seed) {
    std::mt19937 dice(seed);
    Ranks study(1 + dice() % 60);
    const uint32_t count = 2 + dice() % 7, hosts = 1 + dice() % count;
    study.found(count, hosts);
    for (int change = 0; change < 10; ++change) {
      const uint32_t i = dice() % (count + 3);
      const RankName name = "rank-" + std::to_string(i);
      if (!study.ranks.contains(name)) {
        study.add(name, std::to_string(i % hosts));
      } else if (study.ranks.size() > 2) {
        study.lose(name);
      }
      study.balance();
    }
  }
}

TEST_F(TargetsTest, ASecondHostGetsACopyOfEveryShard) {
  found(3, 1);
  add("newcomer", "elsewhere");
  balance();
  EXPECT_TRUE(on_separate_hosts());
  EXPECT_EQ(most_primaries(), ledger.shards() / 4);
}

TEST_F(TargetsTest, AHolderThatCannotBeReplacedKeepsItsPlace) {
  found(2, 2);
  lose("rank-0");
  EXPECT_THAT(ledger.holders(0), testing::ElementsAre("rank-1", "rank-0"));
}

TEST(Targets, WetShardsLeaveRanksThatHaveSpentKeptDiskAndDoNotComeBack) {
  Ranks study(8);
  study.found(4, 4);
  const auto report = [&] {
    for (auto& [name, rank] : study.ranks) {
      rank.kept_disk = 100, rank.kept_bytes.clear();
      for (const ShardId wet : {0, 1}) {
        if (study.ledger.holds(name, wet)) rank.kept_bytes[wet] = 60;
      }
    }
  };
  report();
  for (const auto& [shard, holders] : study.chooser().repair({}, {}))
    study.ledger.apply({1, {protocol::Place{shard, holders}}});
  report();
  study.balance();
  report();
  for (const auto& [name, rank] : study.ranks) EXPECT_EQ(rank.kept_bytes.size(), 1) << name;
  EXPECT_TRUE(study.on_separate_hosts());
}

}  // namespace
}  // namespace quorra::coordinator
