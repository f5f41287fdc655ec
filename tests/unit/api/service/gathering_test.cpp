// What a viewer gets while ranks fail, and while other viewers hoard memory.
#include <gmock/gmock.h>

#include "api/service/answer_cache.h"
#include "simulated/node.h"
#include "study/timeouts.h"

namespace quorra::api {
namespace {

using simulated::Node;
using Status = wire::Answer::Status;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::SizeIs;

// Answers each Read with its shard's number, as one digit.
struct FakeRank {
  FakeRank(simulated::Fabric& fabric, const std::string& name) : node(fabric, name) {
    node.listen([this](std::unique_ptr<Link> link) {
      const size_t index = channels.size();
      const auto on_message = [this, index](wire::Message& message, Buffer) {
        if (auto* read = std::get_if<wire::Read>(&message)) answer(channels[index], *read);
      };
      channels.emplace_back(std::move(link), protocol::Channel::Handlers{on_message, [](auto&) {}});
    });
  }

  void answer(protocol::Channel& channel, const wire::Read& read) {
    ++reads;
    if (hung) return;
    const Task send = [this, &channel, read] {
      channel.send(wire::Answer{read.id, status, "it says no", {claimed_size}},
                   {Buffer::copy_of(bytes_of(std::to_string(read.shard)))});
    };
    delay == 0s ? send() : node.after(delay, send);
  }

  Node node;
  std::deque<protocol::Channel> channels;
  Status status = Status::kOk;
  uint32_t claimed_size = 1;
  int reads = 0;
  Duration delay{};
  bool hung = false;  // it still sends heartbeats
  Ticker heartbeat{node, 1s, [this] {
                     for (protocol::Channel& channel : channels) channel.send(wire::Alive{});
                   }};
};

// Its body starts with each shard's digit.
class DigitQuery : public Query {
 public:
  DigitQuery(size_t bytes, bool holds_states) : text_(bytes, '.'), holds_states_(holds_states) {}
  bool holds_states() const override { return holds_states_; }
  size_t memory(const Snapshot&) const override { return text_.size(); }
  std::vector<wire::Read> plan(const Snapshot&) override {
    return {{.shard = 0, .steps = {0}}, {.shard = 1, .steps = {0}}};
  }
  void take(size_t part, size_t, ByteView answer) override { text_[part] = text_of(answer)[0]; }
  Buffer finish() override { return Buffer::copy_of(bytes_of(text_)); }

 private:
  std::string text_;
  bool holds_states_;
};

struct Gathering : testing::Test {
  static constexpr size_t kBudget = 100;

  Gathering() { gatherer.learn(placement); }

  void ask(const std::string& question = "map", size_t bytes = 2) {
    Snapshot snapshot;
    snapshot.epoch = newest, snapshot.recent = true;
    answers.get(
        question, snapshot, std::make_unique<DigitQuery>(bytes, holds_states),
        [this](const http::Response& response) { responses.push_back(response); },
        [=, this] { node.after(1ms, [=, this] { ask(question, bytes); }); });
  }
  // Each one's body, or else its status.
  std::vector<std::string> outcomes_after(Duration time) {
    world.run_for(time);
    std::vector<std::string> outcomes;
    for (const http::Response& one : responses) {
      outcomes.emplace_back(one.payload ? text_of(one.payload->view()).substr(0, 2)
                                        : std::to_string(one.status));
    }
    return outcomes;
  }
  void move_every_shard_to_c() {
    placement = std::make_shared<Placement>(Placement{2, {{"c"}, {"c"}}});
  }

