#include "protocol/wire/parts.h"

#include <gtest/gtest.h>

#include <numeric>

#include "platform/base/errors.h"
#include "protocol/wire/sparse.h"

namespace quorra::protocol {
namespace {

using enum wire::Encoding;

// The first field is binned, and the second is not.
struct Parts : testing::Test {
  Parts() {
    layout.fields[0].error = {.absolute = 0.01};
    layout.fields[0].gauges = {3, 700, 2100};
    layout.estimator.percentiles = {50};
    layout.cut(kCells, 1);
    std::iota(depths.begin(), depths.begin() + 100, 1.f);
  }
  ByteView dense() const { return std::as_bytes(std::span(depths)); }
  Bytes coded(const PartFormats& formats) const {
    Bytes part;
    const estimator::binned::CellSpan all[] = {{0, kCells}};
    formats.codec(0)->encoder(false)->encode(layout.slab(0, 0), all, dense().data(), part);
    return part;
  }

  static constexpr uint32_t kCells = 2048, kSteps = 200;
  study::Layout layout{.places = {{.cells = 2 * kCells + 5}},
                       .fields = {{.name = "depth", .steps = kSteps}, {.name = "speed"}}};
  std::vector<float> depths = std::vector<float>(kCells);
  Bytes scratch;
};

TEST_F(Parts, APartIsTakenOnlyInItsOwnEncodingAndForAFieldThatHasThatEncoding) {
  const PartFormats formats(layout);
  const Bytes codes = coded(formats);
  const std::pair<wire::Encoding, ByteView> parts[] = {
      {kDense, dense()}, {kSparse, make_sparse(dense(), 4, scratch)}, {kBinned, codes}};
  for (const auto& [own, part] : parts) {
    for (const wire::Encoding named : {kDense, kSparse, kBinned, wire::Encoding{3}}) {
      for (const SlabIndex slab : {0u, kSteps}) {
        if (named == own && (slab == 0) == (own == kBinned)) {
          formats.check(named, 0, slab, part);
          EXPECT_EQ(encoding_of_stored(layout.fields[layout.field_of(slab)], kCells, part.size()),
                    own);
        } else {
          EXPECT_THROW(formats.check(named, 0, slab, part), CorruptData);
        }
      }
    }
  }
}

TEST_F(Parts, CodesThatAreCutShortAreRefusedButNoneAtAllMeanDry) {
  const PartFormats formats(layout);
  const Bytes codes = coded(formats);
  formats.check(kBinned, 0, 0, {});
  for (size_t size = 1; size < codes.size(); ++size)
    EXPECT_THROW(formats.check(kBinned, 0, 0, ByteView(codes).first(size)), CorruptData);
}

TEST_F(Parts, TheBoundOnCodesHoldsForEveryStepHoweverTheSampleFalls) {
  layout.fields[0].tolerance = 1;  // so that many series are sampled
  const PartFormats formats(layout);
  for (ShardId shard = 0; shard < layout.shards(); ++shard) {
    for (SlabIndex slab = 0; slab < kSteps; ++slab)
      EXPECT_LE(formats.codec(0)->most_bytes(layout.slab(shard, slab)),
                formats.most_code_bytes(0, shard));
  }
  EXPECT_EQ(formats.most_code_bytes({1, 2}), kSteps * formats.most_code_bytes(0, 1));
  EXPECT_EQ(uncoded_bytes(layout, {1, 2}), 4 * kCells);
}

}  // namespace
}  // namespace quorra::protocol
