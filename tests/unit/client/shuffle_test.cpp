#include "client/shuffle.h"

#include <gtest/gtest.h>

#include <numeric>
#include <random>

#include "client/coding_threads.h"
#include "synthetic/thread_group.h"

namespace quorra::client {
namespace {

using Partition = std::vector<std::vector<int64_t>>;

study::Layout layout_of(uint64_t cells, uint32_t servers) {
  study::Layout layout{.places = {{.cells = cells}},
                       .fields = {{"a"}, {"b", estimator::Precision::kFloat64}}};
  layout.cut_into_shards(servers);
  return layout;
}

// Deals stretches of up to `longest` cells to random ranks, some with a ghost cell after them.
Partition random_partition(std::mt19937& random, uint64_t cells, int ranks, uint64_t longest) {
  std::vector<std::vector<int64_t>> stretches;
  for (uint64_t cell = 0; cell < cells;) {
    auto& stretch = stretches.emplace_back(std::min(cells - cell, 1 + random() % longest));
    for (int64_t& id : stretch) id = cell++;
    if (random() % 4 == 0) stretch.push_back(-1);
  }
  std::ranges::shuffle(stretches, random);
  Partition partition(ranks);
  for (const auto& stretch : stretches) {
    std::ranges::copy(stretch, std::back_inserter(partition[random() % ranks]));
  }
  return partition;
}

template <class From, class To>
void expect_block_in_order(Shuffle& shuffle, const std::vector<int64_t>& ids, uint64_t first_cell,
                           uint64_t cells, From ghost) {
  std::vector<From> values;
  for (const int64_t id : ids) values.push_back(id < 0 ? ghost : id);
  std::vector<To> block(cells), expected(cells);
  std::iota(expected.begin(), expected.end(), first_cell);
  EXPECT_FALSE(shuffle.pack(values.data(), block.data()));
  shuffle.complete(block.data());
  EXPECT_EQ(block, expected);
}

void expect_shuffled(const study::Layout& layout, const Partition& partition, bool may_exchange) {
  synthetic::run_as_threads(partition.size(), [&](synthetic::Rank rank) {
    if (!may_exchange) rank.group.exchange = nullptr;
    SolverGroup group(&rank.group);
    const Blocks blocks(layout, group.size());
    const study::ShardRange block = blocks.of(group.rank());
    const std::vector<int64_t>& ids = partition[group.rank()];
    Shuffle shuffle(group, layout, 0, blocks, ids);
    const uint64_t first = layout.places[0].first_cell(block.first);
    for (const float ghost : {-1.f, NAN, -1.f}) {
      expect_block_in_order<double, float>(shuffle, ids, first, layout.places[0].cells_in(block),
                                           ghost);
      expect_block_in_order<float, double>(shuffle, ids, first, layout.places[0].cells_in(block),
                                           ghost);
    }
  });
}

TEST(Shuffle, AnyPartitionBecomesBlocksInCellOrder) {
  for (uint32_t seed = 0; seed < 200; ++seed) {
    SCOPED_TRACE(seed);
    std::mt19937 random(seed);
    const study::Layout layout = layout_of(1 + random() % (seed % 2 ? 5000 : 50), 1 + random() % 5);
    const int ranks = 1 + random() % 9;
    expect_shuffled(
        layout, random_partition(random, layout.places[0].cells, ranks, 1 << random() % 13), true);
  }
}

TEST(Shuffle, SoDoesOneOfBlocksThatAreWrittenPastTheCache) {
  std::mt19937 random(1);
  const study::Layout layout = layout_of(50'003, 2);
  for (const int ranks : {1, 2, 5}) {
    for (const uint64_t longest : {1, 20, 32})
      expect_shuffled(layout, random_partition(random, 50'003, ranks, longest), true);
  }
  for (const int ordered : {33, 34, 35}) {  // the scattered ones then begin within a vector
    std::vector<int64_t> ids(50'003);
    std::iota(ids.begin(), ids.end(), 0);
    std::shuffle(ids.begin() + ordered, ids.end(), random);
    expect_shuffled(layout, {ids}, false);
  }
}

// One rank with all the cells of a binned field, which has enough of them for several threads.
class CodedAsRead : public testing::TestWithParam<std::tuple<uint64_t, unsigned>> {
 protected:
  static study::Layout binned_layout() {
    study::Layout layout{.places = {{.cells = 150'001}},
                         .fields = {{.name = "a", .steps = 4, .error = {{.absolute = 0.01}}}}};
    layout.cut_into_shards(2);
    return layout;
  }

  CodedAsRead() { coder.use(coding_threads(std::get<1>(GetParam()))); }

  // Floats, of which a stretch that moves from step to step is dry.
  std::vector<double> values_at(uint32_t step) const {
    std::vector<double> values;
    for (const int64_t id : ids)
      values.push_back(id < 0 ? -1 : id / 5000 % 3 == step % 2 ? 0 : (id % 977 + step) / 64.0);
    return values;
  }
  std::optional<Shuffle::BadValue> code(const std::vector<double>& values, uint32_t step) {
    coded = {step};
    return shuffle.code<float>(values.data(), coder, coded);
  }

  const study::Layout layout = binned_layout();
  std::mt19937 random{1};
  const std::vector<int64_t> ids = random_partition(random, 150'001, 1, std::get<0>(GetParam()))[0];
  SolverGroup group{nullptr};
  const Blocks blocks{layout, 1};
  Shuffle shuffle{group, layout, 0, blocks, ids};
  SlabCoder coder{layout, blocks.of(0)};
  SlabValues coded;
};

TEST_P(CodedAsRead, GivesThePartsOfTheWholeBlock) {
  ASSERT_TRUE(shuffle.is_local());
  SlabCoder plain(layout, blocks.of(0));
  for (uint32_t step = 0; step < 4; ++step) {
    std::vector<double> values = values_at(step);
    if (step >= 2) std::ranges::replace(values, -1, NAN);  // the ghosts'
    EXPECT_FALSE(code(values, step));
    EXPECT_FALSE(shuffle.rounded());
    std::vector<float> block(shuffle.block_cells());
    EXPECT_FALSE(shuffle.pack(values.data(), block.data()));
    const SlabValues expected = plain.code(step, std::as_bytes(std::span(block)));
    EXPECT_EQ(coded.starts, expected.starts);
    EXPECT_TRUE(std::ranges::equal(coded.values.view(), expected.values.view()));
  }
}

TEST_P(CodedAsRead, NoticesOneValueThatIsRoundedOrBad) {
  std::vector<double> values = values_at(0);
  double& one = values[std::ranges::find(ids, 149'000) - ids.begin()];
  one = 0.1;
  EXPECT_FALSE(code(values, 0));
  EXPECT_TRUE(shuffle.rounded());
  one = 1e300;
  EXPECT_EQ(code(values, 1).value_or(Shuffle::BadValue()).cell, 149'000);
}

INSTANTIATE_TEST_SUITE_P(StretchesAndThreads, CodedAsRead,
                         testing::Combine(testing::Values<uint64_t>(1, 100, 40'000),
                                          testing::Values(1U, 3U)));

TEST(CodingThreads, PassOnAFailureOnceAllTheWorkHasEnded) {
  std::atomic<size_t> done = 0;
  const auto work = [&](size_t index) { index == 2 ? throw std::bad_alloc() : ++done; };
  EXPECT_THROW(coding_threads(4).share(100, work), std::bad_alloc);
  EXPECT_EQ(done, 99);
}

TEST(Shuffle, RanksThatHoldTheirBlocksExchangeNothing) {
  const study::Layout layout = layout_of(5000, 2);
  Partition partition(4);
  for (int64_t cell = layout.places[0].cells - 1; cell >= 0; --cell) {
    partition[Blocks(layout, 4).rank_for(layout.places[0].shard_of(cell))].push_back(cell);
  }
  expect_shuffled(layout, partition, false);
}

}  // namespace
}  // namespace quorra::client
