// A checkpoint may have the right checksum and the wrong contents.
#include <gtest/gtest.h>

#include <algorithm>
#include <cmath>
#include <cstring>
#include <fstream>

#include "estimator/estimator.h"
#include "platform/base/errors.h"

namespace quorra::estimator {
namespace {

TEST(ForgedCheckpoint, IsRefusedIfTheRangeOfItsMomentsIsNotANumber) {
  std::ifstream file(QUORRA_SOURCE_DIR "/tests/data/moments_with_no_range.bin", std::ios::binary);
  const std::string input(std::istreambuf_iterator<char>(file), {});
  ASSERT_GT(input.size(), 2);
  const auto estimator = make_estimator({.kind = EstimatorKind::kCompact,
                                         .planned_runs = 200,
                                         .gauges = {1},
                                         .moments = true,
                                         .inputs = {[](uint32_t run) { return Quantile(run); }}},
                                        Precision::kFloat32);
  const auto load = [&] {
    estimator->load({.cells = kTileCells + 3}, 1, std::as_bytes(std::span(input)).subspan(2));
  };
  EXPECT_THROW(load(), CorruptData);
}

TEST(ForgedCheckpoint, IsRefusedIfARangeIsInfiniteOrOutOfOrder) {
  const auto estimator =
      make_estimator({.planned_runs = 200, .moments = true}, Precision::kFloat32);
  const Slab slab{.cells = 1};
  const float value = 1234.5;
  const std::byte* const row = reinterpret_cast<const std::byte*>(&value);
  Bytes saved;
  estimator->save(slab, state_of(*estimator, slab, {&row, 1}), saved);
  EXPECT_NO_THROW(estimator->load(slab, 1, saved));
  // The sums come first, so this is the bottom of the range.
  const auto low = std::ranges::search(saved, ByteView(row, sizeof value));
  for (const float forged : {1235.f, -INFINITY}) {
    std::memcpy(low.data(), &forged, sizeof forged);
    EXPECT_THROW(estimator->load(slab, 1, saved), CorruptData) << forged;
  }
}

}  // namespace
}  // namespace quorra::estimator
