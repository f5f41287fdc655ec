#include "client/transport/sender.h"

#include <fmt/format.h>
#include <gmock/gmock.h>

#include <numeric>

#include "fake_server.h"
#include "protocol/wire/sparse.h"
#include "simulated/directory.h"

namespace quorra::client {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::SizeIs;

constexpr size_t kShardBytes = 256 << 10;

// Shards 2 to 5 of a study, of which `left` is first the primary of two and `right` of two.
struct Sending : testing::Test {
  void start(std::optional<uint64_t> keep_bytes = {}, uint32_t concurrency = 0) {
    sender.emplace(
        solver, solver, contacts, layout, wire::Routes{1, {{{0, 4}, "left"}, {{4, 8}, "right"}}},
        Sender::Options{7, {2, 6}, keep_bytes, [this](size_t n) { dropped += n; }, concurrency});
    world.run_for(100ms);
  }

  // The first and last bytes of each part tell its slab and shard. No value repeats.
  void add(std::initializer_list<SlabIndex> slabs) {
    for (const SlabIndex slab : slabs) {
      const Buffer values = Buffer::allocate(4 * kShardBytes);
      std::iota(reinterpret_cast<int*>(values.data()),
                reinterpret_cast<int*>(values.data()) + kShardBytes, 0);
      for (int shard = 2; shard < 6; ++shard) {
        const MutableBytes part = values.writable().subspan((shard - 2) * kShardBytes, kShardBytes);
        part.front() = part.back() = std::byte(10 * slab + shard);
      }
      sender->add({{slab, values}});
    }
  }

  // Each frame that `rank` gets in the next second, as "sequence:first byte-last byte".
  std::vector<std::string> frames(FakeServer& rank) {
    world.run_for(1s);
    std::vector<std::string> found;
    for (const auto& [values, payload] : rank.take<wire::Values>()) {
      EXPECT_EQ(payload.size(), (values.shards.end - values.shards.first) * kShardBytes);
      found.push_back(fmt::format("{}:{}-{}", values.sequence,
                                  static_cast<int>(payload.view().front()),
                                  static_cast<int>(payload.view().back())));
    }
    return found;
  }