  simulated::World world{1};
  simulated::Fabric fabric{world};
  Node node{fabric, "service"};
  FakeRank a{fabric, "a"}, b{fabric, "b"}, c{fabric, "c"};
  std::shared_ptr<Placement> placement{new Placement{1, {{"a", "b"}, {"b", "a"}}}};
  std::set<Time> unreadable_since;
  Gatherer gatherer{node, node, [this] { gatherer.learn(placement); },
                    [this](const auto&, Time since) { unreadable_since.insert(since); }};
  Epoch newest = 1;
  bool holds_states = true;
  Task reclaim = [] {};
  AnswerCache answers{node, gatherer, kBudget, [this] { reclaim(); }};
  std::vector<http::Response> responses;
};

TEST_F(Gathering, ReadsWithManyWeightsGoOutAFewMegabytesAtATime) {
  a.delay = 100ms;
  const auto weighting = estimator::Weighting::of(std::vector(40'000, 1.0));
  bool is_done = false;
  gatherer.start({.parts = std::vector(200, wire::Read{.steps = {0}, .weighting = weighting}),
                  .take = [](auto...) {},
                  .done = [&](const auto& error) { is_done = !error; }});
  world.run_for(90ms);
  EXPECT_LT(a.reads * encode(weighting).size(), 10e6);
  world.run_for(10s);
  EXPECT_TRUE(is_done);
}

TEST_F(Gathering, BackupAnswersAtOnceForADeadPrimary) {
  a.node.kill();
  ask();
  EXPECT_THAT(outcomes_after(100ms), ElementsAre("01"));
}

TEST_F(Gathering, BackupAnswersForAFrozenPrimary) {
  a.node.pause();
  ask();
  EXPECT_THAT(outcomes_after(study::kRankSilence + 1s), ElementsAre("01"));
}

TEST_F(Gathering, OnlyTheFirstViewerWaitsForAFrozenPrimary) {
  a.node.pause();
  ask();
  world.run_for(study::kRankSilence + 1s);
  ask("another map");
  EXPECT_THAT(outcomes_after(100ms), SizeIs(2));

  a.node.resume();
  world.run_for(2s);
  a.reads = 0;
  ask("a third");
  world.run_for(100ms);
  EXPECT_EQ(a.reads, 1);
}

TEST_F(Gathering, OldEpochIsFoundThoughItsShardMovesBackDuringTheSearch) {
  move_every_shard_to_c();
  gatherer.learn(placement);
  c.status = b.status = Status::kGone;
  ask();
  gatherer.learn(std::make_shared<Placement>(Placement{3, {{"a"}, {"a"}}}));
  EXPECT_THAT(outcomes_after(1s), ElementsAre("01"));
}

TEST_F(Gathering, OldEpochIsFoundAtARankThatHeldItWhileNobodyRead) {
  placement = std::make_shared<Placement>(
      Placement{3, {{"b"}, {"b"}}, {{"a", "a"}, {"b", "b"}, {"c", "c"}}});
  gatherer.learn(placement);
  a.status = b.status = Status::kGone;
  ask();
  EXPECT_THAT(outcomes_after(1s), ElementsAre("01"));
}

TEST_F(Gathering, RankWithAHungDiskHoldsUpNoViewerOnceItsShardsHaveMoved) {
  a.hung = true;
  for (; newest <= AnswerCache::kMostRecentEpochs; ++newest) ask();
  world.run_for(20s);
  move_every_shard_to_c();
  gatherer.learn(placement);
  ask();
  EXPECT_THAT(outcomes_after(1s), ElementsAre("01", "01", "01"));
}

TEST_F(Gathering, BackupAnswersForAPrimaryWhoseDiskHangsAndOnlyTheFirstViewerWaits) {
  a.hung = true;
  ask();
  EXPECT_THAT(outcomes_after(study::kGatherElsewhereAfter + 1s), ElementsAre("01"));
  ask("another map");
  EXPECT_THAT(outcomes_after(100ms), ElementsAre("01", "01"));
}

TEST_F(Gathering, SlowHolderIsAskedOnceAndAwaitedWhateverTheOtherSays) {
  a.delay = 1min;
  for (const Status status : {Status::kUnavailable, Status::kGone}) {
    b.status = status;
    a.reads = 0;
    ++newest;
    responses.clear();
    ask();
    EXPECT_THAT(outcomes_after(a.delay + 1s), ElementsAre("01"));
    EXPECT_EQ(a.reads, 2) << "once for each shard";
  }
}

TEST_F(Gathering, BusyRankThatLetsQuickReadsOvertakeIsNotPassedOver) {
  gatherer.learn(placement = std::make_shared<Placement>(Placement{2, {{"a", "b"}, {"a", "b"}}}));
  for (const Duration delay : {3s, 6s, 9s, 0s}) {
    a.delay = delay;
    ask(std::to_string(delay.count()));
    world.run_for(100ms);
  }
  EXPECT_THAT(outcomes_after(10s), SizeIs(4));
  EXPECT_EQ(b.reads, 0);
}

TEST_F(Gathering, ReadThatOnlyAHungRankCanAnswerIsRefusedInTheEnd) {
  a.hung = true;
  b.node.kill();
  ask();
  ASSERT_THAT(outcomes_after(3min), ElementsAre("503"));
  EXPECT_THAT(responses[0].text, HasSubstr("its disk may hang"));
}

TEST_F(Gathering, ReadThatIsOnlyVerySlowIsAwaitedWhenItIsAskedAgain) {
  a.delay = 10min;
  b.node.kill();
  ask();
  world.run_for(a.delay + 1s);
  responses.clear();
  ask("again");
  EXPECT_THAT(outcomes_after(a.delay + 1s), ElementsAre("01"));
}

TEST_F(Gathering, PartThatIsAnsweredTwiceDoesNotStandInForAnother) {
  gatherer.learn(std::make_shared<Placement>(Placement{2, {{"a", "b"}, {"c"}}}));
  a.delay = 10s;
  c.delay = 30s;
  ask();
  EXPECT_THAT(outcomes_after(31s), ElementsAre("01"));
}

TEST_F(Gathering, RequestOutlastsAFailover) {
  a.node.kill();
  b.status = Status::kUnavailable;
  ask();
  world.run_for(study::kGatherTimeout / 2);
  move_every_shard_to_c();
  EXPECT_THAT(outcomes_after(1s), ElementsAre("01"));
}

TEST_F(Gathering, LeaderIsBlamedOnlyIfNoHolderCanBeHeard) {
  a.node.pause();
  b.status = Status::kUnavailable;
  ask();
  EXPECT_THAT(outcomes_after(20s), ElementsAre("503"));
  EXPECT_THAT(unreadable_since, SizeIs(0));

  b.node.pause();
  ask();
  world.run_for(20s);
  EXPECT_THAT(unreadable_since, SizeIs(1));
}

TEST_F(Gathering, ShardWithNoCopyGivesNoPartOfTheMap) {
  gatherer.learn(std::make_shared<Placement>(Placement{2, {{"a"}, {"b"}}}));
  b.node.kill();
  ask();
  ASSERT_THAT(outcomes_after(study::kGatherTimeout + 1s), ElementsAre("503"));
  EXPECT_THAT(responses[0].text, HasSubstr("shard 1"));
}

TEST_F(Gathering, EpochIsGoneOnlyOnceEveryHolderSaysSo) {
  a.status = Status::kGone;
  ask();
  world.run_for(1s);
  b.status = Status::kGone;
  ++newest;
  ask();
  EXPECT_THAT(outcomes_after(1s), ElementsAre("01", "410"));
}

TEST_F(Gathering, EpochIsGoneIfEveryCopyOfItStaysDamaged) {
  a.status = b.status = Status::kUnreadable;
  ask();
  world.run_for(study::kGatherTimeout / 2);
  b.status = Status::kOk;
  world.run_for(2s);
  b.status = Status::kUnreadable;
  ++newest;
  ask();
  EXPECT_THAT(outcomes_after(study::kGatherTimeout + 1s), ElementsAre("01", "410"));
}

TEST_F(Gathering, EpochFromBeforeAMoveIsReadFromThoseThatHeldItThen) {
  move_every_shard_to_c();
  gatherer.learn(placement);
  c.status = Status::kGone;
  a.node.kill();
  ask();
  world.run_for(1s);
  b.status = Status::kUnavailable;  // it has deleted its copies
  ++newest;
  ask();
  EXPECT_THAT(outcomes_after(1s), ElementsAre("01", "410"));
}

TEST_F(Gathering, FormerHolderIsFoundAgainAfterARestartAtAnotherAddress) {
  gatherer.learn(std::make_shared<Placement>(Placement{2, {{"c"}, {"c"}}, {{"rank-0", "a"}}}));
  c.status = b.status = Status::kGone;
  a.node.kill();
  const FakeRank restarted{fabric, "d"};
  gatherer.learn(std::make_shared<Placement>(Placement{3, {{"c"}, {"c"}}, {{"rank-0", "d"}}}));
  ask();
  EXPECT_THAT(outcomes_after(1s), ElementsAre("01"));
}

TEST_F(Gathering, FirstHoldersAreRememberedThroughManyMoves) {
  for (uint64_t version = 2; version < 20; ++version) {
    const Address retired = "retired-" + std::to_string(version);
    gatherer.learn(std::make_shared<Placement>(Placement{version, {{retired, "c"}, {"c"}}}));
  }
  gatherer.learn(std::make_shared<Placement>(Placement{20, {{"c"}, {"c"}}}));
  c.status = Status::kGone;
  ask();
  EXPECT_THAT(outcomes_after(1s), ElementsAre("01"));
}

TEST_F(Gathering, FormerHolderWithAHungDiskIsNotAwaitedForEver) {
  move_every_shard_to_c();
  gatherer.learn(placement);
  c.status = Status::kGone;
  a.hung = true;
  ask();
  EXPECT_THAT(outcomes_after(30s), ElementsAre("01"));
}

TEST_F(Gathering, MalformedAnswerIsNeverPassedOn) {
  a.claimed_size = 2;
  ask();
  EXPECT_THAT(outcomes_after(1s), ElementsAre("503"));
}

TEST_F(Gathering, ViewersOfOneEpochShareOneGatheringAndTheNextEpochGetsItsOwn) {
  ask();
  ask();
  world.run_for(1s);
  ask();
  world.run_for(1s);
  EXPECT_EQ(a.reads, 1);
  ++newest;
  ask();
  EXPECT_THAT(outcomes_after(1s), ElementsAre("01", "01", "01", "01"));
  EXPECT_EQ(a.reads, 2);
}

TEST_F(Gathering, UnsentAnswersCountAgainstTheBudgetUntilTheyAreReclaimed) {
  ask("hoarded", 80);
  world.run_for(1s);
  ask("large", 80);
  ask("small", 10);
  ASSERT_EQ(outcomes_after(1s).size(), 2);
  EXPECT_EQ(answers.counts().bytes, 90);
  reclaim = [this] { responses.clear(); };
  EXPECT_THAT(outcomes_after(1s), ElementsAre("01"));
  responses.clear();
  world.run_for(10s);
  EXPECT_EQ(answers.counts().bytes, 0);
}

TEST_F(Gathering, ViewersOfASlowRankHoldFewOfItsStatesAndThenShareTheNewest) {
  a.node.pause();
  for (; newest <= 10; ++newest) ask();
  world.run_for(2s);
  EXPECT_EQ(b.reads, AnswerCache::kMostRecentEpochs);
  a.node.resume();
  EXPECT_EQ(outcomes_after(100ms), std::vector<std::string>(10, "01"));
  EXPECT_EQ(b.reads, AnswerCache::kMostRecentEpochs + 1);
}

TEST_F(Gathering, QueriesThatHoldNoStatesNeitherWaitForEarlierEpochsNorHoldUpLaterOnes) {
  a.delay = 2s;
  holds_states = false;
  for (; newest <= 5; ++newest) ask();
  holds_states = true;
  for (; newest <= 5 + AnswerCache::kMostRecentEpochs; ++newest) ask();
  world.run_for(100ms);
  a.delay = 0s;
  holds_states = false;
  ask();
  EXPECT_THAT(outcomes_after(100ms), ElementsAre("01"));
  EXPECT_EQ(a.reads, 6 + AnswerCache::kMostRecentEpochs);
}

}  // namespace
}  // namespace quorra::api
