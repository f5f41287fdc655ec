#include "estimator/binned/parts.h"

#include "estimator/binned/encoder.h"

namespace quorra::estimator::binned {
namespace {

void check_blocks(const StripCodes& codes, uint32_t blocks) {
  size_t at = 0;
  uint32_t heads = 0;
  // A head that is unknown has no size, so the walk stays on it, short of the end.
  for (; blocks > 0 && at < codes.blocks.size(); --blocks) {
    const auto head = std::to_integer<uint32_t>(codes.blocks[at]);
    heads |= head;
    at += kBlockShapes[head].bytes;
  }
  if (blocks > 0 || at != codes.blocks.size()) throw CorruptData("a strip's blocks do not fit it");
  if (heads & kChanges && !codes.has_changes)
    throw CorruptData("a strip that should stand alone has changes");
}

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
           kept_.in(slab).size() * sizeof(Real);
  }

  void check(const Slab& slab, ByteView part) const override {
    if (part.empty()) return;
    const std::vector<uint32_t> kept = kept_.in(slab);
    for_each_strip(part, [&](uint64_t strip, ByteView bytes) {
      if (strip >= strips_in(slab.cells)) throw CorruptData("a part has a strip beyond its shard");
      const auto first = static_cast<uint32_t>(strip * kStripCells);
      const uint32_t cells = std::min(slab.cells - first, kStripCells);
      const size_t own_kept =
          std::ranges::lower_bound(kept, first + cells) - std::ranges::lower_bound(kept, first);
      check_blocks(StripCodes(bytes, cells, slab.step % kChainSteps, own_kept, precision_),
                   blocks_in(cells));
    });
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