  simulated::World world{1};
  simulated::Fabric fabric{world};
  simulated::Node solver{fabric, "solver"};
  FakeServer left{fabric, "left"}, right{fabric, "right"}, leader{fabric, "leader"};
  simulated::SimulatedContacts contacts{{"leader"}};
  study::Layout layout{.places = {{.cells = 8 * kShardBytes / 4, .shard_cells = kShardBytes / 4}},
                       .fields = {{.steps = 9}},
                       .shard_count = 8};
  std::optional<Sender> sender;
  size_t dropped = 0;
};

TEST_F(Sending, DryCellsHardlyTravelAndWetOnesArriveIntact) {
  start();
  std::vector<float> depths(kShardBytes);
  std::iota(depths.begin() + 65000, depths.begin() + 2 * 65536, 1.f);  // and so all of shard 3
  sender->add({{0, Buffer::copy_of(std::as_bytes(std::span(depths)))}});
  left.say(wire::Grant{{{2, 0}, {3, 0}}});
  world.run_for(1s);
  const auto sent = left.take<wire::Values>();
  ASSERT_THAT(sent, SizeIs(1));
  const auto& [values, payload] = sent[0];
  ASSERT_THAT(values.sizes, ElementsAre(testing::Lt(kShardBytes / 30), kShardBytes));
  EXPECT_THAT(values.encodings, ElementsAre(wire::Encoding::kSparse, wire::Encoding::kDense));
  Bytes scratch;
  const std::byte* first =
      protocol::expand_sparse(payload.view().first(values.sizes[0]), 65536, 4, scratch);
  EXPECT_EQ(std::memcmp(first, depths.data(), kShardBytes), 0);
  EXPECT_EQ(std::memcmp(payload.data() + values.sizes[0], &depths[65536], kShardBytes), 0);
}

TEST_F(Sending, SmallSlabsShareAFrameInWhichDoublesAreAligned) {
  layout.places.push_back({.cells = 33, .shard_cells = 16});  // one cell is in shard 2
  layout.fields.push_back({.steps = 3}), layout.fields.push_back({.steps = 3});
  layout.fields[1].place = layout.fields[2].place = 1;
  layout.fields[1].first_slab = 9, layout.fields[2].first_slab = 12;
  layout.fields[2].precision = estimator::Precision::kFloat64;
  const auto only = [](auto value) { return Buffer::copy_of(std::as_bytes(std::span(&value, 1))); };
  start();
  sender->add({{9, only(1.f)}, {12, only(2.)}, {10, only(3.f)}});
  add({0});
  sender->add({{13, only(4.)}});
  left.say(wire::Grant{{{2, 0}, {3, 0}}});
  world.run_for(1s);
  const auto sent = left.take<wire::Values>();
  ASSERT_THAT(sent, SizeIs(3));
  const auto& [values, payload] = sent[0];
  EXPECT_THAT(values.slabs, ElementsAre(9, 12, 10));
  EXPECT_THAT(values.sizes, ElementsAre(4, 0, 8, 0, 4, 0));
  Bytes expected;
  Encoder encoder(expected);
  encoder.put(1.f), encoder.put(uint32_t{0}), encoder.put(2.), encoder.put(3.f);
  EXPECT_TRUE(std::ranges::equal(payload.view(), expected));
  EXPECT_THAT(sent[1].first.slabs, ElementsAre(0));
  EXPECT_EQ(sent[2].first.sequence, 4);
}

TEST_F(Sending, ARunOfALargeStudyCallsNoRankUntilItIsDue) {
  start({}, 300);
  for (SlabIndex slab = 0; slab < 7; ++slab) {
    EXPECT_EQ(left.links, 0);
    world.run_for(20s);
    add({slab});
  }
  world.run_for(1s);
  const auto openings = left.take<wire::OpenStream>();
  ASSERT_THAT(openings, SizeIs(1));
  EXPECT_NEAR(std::get<0>(openings[0]).finishes_in_ms, 40000, 1000);
  EXPECT_EQ(leader.links, 0);
}

TEST_F(Sending, NothingGoesWithoutCreditAndNeighboursShareAFrame) {
  start();
  add({1, 2});
  EXPECT_THAT(frames(left), IsEmpty());
  left.say(wire::Grant{{{2, 0}, {3, 0}}});
  EXPECT_THAT(frames(left), ElementsAre("0:12-13", "1:22-23"));
  left.say(wire::Grant{});
  world.run_for(1s);
  add({3});
  EXPECT_THAT(frames(left), IsEmpty());
  EXPECT_EQ(leader.links, 0);
}

TEST_F(Sending, EvictedShardIsSentAgainFromWhatIsHeld) {
  start();
  left.say(wire::Grant{{{2, 0}, {3, 0}}});
  add({1, 2, 3});
  frames(left);
  left.say(wire::Grant{{{2, 2}, {3, 0}}});
  EXPECT_THAT(frames(left), ElementsAre("0:13-13", "1:23-23", "2:32-33"));
}

TEST_F(Sending, StalledPrimaryHoldsUpNoOther) {
  start();
  left.say(wire::Grant{{{2, 0}, {3, 0}}});
  right.say(wire::Grant{{{4, 0}, {5, 0}}});
  left.node.pause();
  add({1, 2, 3, 4, 5, 6, 7, 8});
  EXPECT_THAT(frames(right), SizeIs(8));
}

TEST_F(Sending, SilentPrimaryIsReplacedOnTheLeadersWord) {
  start();
  add({1});
  leader.answer = wire::Routes{2, {{{0, 8}, "right"}}};
  left.node.cut_power();
  world.run_for(2s);
  EXPECT_EQ(leader.links, 0);
  world.run_for(10s);  // too short for it to doubt the new routes as well
  EXPECT_EQ(leader.links, 1);
  right.say(wire::Grant{{{2, 0}, {3, 0}, {4, 0}, {5, 0}}});
  EXPECT_THAT(frames(right), ElementsAre("0:12-15"));
  world.run_for(60s);
  EXPECT_EQ(leader.links, 1);
}

TEST_F(Sending, OnlyNewerRoutesFromARankAreFollowed) {
  FakeServer heir(fabric, "heir");
  start();
  left.say(wire::Routes{1, {{{0, 8}, "heir"}}});
  world.run_for(1s);
  EXPECT_EQ(heir.links, 0);
  left.say(wire::Routes{2, {{{0, 8}, "heir"}}});
  world.run_for(1s);
  EXPECT_THAT(heir.take<wire::OpenStream>(), SizeIs(1));
  EXPECT_EQ(leader.links, 0);
}

TEST_F(Sending, DirectionsNeverBringOlderRoutesBack) {
  FakeServer heir(fabric, "heir");
  start();
  sender->follow({.routes = {0, {{{0, 8}, "heir"}}}});
  world.run_for(1s);
  EXPECT_EQ(heir.links, 0);
  sender->follow({.routes = {2, {{{0, 8}, "heir"}}}});
  world.run_for(1s);
  EXPECT_EQ(heir.links, 1);
}

TEST_F(Sending, KeeperIsSentTheShardsOfThisBlockUntilTheOrderChanges) {
  FakeServer keeper(fabric, "keeper");
  start();
  add({1, 2});
  const wire::HandOff order{{{"keeper", {0, 3, 7}}, {"left", {6}}}};
  sender->follow({.hand_off = order});
  world.run_for(1s);
  const auto openings = keeper.take<wire::OpenStream>();
  ASSERT_THAT(openings, SizeIs(1));
  EXPECT_THAT(openings[0].first.handoffs, ElementsAre(3));
  EXPECT_EQ(left.links, 1);

  sender->follow({.hand_off = order});
  keeper.say(wire::Grant{{{3, 0}}});
  EXPECT_THAT(frames(keeper), ElementsAre("0:13-13", "1:23-23"));
  EXPECT_EQ(keeper.links, 1);

  sender->follow({});
  keeper.say(wire::Grant{{{3, 0}}});
  EXPECT_THAT(frames(keeper), IsEmpty());
}

TEST_F(Sending, BrokenOrSenselessLinkIsRedialled) {
  start();
  left.hang_up();
  right.say(wire::Grant{{{7, 0}}});
  world.run_for(1s);
  EXPECT_THAT(left.take<wire::OpenStream>(), SizeIs(2));
  EXPECT_THAT(right.take<wire::OpenStream>(), SizeIs(2));
}

TEST_F(Sending, UnbufferedRunDropsOnlyWhatAllHaveAndGivesUpBlamelessIfThatIsLost) {
  start(4 * kShardBytes);
  left.say(wire::Grant{{{2, 0}, {3, 0}}});
  add({1, 2, 3});
  frames(left);
  EXPECT_EQ(dropped, 0);
  right.say(wire::Grant{{{4, 0}, {5, 0}}});
  frames(right);
  EXPECT_EQ(dropped, 2 * 4 * kShardBytes);

  left.say(wire::Grant{{{2, 1}, {3, 1}}});  // as if it had crossed the values on their way
  EXPECT_THAT(frames(left), IsEmpty());
  EXPECT_EQ(leader.links, 0);

  leader.answer = wire::Routes{1, {{{0, 4}, "left"}, {{4, 8}, "right"}}};
  left.hang_up();
  world.run_for(1s);
  left.say(wire::Grant{{{2, 0}, {3, 0}}});
  world.run_for(1s);
  const auto abandons = leader.take<wire::Abandon>();
  ASSERT_THAT(abandons, SizeIs(1));
  EXPECT_EQ(abandons[0].first.token, 7);
  EXPECT_FALSE(abandons[0].first.counts);
}

}  // namespace
}  // namespace quorra::client
