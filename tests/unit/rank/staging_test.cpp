#include "rank/staging.h"

#include <gmock/gmock.h>

#include <map>
#include <numeric>

#include "protocol/wire/parts.h"

namespace quorra::rank {
namespace {

using testing::ElementsAre;

wire::Values dense(study::ShardRange shards, uint32_t sequence, const std::vector<SlabIndex>& slabs,
                   const std::vector<uint32_t>& sizes) {
  return {shards, sequence, slabs, sizes, std::vector(sizes.size(), wire::Encoding::kDense)};
}

class StagingTest : public testing::Test {
 protected:
  void send(Token token, uint32_t sequence, study::ShardRange shards = {0, 2}) {
    staging.receive(
        token,
        dense(shards, sequence, {sequence}, std::vector<uint32_t>(shards.end - shards.first, 64)),
        Buffer::allocate(4 * layout.places[0].cells_in(shards)));
  }
  std::vector<Token> with_slots() const {
    std::vector<Token> tokens;
    for (Token token = 1; token < 10; ++token) {
      if (staging.slot_id(token) != 0) tokens.push_back(token);
    }
    return tokens;
  }

  const study::Layout layout{
      .places = {{.cells = 64, .shard_cells = 16}}, .fields = {{.steps = 2}}, .shard_count = 4};
  Staging staging{layout, 4 * layout.run_bytes({0, 2})};
};

TEST_F(StagingTest, RunningAttemptsLeaveRoomForOneThatSeals) {
  staging.allot({0, 1}, {.streaming = {1, 2, 3, 4, 5}});
  EXPECT_THAT(with_slots(), ElementsAre(1, 2, 3));
  staging.allot({0, 1}, {.sealed = {5}, .streaming = {1, 2, 3, 4, 5}});
  EXPECT_THAT(with_slots(), ElementsAre(1, 2, 3, 5));
}

TEST_F(StagingTest, ValuesOutliveAChangeOfPrimariesAndAFoldKeepsThemAfterEviction) {
  staging.allot({1, 2}, {.sealed = {1}});
  for (uint32_t slab = 0; slab < 2; ++slab) {
    const Buffer payload = Buffer::allocate(4 * layout.places[0].cells);
    for (size_t i = 0; i < payload.size(); ++i) payload.data()[i] = std::byte(10 * slab + i / 64);
    staging.receive(1, dense({0, 4}, slab, {slab}, {64, 64, 64, 64}), payload);
  }
  staging.allot({0, 2}, {.sealed = {1}});
  EXPECT_FALSE(staging.whole(1));
  staging.allot({2}, {.sealed = {1}});
  const RunValues values = staging.values(1, 2);
  staging.allot({2}, {});
  EXPECT_EQ(values.part(0)[0], std::byte{2});
  EXPECT_EQ(values.part(1)[63], std::byte{12});
}

TEST_F(StagingTest, TheFirstSealedAttemptsEvictTheYoungestButNeverTheProposal) {
  staging.allot({0, 1}, {.streaming = {1, 2, 3}});
  staging.allot({0, 1}, {.proposed = {3}, .sealed = {7, 8, 9, 3}, .streaming = {1, 2, 3}});
  EXPECT_THAT(with_slots(), ElementsAre(1, 3, 7, 8));
}

TEST_F(StagingTest, FoldedAttemptsMakeWayOnlyForSealedOnesAndNeverIfUnbuffered) {
  staging.allot({0, 1}, {.sealed = {1, 2, 3, 4}});
  staging.allot({0, 1}, {.streaming = {5, 6}, .folded = {1, 2, 3, 4}});
  EXPECT_THAT(with_slots(), ElementsAre(1, 2, 3, 4));
  staging.allot({0, 1}, {.unbuffered = {4}, .sealed = {5, 6, 7, 8}, .folded = {1, 2, 3, 4}});
  EXPECT_THAT(with_slots(), ElementsAre(4, 5, 6, 7));
}

TEST_F(StagingTest, TheBudgetHoldsWhenARankInheritsShards) {
  staging.allot({0, 1}, {.streaming = {1, 2, 3}});
  staging.allot({0, 1, 2, 3}, {.streaming = {1, 2, 3}});
  EXPECT_THAT(with_slots(), ElementsAre(1, 2));
}

TEST_F(StagingTest, AnAttemptIsWholeOnlyWithEverySlabOfEveryPrimaryShard) {
  staging.allot({0, 1}, {.streaming = {1}});
  send(1, 1);  // out of turn, from before an eviction
  send(1, 0);
  send(1, 0);
  EXPECT_FALSE(staging.whole(1));
  send(1, 1);
  EXPECT_TRUE(staging.whole(1));

  staging.allot({0, 1, 2}, {.streaming = {1}});
  EXPECT_FALSE(staging.whole(1));
  EXPECT_THAT(staging.wanted(1, {1, 4}),
              ElementsAre(testing::FieldsAre(1, 2), testing::FieldsAre(2, 0)));
}

TEST_F(StagingTest, ValuesOfTheWrongSizeAreRefused) {
  staging.allot({0, 1}, {.streaming = {1}});
  EXPECT_THROW(staging.receive(1, dense({0, 2}, 0, {0}, {64, 64}), Buffer::allocate(4)),
               CorruptData);
  EXPECT_THROW(staging.receive(1, dense({0, 2}, 0, {0}, {2, 2}), Buffer::allocate(4)), CorruptData);
}

TEST(StagedRun, ADryBinnedPartHasArrivedAndOneThatIsUnsoundOrMisnamedHasNot) {
  study::Layout layout{
      .places = {{.cells = 16, .shard_cells = 16}}, .fields = {{.steps = 1}}, .shard_count = 1};
  layout.fields[0].error = {.absolute = 0.01};
  StagedRun run(layout, 1, {0});
  const Buffer junk = Buffer::copy_of(Bytes(64, std::byte{0xff}));
  EXPECT_THROW(run.receive(dense({0, 1}, 0, {0}, {64}), junk), CorruptData);
  EXPECT_THROW(run.receive({{0, 1}, 0, {0}, {64}, {wire::Encoding::kBinned}}, junk), CorruptData);
  EXPECT_THROW(run.receive({{0, 1}, 0, {0}, {0}, {}}, {}), CorruptData);
  EXPECT_EQ(run.part(0, 0).data(), nullptr);
  run.receive({{0, 1}, 0, {0}, {0}, {wire::Encoding::kBinned}}, {});
  EXPECT_TRUE(run.whole());
  EXPECT_TRUE(StagedRun(run, {0}).whole());
  EXPECT_NE(run.part(0, 0).data(), nullptr);
  EXPECT_TRUE(run.part(0, 0).empty());
}

TEST_F(StagingTest, AFrameOfSlabsThatTheStudyCannotHaveIsRefused) {
  staging.allot({0}, {.streaming = {1}});
  const Buffer two = Buffer::allocate(128);
  EXPECT_THROW(staging.receive(1, dense({0, 1}, 0, {}, {}), {}), CorruptData);
  EXPECT_THROW(staging.receive(1, dense({0, 1}, 0, {0, 2}, {64, 64}), two), CorruptData);
  EXPECT_THROW(staging.receive(1, dense({0, 1}, 1, {0, 1}, {64, 64}), two), CorruptData);
  EXPECT_THROW(staging.receive(1, dense({0, 1}, UINT32_MAX, {0, 1}, {64, 64}), two), CorruptData);
  EXPECT_THROW(staging.receive(1, dense({0, 1}, 0, {0, 1}, {128}), two), CorruptData);
  EXPECT_THROW(staging.receive(1, dense({0, 1}, 0, {1, 1}, {64, 64}), two), CorruptData);
}

TEST_F(StagingTest, EachShardTakesFromAFrameTheSlabsThatItLacks) {
  staging.allot({0, 1}, {.sealed = {1}});
  send(1, 0, {0, 1});
  const Buffer payload = Buffer::allocate(4 * 64);
  for (size_t i = 0; i < payload.size(); ++i) payload.data()[i] = std::byte(i / 64);
  EXPECT_TRUE(staging.receive(1, dense({0, 2}, 0, {0, 1}, {64, 64, 64, 64}), payload));
  EXPECT_NE(staging.values(1, 0).part(0).data(), payload.data());
  EXPECT_EQ(staging.values(1, 1).part(0)[0], std::byte{1});
  EXPECT_EQ(staging.values(1, 0).part(1)[0], std::byte{2});
  EXPECT_EQ(staging.values(1, 1).part(1)[63], std::byte{3});
}

TEST_F(StagingTest, StagingMakesWayForALongEpochUnlessItsWholeBudgetWasAskedFor) {
  const uint64_t run = layout.run_bytes({0, 2});
  const auto staged = [&](uint64_t budget, size_t sealed) {
    Staging own{layout, budget * run, 11 * run};
    std::vector<Token> tokens(20);
    std::iota(tokens.begin(), tokens.end(), 1);
    own.allot({0, 1}, {.streaming = tokens});
    own.allot({0, 1}, {.sealed = {tokens.begin(), tokens.begin() + ptrdiff_t(sealed)},
                       .streaming = tokens});
    EXPECT_NE(own.slot_id(1), 0);
    return own.staged_bytes() / run;
  };
  EXPECT_EQ(staged(30, 2), 10) << "two runs often end together, and that evicts none";
  EXPECT_EQ(staged(30, 4), 8);
  EXPECT_EQ(staged(30, 16), 6);
  EXPECT_EQ(staged(11, 16), 11);
}

TEST_F(StagingTest, LongEpochsThatComeAndGoEvictNoRunAfterTheFirst) {
  Staging own{layout, 30 * layout.run_bytes({0, 2}), 11 * layout.run_bytes({0, 2})};
  const auto allot = [&](Token first, ptrdiff_t sealed) {
    std::vector<Token> tokens(20);
    std::iota(tokens.begin(), tokens.end(), first);
    own.allot({0, 1}, {.sealed = {tokens.begin(), tokens.begin() + sealed}, .streaming = tokens});
  };
  Token next = 1;
  for (; next < 100; next += 6) allot(next, 8), allot(next + 6, 0);
  EXPECT_EQ(own.evictions(), 0);
  while (++next < 140) allot(next, 1);
  EXPECT_EQ(own.staged_bytes(), 10 * layout.run_bytes({0, 2})) << "the slots must come back";
}

// One shard of a binned field. A test says how large each attempt is, in hundredths of the worst.
class UnevenStaging : public testing::Test {
 protected:
  static study::Layout binned_layout() {
    study::Layout layout{.places = {{.cells = 1 << 16, .shard_cells = 1 << 16}},
                         .fields = {{.steps = 1}},
                         .shard_count = 1};
    layout.fields[0].error = {.absolute = 0.01};
    return layout;
  }
  void announce(const std::vector<Token>& tokens, uint64_t hundredths) {
    for (const Token token : tokens)
      openings[token] = {
          .token = token, .shards = {0, 1}, .most_code_bytes = {worst * hundredths / 100}};
  }
  // Returns the attempts that then have slots.
  std::vector<Token> allot(Staging::Demand demand) {
    for (const auto& [token, opening] : openings) demand.openings.push_back(&opening);
    staging.allot({0}, demand);
    std::vector<Token> tokens;
    for (Token token = 1; token < 10; ++token) {
      if (staging.slot_id(token) != 0) tokens.push_back(token);
    }
    return tokens;
  }

