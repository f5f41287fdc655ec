// Settled::counts, which changes with every block. It is empty in the warm-up.
#if defined(QUORRA_PACKED_COUNT_GROUPS) == defined(HWY_TARGET_TOGGLE)
#ifdef QUORRA_PACKED_COUNT_GROUPS
#undef QUORRA_PACKED_COUNT_GROUPS
#else
#define QUORRA_PACKED_COUNT_GROUPS
#endif

#include "estimator/packed/counts-inl.h"
#include "estimator/packed/escapes-inl.h"

HWY_BEFORE_NAMESPACE();
namespace quorra::estimator::packed::HWY_NAMESPACE {

inline uint32_t block_start(const Settled& settled) {
  return settled.counts.empty() ? 0 : Cursor{settled.counts.view()}.take<uint32_t>();
}

// Goes through a slab's groups, beside a KeyGroups. Any call may throw CorruptData.
template <class Real>
class CountGroups {
 public:
  // The state outlives it.
  CountGroups(const Model& model, const Settled& settled)
      : codec_(&counts_codec<KeyOf<Real>>(model)), in_{settled.counts.view()} {
    if (!in_.rest.empty()) in_.take<uint32_t>();
  }

  HWY_NOINLINE void open_next(const KeyGroups<Real>& keys) {
    if (keys.stored().empty()) return;
    waiting_ = WaitingEscapes::take(in_, sizeof(Real));
    const std::byte* const headers = in_.skip(keys.tiles() * sizeof(CountsHeader));
    for (size_t i = 0; i < keys.tiles(); ++i) {
      const auto ends = load<CountsHeader>(headers, i);
      const size_t height = keys.tile(i).height();
      tiles_[i] = {height, ends, in_.skip(codec_->bytes(height, ends.back()))};
    }
    require(in_.rest.size() >= kOverrun);
  }
  bool is_at_end() const { return in_.rest.size() <= kOverrun; }

  const WaitingEscapes& waiting() const { return waiting_; }
  const PackedCounts& tile(size_t index) const { return tiles_[index]; }

 private:
  const CountsCodec<KeyOf<Real>>* codec_;
  Cursor in_;
  WaitingEscapes waiting_;
  std::array<PackedCounts, tiles_for(kGroupCells)> tiles_{};
};

}  // namespace quorra::estimator::packed::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();
#endif
