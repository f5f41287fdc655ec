// Highway compiles this file once for each instruction set, and picks the best at run time.
#include "estimator/moments/moments.h"

#include <optional>
#include <utility>

#include "estimator/moments/reading.h"

// As in vector_sketch.cpp.
#define HWY_DISABLED_TARGETS \
  (HWY_SSSE3 | HWY_SSE4 | HWY_SVE | HWY_SVE2 | HWY_SVE_256 | HWY_SVE2_128 | HWY_RVV)
#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "estimator/moments/moments.cpp"
#include <hwy/foreach_target.h>

#include "estimator/moments/kernel-inl.h"

HWY_BEFORE_NAMESPACE();
namespace quorra::estimator::moments::HWY_NAMESPACE {
namespace {

// The sums are given this for a dry mark, so that a series' range shows for ever that it had one.
template <class Real>
constexpr Real kDry = std::numeric_limits<Real>::max();

// Reads one question's statistics, from cells that ascend.
template <class Real>
class Reader {
 public:
  Reader(const StateLayout<Real>& layout, const SlabState& state, const MapQuestion& question,
         std::optional<Real> mark)
      : runs_(state.runs()),
        mark_(mark),
        rounded_(sizeof(Real) == sizeof(float) && question.rounded),
        summer_(layout, state, !question.regression.inverse.empty()) {
    if (!question.regression.inverse.empty()) shares_.emplace(question.regression, layout.inputs);
  }

  HWY_FLATTEN void seek(size_t cell) {
    if (runs_ == 0) return;
    const size_t lane = cell % kTileCells;
    if (cell / kTileCells != tile_)
      sums_ = &summer_.sum(tile_ = cell / kTileCells), solved_ = false;
    const Real low = sums_->ranges.low[lane], high = sums_->ranges.high[lane];
    // Earlier releases summed the mark itself.
    if (mark_ && (high == kDry<Real> || low == mark_ || high == mark_)) return series_.reset();
    const double largest = std::max(-low, high);
    const double rounding = rounded_ && largest > 0 ? largest * 0x1p-23 + 0x1p-149 : 0;
    series_.emplace(*sums_, lane, runs_, rounding);
    has_shares_ = shares_ && series_->scaled_variance() > 0;
    if (!has_shares_) return;
    if (!std::exchange(solved_, true)) shares_->solve(*sums_);
    shares_->choose(lane, *series_);
  }

  Figures read(const Statistic& statistic) const {
    return series_ ? figures_of(statistic, *series_, has_shares_ ? &*shares_ : nullptr)
                   : kNoFigures;
  }

 private:
  const uint32_t runs_;
  const std::optional<Real> mark_;
  const bool rounded_;
  Summer<Real> summer_;
  size_t tile_ = SIZE_MAX;
  const TileSums<Real>* sums_ = nullptr;
  std::optional<SeriesMoments> series_;
  std::optional<TileShares> shares_;
  bool solved_ = false, has_shares_ = false;
};

template <class Real>
class MomentsSupplement final : public Supplement {
 public:
  explicit MomentsSupplement(const EstimatorSpec& spec)
      : seed_(spec.seed), inputs_(spec.inputs), mark_(spec.dry_mark) {
    QUORRA_CHECK(inputs_.size() <= kMostInputs);
  }

  size_t state_bytes(const Slab& slab, uint32_t runs) const override {
    constexpr Precision kPrecision = sizeof(Real) == 4 ? Precision::kFloat32 : Precision::kFloat64;
    const size_t series = runs == 0 ? 0 : layout_of(slab).tiles * kTileCells;
    return series * bytes_per_series(kPrecision, inputs_.size());
  }

  Buffer code(const Slab& slab, const SlabState& state, uint32_t run_id,
              const std::byte* values) const override {
    const Layout layout = layout_of(slab);
    thread_local Bytes coded;
    const size_t most = CodedRun::header_bytes(layout.inputs, layout.blocks) +
                        layout.blocks * sizeof(TileMask) +
                        layout.tiles * (sizeof(Levels) + sizeof(Lanes<Real>));
    QUORRA_CHECK(most <= std::numeric_limits<BlockOffset>::max());
    coded.resize(std::max(coded.size(), most));
    for (size_t i = 0; i < inputs_.size(); ++i) {
      const Quantile quantile = inputs_[i](run_id);
      std::memcpy(&coded[i * sizeof quantile], &quantile, sizeof quantile);
    }
    const auto* given = reinterpret_cast<const Real*>(values);
    std::vector<Real> marked(mark_ ? slab.cells : 0);
    if (mark_) std::replace_copy(given, given + slab.cells, marked.begin(), *mark_, kDry<Real>);
    const size_t size = write_levels<Real>(layout, state.settled(), mark_ ? marked.data() : given,
                                           slab.cells, dither_of(~seed_, run_id), coded.data());
    return Buffer::copy_of(ByteView(coded).first(size));
  }

