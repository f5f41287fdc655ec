#include "client/transport/slab_coder.h"

#include <gmock/gmock.h>

#include <random>

#include "client/transport/spiller.h"
#include "simulated/disk.h"
#include "simulated/node.h"

namespace quorra::client {
namespace {

// A rough bed under water that rises by a centimetre a step. It is dry at the first two steps, and
// the last shard always is.
struct Coding : testing::Test {
  static study::Layout binned_layout() {
    study::Layout layout{.places = {{.cells = 3 * kCells}},
                         .fields = {{.name = "depth", .steps = kSteps}}};
    layout.fields[0].error = {.absolute = 0.01};
    layout.estimator.percentiles = {50};
    layout.cut(kCells, 1);
    return layout;
  }
  static SlabValues code(SlabCoder& by, uint32_t step) {
    std::mt19937 random(1);
    std::vector<float> depths(3 * kCells);
    for (uint32_t cell = 0; step >= 2 && cell < 2 * kCells; ++cell)
      depths[cell] = float(random() % 4000 + 10 * step) / 1000;
    return by.code(step, std::as_bytes(std::span(depths)));
  }
  // Every part of a shard, as its rank would get them, once they have passed its check.
  std::vector<Bytes> sent(ShardId shard) const {
    std::vector<Bytes> parts;
    while (parts.size() < retention.end()) {
      auto [head, payload, read] = retention.frame(parts.size(), {shard, shard + 1});
      if (read) payload = read();
      for (size_t index = 0, end = 0; index < head.slabs.size(); ++index) {
        const size_t start = wire::Values::start_after(end);
        const ByteView part = payload.view().subspan(start, head.sizes[index]);
        formats.check(head.encodings[index], shard, head.slabs[index], part);
        parts.emplace_back(part.begin(), part.end());
        end = start + part.size();
      }
    }
    return parts;
  }
  void add_run() {
    for (uint32_t step = 0; step < kSteps; ++step) retention.add(code(coder, step));
  }
  uint64_t held() const { return retention.bytes() + kSteps * kRecordBytes; }

  static constexpr uint32_t kCells = 4096, kSteps = 20;
  const study::Layout layout = binned_layout();
  const protocol::PartFormats formats{layout};
  SlabCoder coder{layout, {0, 3}};
  Retention retention{layout, {0, 3}};
  simulated::World world{1};
  simulated::Fabric fabric{world};
  simulated::Node solver{fabric, "solver"};
  simulated::SimulatedDisk disk{world};
};

TEST_F(Coding, OnlyTheCodesAreKeptAndDryPartsAreSentEmpty) {
  add_run();
  size_t bytes = 0;
  for (ShardId shard = 0; shard < 3; ++shard) {
    for (uint32_t step = 0; const Bytes& part : sent(shard)) {
      EXPECT_EQ(part.empty(), step++ < 2 || shard == 2);
      bytes += part.size();
    }
  }
  EXPECT_EQ(retention.bytes(), bytes);
  EXPECT_LT(bytes, layout.run_bytes({0, 2}) / 8);
}

TEST_F(Coding, ACoderThatTakesOverInMidChainBeginsWithCodesThatStandAlone) {
  code(coder, 2);
  SlabCoder resumed(layout, {0, 3});
  const SlabValues changes = code(coder, 3), alone = code(resumed, 3);
  EXPECT_GT(alone.values.size(), 2 * changes.values.size());
}

TEST_F(Coding, SpilledCodesComeBackTheSameAndFreeWhatTheyTook) {
  add_run();
  const std::vector before = {sent(0), sent(1), sent(2)};
  const uint64_t taken = held();
  uint64_t freed = 0;
  Spiller spiller(solver, retention, {.file = disk.create("spill"), .on_freed = [&](size_t bytes) {
                                        freed += bytes;
                                      }});
  spiller.pump();
  world.run_for(10s);
  EXPECT_EQ(retention.first_in_memory(), kSteps);
  EXPECT_EQ(retention.bytes(), 0);
  EXPECT_EQ(freed, taken);
  EXPECT_EQ((std::vector{sent(0), sent(1), sent(2)}), before);
  EXPECT_EQ(retention[5].held_bytes, before[0][5].size() + before[1][5].size());
}

TEST_F(Coding, CodesThatFitNeedNoDiskAndOnlyThoseThatDoNotMissOne) {
  add_run();
  for (const uint64_t excess : {0, 1}) {
    std::string failure;
    Spiller spiller(solver, retention,
                    {.no_file = "no disk",
                     .begins_above = held() - excess,
                     .on_failed = [&](const std::string& why) { failure = why; }});
    spiller.pump();
    EXPECT_EQ(failure, excess ? "no disk" : "");
  }
}

}  // namespace
}  // namespace quorra::client
