#include "estimator/binned/parts.h"

#include "estimator/binned/encoder.h"

namespace quorra::estimator::binned {
namespace {

constexpr uint32_t kLargestBlocks = kStripBlocks * kLargestBlock;

// By head. An unknown one leads beyond the end of any strip.
constexpr auto kBlockBytes = [] {
  std::array<size_t, kBlockShapes.size()> bytes{};
  for (size_t head = 0; head < bytes.size(); ++head)
    bytes[head] = kBlockShapes[head].bytes > 0 ? kBlockShapes[head].bytes : kLargestBlocks + 1;
  return bytes;
}();

// Walks the blocks of several strips of one part side by side, since each head must be read before
// the next can be found. A walk that overruns its strip may go on through the part. It never turns
// back, so it still ends in the wrong place.
class BlockChecker {
 public:
  explicit BlockChecker(ByteView part) : part_(part) {}

  // Either may throw CorruptData about any strip that has been added.
  void add(const StripCodes& codes, uint32_t blocks) {
    if (codes.blocks.size() > kLargestBlocks) refuse();
    if (blocks != blocks_ || codes.has_changes != has_changes_ || count_ == kAtOnce) finish();
    blocks_ = blocks, has_changes_ = codes.has_changes;
    starts_[count_] = codes.blocks.data() - part_.data();
    ends_[count_] = starts_[count_] + codes.blocks.size();
    ++count_;
  }

  void finish() {
    if (count_ > kAtOnce / 2) {
      walk<kAtOnce>();
    } else if (count_ > 1) {
      walk<kAtOnce / 2>();
    } else if (count_ == 1) {
      walk<1>();
    }
    count_ = 0;
  }

 private:
  static constexpr size_t kAtOnce = 10;  // as many as the registers hold

  template <size_t kWalks>
  void walk() {
    for (size_t spare = count_; spare < kWalks; ++spare)
      starts_[spare] = starts_[0], ends_[spare] = ends_[0];
    // Places are counted back from the part's end, so that a sign shows an overrun.
    const std::byte* const end = part_.data() + part_.size();
    std::array<ptrdiff_t, kWalks> places;
#pragma GCC unroll 16
    for (size_t i = 0; i < kWalks; ++i) places[i] = starts_[i] - part_.size();
    size_t heads = 0;
    for (uint32_t left = blocks_; left > 0; --left) {
#pragma GCC unroll 16
      for (ptrdiff_t& place : places) {
        if (place >= 0) refuse();
        const auto head = std::to_integer<size_t>(end[place]);
        heads |= head;
        place += kBlockBytes[head];
      }
    }
#pragma GCC unroll 16
    for (size_t i = 0; i < kWalks; ++i) {
      if (places[i] + part_.size() != ends_[i]) refuse();
    }
    if (!has_changes_ && (heads & kChanges))
      throw CorruptData("a strip that should stand alone has changes");
  }

  [[noreturn]] static void refuse() { throw CorruptData("a strip's blocks do not fit it"); }

  ByteView part_;
  std::array<size_t, kAtOnce> starts_{}, ends_{};  // in the part
  size_t count_ = 0;
  // Of each strip.
  uint32_t blocks_ = 0;
  bool has_changes_ = false;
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
    BlockChecker blocks(part);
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
