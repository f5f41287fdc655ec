#include "estimator/binned/parts.h"

#include "estimator/binned/encoder.h"

namespace quorra::estimator::binned {
namespace {

// Walks the blocks of a few strips side by side, since each head must be read before the next can
// be found.
class BlockChecker {
 public:
  // Either may throw CorruptData about any strip that has been added.
  void add(const StripCodes& codes, uint32_t blocks) {
    if (codes.blocks.empty()) refuse();
    if (blocks != blocks_ || count_ == kAtOnce) finish();
    blocks_ = blocks;
    walks_[count_++] = {codes.blocks.data(), &codes.blocks.back(),
                        codes.has_changes ? 0 : kChanges};
  }

  void finish() {
    if (count_ == 0) return;
    std::fill(walks_.data() + count_, walks_.data() + kAtOnce, walks_[0]);
    count_ = 0;
    std::array<Walk, kAtOnce> walks = walks_;
    uint32_t forbidden = 0;
    for (uint32_t block = 0; block < blocks_; ++block) {
#pragma GCC unroll 4
      for (Walk& walk : walks) {
        if (walk.at > walk.last) refuse();
        const auto head = std::to_integer<uint32_t>(*walk.at);
        forbidden |= head & walk.forbidden;
        // A head that is unknown has no size, so the walk stays on it, short of the end.
        walk.at += kBlockShapes[head].bytes;
      }
    }
    if (std::ranges::any_of(walks, [](const Walk& walk) { return walk.at != walk.last + 1; }))
      refuse();
    if (forbidden) throw CorruptData("a strip that should stand alone has changes");
  }

 private:
  static constexpr size_t kAtOnce = 4;
  struct Walk {
    const std::byte *at, *last;
    uint32_t forbidden;  // bits of a head
  };

  [[noreturn]] static void refuse() { throw CorruptData("a strip's blocks do not fit it"); }

  std::array<Walk, kAtOnce> walks_{};
  size_t count_ = 0;
  uint32_t blocks_ = 0;  // of each
};

template <class Real>
class Codec final : public PartCodec {
 public:
  explicit Codec(const Spec& spec)
      : precision_(spec.precision), scale_(spec), kept_(kept_cells_of(spec)) {}

  std::unique_ptr<PartEncoder> encoder(bool has_later_steps) const override {
    return make_encoder(scale_, kept_, has_later_steps);
  }

  size_t most_bytes(const Slab& slab) const override {
    constexpr size_t kMostForTwoNumbers = 8;
    const auto most = [&](uint32_t cells) {
      return cells == 0 ? 0 : kMostForTwoNumbers + most_strip_bytes(cells, 0, precision_);
    };
    return slab.cells / kStripCells * most(kStripCells) + most(slab.cells % kStripCells) +
           kept_.most_in(slab) * sizeof(Real);
  }

  void check(const Slab& slab, ByteView part) const override {
    if (part.empty()) return;
    const std::vector<uint32_t> kept = kept_.in(slab);
    BlockChecker blocks;
    for_each_strip(part, [&](uint64_t strip, ByteView bytes) {
      if (strip >= strips_in(slab.cells)) throw CorruptData("a part has a strip beyond its shard");
      const auto first = static_cast<uint32_t>(strip * kStripCells);
      const uint32_t cells = std::min(slab.cells - first, kStripCells);
      const size_t own_kept =
          std::ranges::lower_bound(kept, first + cells) - std::ranges::lower_bound(kept, first);
      blocks.add(StripCodes(bytes, cells, slab.step % kChainSteps, own_kept, precision_),
                 blocks_in(cells));
    });
    blocks.finish();
  }

 private:
  Precision precision_;
  Scale<Real> scale_;
  KeptCells kept_;
};

}  // namespace

std::unique_ptr<const PartCodec> make_part_codec(const Spec& spec) {
  if (spec.precision == Precision::kFloat64) return std::make_unique<Codec<double>>(spec);
  return std::make_unique<Codec<float>>(spec);
}

}  // namespace quorra::estimator::binned