  bool is_due(const Slab& slab, const SlabState& state) const override {
    return state.runs() == next_settling(slab.step, state.runs() - state.backlog_runs());
  }

  Settled settle(const Slab& slab, const SlabState& state) const override {
    const Layout layout = layout_of(slab);
    const Settled& before = state.settled();
    Summer<Real> summer(layout, state, true);
    Settled after{state.runs(), Buffer::allocate_pooled(layout.key_bytes())};
    typename Layout::Slot slots = 0;
    for (size_t tile = 0, mask = 0; tile < layout.tiles; ++tile, mask >>= 1) {
      if (tile % kTilesPerBlock == 0) mask = summer.mask_of(tile / kTilesPerBlock);
      const bool varies =
          before.runs > 0 && (mask & 1 || layout.slots(before)[tile] != Layout::kConstant);
      layout.slots(after)[tile] = varies ? slots++ : Layout::kConstant;
    }
    after.counts = Buffer::allocate_pooled(slots * layout.slot_bytes());
    for (size_t tile = 0; tile < layout.tiles; ++tile) {
      const TileSums<Real>& sums = summer.sum(tile);
      layout.ranges(after)[tile] = sums.ranges;
      const auto slot = layout.slots(after)[tile];
      if (slot == Layout::kConstant) continue;
      std::memcpy(layout.moments(after, slot), &sums.moments, sizeof sums.moments);
      std::memcpy(layout.products(after, slot), &sums.products, layout.inputs * sizeof(Products));
    }
    return after;
  }

  void check(const Slab& slab, const Settled& settled) const override {
    const Layout layout = layout_of(slab);
    bool fits = settled.runs > 0 && settled.keys.size() == layout.key_bytes();
    size_t slots = 0;
    for (size_t tile = 0; fits && tile < layout.tiles; ++tile) {
      const auto slot = layout.slots(settled)[tile];
      fits = slot == Layout::kConstant || slot == slots++;
      const auto& [low, high] = layout.ranges(settled)[tile];
      for (size_t lane = 0; lane < kTileCells; ++lane)
        fits &= std::isfinite(low[lane]) && std::isfinite(high[lane]) && low[lane] <= high[lane];
    }
    if (fits && settled.counts.size() == slots * layout.slot_bytes()) return;
    throw CorruptData("a slab's sums do not fit it");
  }

  void check(const Slab& slab, ByteView coded) const override {
    CodedRun(coded, inputs_.size()).check(layout_of(slab).tiles, sizeof(Real));
  }

  bool gives(const Statistic& statistic) const override {
    return is_given(statistic, inputs_.size());
  }

  void answer(const Slab& slab, const SlabState& state, const MapQuestion& question,
              Bytes& out) const override {
    if (slab.cells == 0) return;  // its state may have no runs
    check(question, state.runs());
    const auto [first, count] = cells_asked(question, slab);
    if (count == 0) return;
    const size_t start = out.size();
    out.resize(start + question.statistics.size() * question.planes.size() * count * sizeof(Real));
    Reader<Real> reader(layout_of(slab), state, question, mark_);
    for (size_t i = 0; i < count; ++i) {
      reader.seek(first + i * question.stride);
      size_t offset = start + i * sizeof(Real);
      for (const Statistic& statistic : question.statistics) {
        const Figures figures = reader.read(statistic);
        for (const Plane plane : question.planes) {
          const Real figure = in_plane<Real>(figures, plane);
          std::memcpy(&out[offset], &figure, sizeof figure);
          offset += count * sizeof(Real);
        }
      }
    }
  }

 private:
  using Layout = StateLayout<Real>;

  Layout layout_of(const Slab& slab) const { return {slab, inputs_.size()}; }

  void check(const MapQuestion& question, uint32_t runs) const {
    if (question.stride == 0) throw UserError("a stride of 0 selects no cells. Use 1 or more.");
    check_regression(question, runs, inputs_.size());
  }

  uint64_t seed_;
  std::vector<QuantileOfRun> inputs_;
  std::optional<Real> mark_;
};

[[maybe_unused]] std::unique_ptr<const Supplement> make(const EstimatorSpec& spec,
                                                        Precision precision) {
  if (precision == Precision::kFloat64) return std::make_unique<MomentsSupplement<double>>(spec);
  return std::make_unique<MomentsSupplement<float>>(spec);
}

}  // namespace
}  // namespace quorra::estimator::moments::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace quorra::estimator::moments {

HWY_EXPORT(make);

std::unique_ptr<const Supplement> make_supplement(const EstimatorSpec& spec, Precision precision) {
  return HWY_DYNAMIC_DISPATCH(make)(spec, precision);
}

size_t bytes_per_series(Precision precision, size_t inputs) {
  return 3 * value_bytes(precision) + 4 * sizeof(double) + kRunsPerSettling +
         inputs * kDegree * sizeof(float);
}

}  // namespace quorra::estimator::moments
#endif
