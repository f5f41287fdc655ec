#include "client/footprint.h"

#include <gtest/gtest.h>

#include <numeric>
#include <random>

#include "client/shuffle.h"
#include "protocol/wire/sparse.h"
#include "synthetic/thread_group.h"

namespace quorra::client {
namespace {

// Its first field is binned, and its second is not.
study::Layout layout_with_outside(uint64_t cells, uint32_t servers, double outside) {
  study::Layout layout{
      .places = {{.cells = cells}},
      .fields = {{.name = "a", .error = estimator::ErrorInUnits{0.01}}, {"b"}},
      .sources = {{.name = "a", .outside = outside}, {.name = "b", .outside = outside}}};
  layout.cut_into_shards(servers);
  return layout;
}

// Deals about a third of the stretches to random ranks. Each cell's value is its id.
void expect_parts_of_the_whole_block(uint32_t seed, float outside) {
  std::mt19937 random(seed);
  const uint64_t cells = 1 + random() % (seed % 2 ? 9000 : 90), longest = 1 << random() % 12;
  const study::Layout layout = layout_with_outside(cells, 1 + random() % 5, outside);
  std::vector<std::vector<int64_t>> partition(1 + random() % 5);
  std::vector<float> whole(cells, outside);
  for (uint64_t end = cells, first = 0; end > 0; end = first) {
    first = end - std::min(end, 1 + random() % longest);
    if (random() % 3 != 0) continue;
    std::vector<int64_t>& ids = partition[random() % partition.size()];
    for (uint64_t id = first; id < end; ++id) whole[ids.emplace_back(id)] = float(id);
  }
  synthetic::run_as_threads(partition.size(), [&](synthetic::Rank rank) {
    SolverGroup group(&rank.group);
    const Blocks blocks(layout, group.size());
    const study::ShardRange block = blocks.of(group.rank());
    const std::vector<int64_t>& ids = partition[group.rank()];
    Shuffle shuffle(group, layout, 0, blocks, ids);
    std::vector<double> values(ids.begin(), ids.end());
    values.push_back(outside);
    std::vector<float> present(shuffle.block_cells());
    EXPECT_FALSE(shuffle.pack(values.data(), present.data()));
    shuffle.complete(present.data());
    if (!shuffle.has_outside()) return;

    const study::Place& place = layout.places[0];
    const auto values_in = [&](study::ShardRange shards) {
      return std::as_bytes(
          std::span(whole).subspan(place.first_cell(shards.first), place.cells_in(shards)));
    };
    const auto partial = [&](SlabIndex slab) {
      return PartialBlock(layout, block, slab, shuffle.present(), std::as_bytes(std::span(present)),
                          shuffle.outside());
    };
    SlabCoder coder(layout, block);
    const SlabValues coded = partial(0).coded(coder), expected = coder.code(0, values_in(block));
    EXPECT_EQ(coded.starts, expected.starts);
    EXPECT_TRUE(std::ranges::equal(coded.values.view(), expected.values.view()));

    const SlabValues sparse = partial(1).sparse(Buffer::allocate(values_in(block).size()));
    Bytes scratch;
    for (ShardId shard = block.first; shard < block.end; ++shard) {
      const uint64_t* const start = &sparse.starts.at(shard - block.first);
      const ByteView part = sparse.values.view().subspan(start[0], start[1] - start[0]);
      EXPECT_TRUE(std::ranges::equal(
          part, protocol::make_sparse(values_in({shard, shard + 1}), 4, scratch)));
    }
  });
}

TEST(Footprint, GivesTheSamePartsAsAWholeRunWithThatValueOutside) {
  for (uint32_t seed = 0; seed < 100; ++seed) {
    SCOPED_TRACE(seed);
    expect_parts_of_the_whole_block(seed, seed % 4 < 2 ? 0 : -2.5F);
  }
}

}  // namespace
}  // namespace quorra::client