  const study::Layout layout = binned_layout();
  const uint64_t worst = protocol::RunSizes(layout).most_room(0);
  Staging staging{layout, worst / 2};
  std::map<Token, wire::OpenStream> openings;
};

TEST_F(UnevenStaging, AnAttemptWaitsUntilItIsKnownToFitAndThenTakesOnlyWhatItMayNeed) {
  EXPECT_THAT(allot({.streaming = {1, 2, 3}}), ElementsAre());
  announce({1, 2, 3}, 40);
  EXPECT_THAT(allot({.streaming = {1, 2, 3}}), ElementsAre(1));
  announce({1, 2, 3}, 10);
  EXPECT_THAT(allot({.streaming = {1, 2, 3}}), ElementsAre(1, 2, 3));
  openings.clear();  // their links break
  EXPECT_THAT(allot({.sealed = {1, 2, 3}}), ElementsAre(1, 2, 3));
  EXPECT_LT(staging.staged_bytes(), worst * 31 / 100);
  EXPECT_EQ(staging.evictions(), 0);
}

TEST_F(UnevenStaging, NoSmallAttemptOvertakesALargeOneThatWaits) {
  announce({1, 3, 4}, 10), announce({2}, 45);
  EXPECT_THAT(allot({.sealed = {1, 2, 3}, .streaming = {4}}), ElementsAre(1));
  EXPECT_THAT(allot({.sealed = {2, 3}, .streaming = {4}, .folded = {1}}), ElementsAre(2));
}

TEST_F(UnevenStaging, AnAttemptThatIsOverTheWholeBudgetIsStagedAloneUntilItIsFolded) {
  announce({1, 3}, 10), announce({2}, 100);
  EXPECT_THAT(allot({.sealed = {1}, .streaming = {3, 2}}), ElementsAre(1, 3));
  EXPECT_THAT(allot({.sealed = {2}, .streaming = {3}}), ElementsAre(2));
  EXPECT_THAT(allot({.proposed = {2}, .sealed = {3, 2}}), ElementsAre(2));
  EXPECT_THAT(allot({.sealed = {3}, .folded = {2}}), ElementsAre(3));
}

TEST_F(UnevenStaging, MoreCodesThanWereAnnouncedAreRefused) {
  Bytes part;
  const std::vector<float> depths(16, 1);
  const protocol::PartFormats formats(layout);
  formats.codec(0)->encoder(false)->encode(layout.slab(0, 0), {{{0, 16}}},
                                           std::as_bytes(std::span(depths)).data(), part);
  const wire::Values values{{0, 1}, 0, {0}, {uint32_t(part.size())}, {wire::Encoding::kBinned}};
  openings[1] = {.token = 1, .shards = {0, 1}, .most_code_bytes = {part.size()}};
  openings[2] = {.token = 2, .shards = {0, 1}, .most_code_bytes = {part.size() - 1}};
  allot({.sealed = {1, 2}});
  EXPECT_TRUE(staging.receive(1, values, Buffer::copy_of(part)));
  EXPECT_THROW(staging.receive(2, values, Buffer::copy_of(part)), CorruptData);
  EXPECT_LT(staging.usual_share(), 0.01);
}

TEST_F(StagingTest, OnlyUnbufferedAttemptsMayUseTheWholeBudget) {
  Staging sparing{layout, 8 * layout.run_bytes({0, 2}), 2 * layout.run_bytes({0, 2})};
  sparing.allot({0, 1}, {.sealed = {1, 2, 3, 4}});
  EXPECT_EQ(sparing.staged_bytes(), 2 * layout.run_bytes({0, 2}));
  sparing.allot({0, 1}, {.unbuffered = {5, 6, 7, 8}, .sealed = {1, 2, 3, 4}});
  EXPECT_EQ(sparing.staged_bytes(), 6 * layout.run_bytes({0, 2}));
}

TEST_F(StagingTest, TheFoldIsToldOfStagedAttemptsInTheOrderInWhichTheyWillFinish) {
  staging.allot({0, 1}, {.streaming = {1, 2, 3, 4}});
  const uint64_t version = staging.foresight_version();
  staging.allot({0, 1}, {.streaming = {1, 2, 3, 4}});
  EXPECT_EQ(staging.foresight_version(), version);
  staging.allot({0, 1}, {.sealed = {3}, .streaming = {2, 3, 4}, .folded = {1}});
  EXPECT_NE(staging.foresight_version(), version);
  std::vector<Token> tokens;
  for (const RunValues& run : staging.foreseen(1)) tokens.push_back(run.token());
  EXPECT_THAT(tokens, ElementsAre(3, 2));
}

}  // namespace
}  // namespace quorra::rank
