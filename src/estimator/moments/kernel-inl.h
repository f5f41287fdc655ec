// The work on whole slabs: giving values their levels, and adding up a backlog. moments.cpp
// includes this once for each instruction set. Lanes never meet, so every one gives the same bits.
#if defined(QUORRA_MOMENTS_KERNEL_INL_H_) == defined(HWY_TARGET_TOGGLE)
#ifdef QUORRA_MOMENTS_KERNEL_INL_H_
#undef QUORRA_MOMENTS_KERNEL_INL_H_
#else
#define QUORRA_MOMENTS_KERNEL_INL_H_
#endif

#include <hwy/highway.h>

#include "estimator/moments/levels.h"
#include "estimator/moments/sums.h"

HWY_BEFORE_NAMESPACE();
namespace quorra::estimator::moments::HWY_NAMESPACE {

namespace hn = hwy::HWY_NAMESPACE;

// A settled state. Its keys are each tile's ranges, and then each tile's slot. Its counts are the
// slots: a tile's moments, and its products. A tile has no slot while it is constant.
template <class Real>
struct StateLayout {
  using Slot = uint32_t;
  static constexpr Slot kConstant = UINT32_MAX;

  StateLayout(const Slab& slab, size_t input_count)
      : tiles((slab.cells + kTileCells - 1) / kTileCells),
        blocks((tiles + kTilesPerBlock - 1) / kTilesPerBlock),
        inputs(input_count) {}

  size_t key_bytes() const { return tiles * (sizeof(Ranges<Real>) + sizeof(Slot)); }
  size_t slot_bytes() const { return sizeof(Moments<Real>) + inputs * sizeof(Products); }
  Ranges<Real>* ranges(const Settled& state) const {
    return reinterpret_cast<Ranges<Real>*>(state.keys.data());
  }
  Slot* slots(const Settled& state) const { return reinterpret_cast<Slot*>(ranges(state) + tiles); }
  std::byte* moments(const Settled& state, Slot slot) const {
    return state.counts.data() + slot * slot_bytes();
  }
  std::byte* products(const Settled& state, Slot slot) const {
    return moments(state, slot) + sizeof(Moments<Real>);
  }

  size_t tiles, blocks, inputs;
};

// A bit for each lane.
HWY_INLINE uint32_t escaped_lanes(const Levels& levels) {
  const hn::CappedTag<uint8_t, kTileCells> d;
  uint32_t lanes = 0;
  for (size_t first = 0; first < kTileCells; first += hn::Lanes(d)) {
    uint64_t bits = 0;
    hn::StoreMaskBits(d, hn::LoadU(d, &levels[first]) == hn::Set(d, kEscape),
                      reinterpret_cast<uint8_t*>(&bits));
    lanes |= uint32_t(bits) << first;
  }
  return lanes;
}

// The processor's own prefetching stops at the end of each page.
HWY_INLINE void prefetch_beyond(const void* now, size_t bytes) {
  constexpr size_t kAhead = 2048;
  for (size_t i = 0; i < bytes; i += kCacheLine) {
    __builtin_prefetch(reinterpret_cast<const void*>(uintptr_t(now) + kAhead + i));
  }
}

template <class Real>
HWY_INLINE void find_levels(const Real* values, const Ranges<Real>& ranges, Real dither,
                            Levels& levels) {
  const hn::CappedTag<Real, kTileCells> d;
  Lanes<Real> places;
  for (size_t lane = 0; lane < kTileCells; lane += hn::Lanes(d)) {
    const auto x = hn::LoadU(d, values + lane);
    const auto low = hn::LoadU(d, &ranges.low[lane]), high = hn::LoadU(d, &ranges.high[lane]);
    const auto range = high - low;
    const auto overflowed = range > hn::Set(d, std::numeric_limits<Real>::max());
    const auto outside = hn::Or(hn::Or(hn::Lt(x, low), hn::Gt(x, high)), overflowed);
    const auto share = (x - low) / hn::IfThenElse(range > hn::Zero(d), range, hn::Set(d, 1));
    const auto place = share * hn::Set(d, kTopLevel) + hn::Set(d, dither);
    hn::StoreU(hn::IfThenElse(outside, hn::Set(d, kEscape), place), d, &places[lane]);
  }
  Lanes<int32_t> whole;
  for (size_t lane = 0; lane < kTileCells; ++lane) whole[lane] = int32_t(places[lane]);
  const hn::CappedTag<int32_t, kTileCells> words;
  const hn::Rebind<uint8_t, decltype(words)> bytes;
  for (size_t lane = 0; lane < kTileCells; lane += hn::Lanes(words)) {
    hn::StoreU(hn::DemoteTo(bytes, hn::LoadU(words, &whole[lane])), bytes, &levels[lane]);
  }
}

// Writes a coded run but for its quantiles, and returns its size. `out` has room for any.
template <class Real>
size_t write_levels(const StateLayout<Real>& layout, const Settled& state, const Real* values,
                    size_t cells, Real dither, std::byte* const out) {
  static constexpr Ranges<Real> kBeforeFirstRun{};
  const Ranges<Real>* const ranges = state.runs ? layout.ranges(state) : nullptr;
  Lanes<Real> last{};
  std::copy(values + cells / kTileCells * kTileCells, values + cells, last.begin());
  std::byte* next = out + CodedRun::header_bytes(layout.inputs, layout.blocks);
  for (size_t block = 0; block < layout.blocks; ++block) {
    const auto offset = static_cast<BlockOffset>(next - out);
    next += sizeof(TileMask);
    TileMask mask = 0;
    const size_t end = std::min((block + 1) * kTilesPerBlock, layout.tiles);
    for (size_t tile = block * kTilesPerBlock; tile < end; ++tile) {
      const Real* const own = tile < cells / kTileCells ? values + tile * kTileCells : last.data();
      const Ranges<Real>& range = ranges ? ranges[tile] : kBeforeFirstRun;
      prefetch_beyond(own, sizeof last), prefetch_beyond(&range, sizeof range);
      Levels levels;
      find_levels(own, range, dither, levels);
      const auto [first, second] = std::bit_cast<std::array<uint64_t, 2>>(levels);
      const bool written = (first | second) != 0;
      std::memcpy(next, &levels, sizeof levels);
      next += written * sizeof levels;
      mask |= TileMask{written} << tile % kTilesPerBlock;
      for (uint32_t left = escaped_lanes(levels); left; left &= left - 1) {
        const Real value = own[std::countr_zero(left)] + 0;  // never -0
        std::memcpy(next, &value, sizeof value);
        next += sizeof value;
      }
    }
    std::memcpy(out + CodedRun::header_bytes(layout.inputs, block), &offset, sizeof offset);
    std::memcpy(out + offset, &mask, sizeof mask);
  }
  return next - out;
}

// Gives each tile's sums with the backlog added. It is quickest if tiles are asked for in order.
template <class Real>
class Summer {
 public:
  // Leaves out the products unless they are `wanted`.
  Summer(const StateLayout<Real>& layout, const SlabState& state, bool products_wanted)
      : layout_(layout), settled_(state.settled()), inputs_(products_wanted ? layout.inputs : 0) {
    for (const ByteView coded : state.backlog()) runs_.emplace_back(coded, layout.inputs);
    QUORRA_CHECK(runs_.size() <= kRunsPerSettling);
    for (size_t input = 0; input < inputs_; ++input) {
      for (const CodedRun& run : runs_) polynomials_.push_back(polynomials_at(run.quantile(input)));
    }
  }

  // Of the tiles of that block whose levels are not all 0.
  TileMask mask_of(size_t block) const {
    TileMask mask = 0;
    for (const CodedRun& run : runs_) mask |= run.mask_of(block);
    return mask;
  }

  HWY_FLATTEN const TileSums<Real>& sum(size_t tile) {
    seek(tile);
    read_levels();
    if (settled_.runs == 0) return begin_with_first_run();
    const Ranges<Real>& before = layout_.ranges(settled_)[tile];
    prefetch_beyond(&before, sizeof before);
    sums_.ranges = before;
    for (const auto& [run, lane, value] : std::span(escapes_).first(escape_count_)) {
      sums_.ranges.low[lane] = std::min(sums_.ranges.low[lane], value);
      sums_.ranges.high[lane] = std::max(sums_.ranges.high[lane], value);
    }
    if (const auto slot = layout_.slots(settled_)[tile]; slot != layout_.kConstant) {
      prefetch_beyond(layout_.moments(settled_, slot),
                      sizeof sums_.moments + inputs_ * sizeof(Products));
      std::memcpy(&sums_.moments, layout_.moments(settled_, slot), sizeof sums_.moments);
      std::memcpy(&sums_.products, layout_.products(settled_, slot), inputs_ * sizeof(Products));
    } else if (clear(); escape_count_ == 0) {
      return sums_;
    }
    find_values(before);
    add_powers();
    for (size_t input = 0; input < inputs_; ++input) add_products(input);
    return sums_;
  }

 private:
  struct Escape {
    uint8_t run, lane;
    Real value;
  };

  void seek(size_t tile) {
    const size_t block = tile / kTilesPerBlock;
    if (next_tile_ > tile || next_tile_ <= block * kTilesPerBlock) {
      for (size_t run = 0; run < runs_.size(); ++run) {
        masks_[run] = runs_[run].mask_of(block), cursors_[run] = runs_[run].tiles_of(block);
      }
      next_tile_ = block * kTilesPerBlock;
    }
    while (next_tile_ < tile) read_levels();
  }

  HWY_INLINE void read_levels() {
    const size_t bit = next_tile_++ % kTilesPerBlock, runs = runs_.size();
    // Which runs have escapes cannot be predicted, so they are only noted at first.
    static_assert(kRunsPerSettling <= 32);
    uint32_t escaping = 0;
    for (size_t run = runs; run-- > 0;) {
      Levels levels{};
      if (masks_[run] >> bit & 1) {
        __builtin_prefetch(cursors_[run] + 4 * kCacheLine);
        std::memcpy(&levels, cursors_[run], sizeof levels);
        cursors_[run] += sizeof levels;
      }
      levels_[run] = levels;
      escaping = 2 * escaping + (escaped_lanes(levels) != 0);
    }
    size_t escapes = 0;
    for (; escaping != 0; escaping &= escaping - 1) {
      const auto run = uint8_t(std::countr_zero(escaping));
      for (uint32_t left = escaped_lanes(levels_[run]); left; left &= left - 1) {
        Escape& escape = escapes_[escapes++] = {run, uint8_t(std::countr_zero(left))};
        std::memcpy(&escape.value, cursors_[run], sizeof(Real));
        cursors_[run] += sizeof(Real);
      }
    }
    escape_count_ = escapes;
  }

  const TileSums<Real>& begin_with_first_run() {
    sums_.ranges = {};
    for (const auto& [run, lane, value] : std::span(escapes_).first(escape_count_)) {
      sums_.ranges.low[lane] = sums_.ranges.high[lane] = value;
    }
    clear();
    return sums_;
  }

  void clear() {
    const size_t tile = next_tile_ - 1;
    sums_.moments = {settled_.runs ? layout_.ranges(settled_)[tile].low : sums_.ranges.low};
    std::fill_n(sums_.products.begin(), inputs_, Products{});
  }

  // Also changes the sums to the scale of the new ranges.
  HWY_INLINE void find_values(const Ranges<Real>& before) {
    Lanes<double> scale, ratio, base, step;
    const Lanes<Real>& origin = sums_.moments.origin;
    for (size_t lane = 0; lane < kTileCells; ++lane) {
      const double low = before.low[lane], high = before.high[lane];
      scale[lane] = scale_of(sums_.ranges.low[lane], sums_.ranges.high[lane]);
      ratio[lane] = low == high ? 1 : scale[lane] / scale_of(low, high);
      base[lane] = (low * 0.5 - origin[lane] * 0.5) * scale[lane];
      step[lane] = (high * 0.5 - low * 0.5) * scale[lane] * (1.0 / kTopLevel);
    }
    if (escape_count_ > 0) rescale(ratio);
    const hn::CappedTag<double, kTileCells> d;
    const hn::Rebind<int32_t, decltype(d)> words;
    const hn::Rebind<uint8_t, decltype(d)> bytes;
    const size_t runs = runs_.size();
    for (size_t lane = 0; lane < kTileCells; lane += hn::Lanes(d)) {
      const auto bases = hn::LoadU(d, &base[lane]), steps = hn::LoadU(d, &step[lane]);
#pragma GCC unroll 4
      for (size_t run = 0; run < runs; ++run) {
        const auto level = hn::PromoteTo(words, hn::LoadU(bytes, &levels_[run][lane]));
        hn::StoreU(bases + hn::PromoteTo(d, level) * steps, d, &y_[run][lane]);
      }
    }
    for (const auto& [run, lane, value] : std::span(escapes_).first(escape_count_)) {
      y_[run][lane] = (value * 0.5 - origin[lane] * 0.5) * scale[lane];
    }
    for (size_t run = 0; inputs_ > 0 && run < runs_.size(); ++run) {
      for (size_t lane = 0; lane < kTileCells; ++lane) rough_y_[run][lane] = float(y_[run][lane]);
    }
  }

  HWY_INLINE void rescale(const Lanes<double>& ratio) {
    Lanes<double> factor = ratio;
    for (Lanes<double>& sums : sums_.moments.powers) {
      for (size_t lane = 0; lane < kTileCells; ++lane) {
        sums[lane] *= factor[lane], factor[lane] *= ratio[lane];
      }
    }
    for (size_t term = 0; term < inputs_ * kDegree; ++term) {
      Lanes<float>& sums = sums_.products[term / kDegree][term % kDegree];
      for (size_t lane = 0; lane < kTileCells; ++lane) sums[lane] *= float(ratio[lane]);
    }
  }

  HWY_INLINE void add_powers() {
    const hn::CappedTag<double, kTileCells> d;
    auto& powers = sums_.moments.powers;
    for (size_t lane = 0; lane < kTileCells; lane += hn::Lanes(d)) {
      auto first = hn::LoadU(d, &powers[0][lane]), second = hn::LoadU(d, &powers[1][lane]);
      auto third = hn::LoadU(d, &powers[2][lane]), fourth = hn::LoadU(d, &powers[3][lane]);
      for (size_t run = 0; run < runs_.size(); ++run) {
        const auto y = hn::LoadU(d, &y_[run][lane]), square = y * y;
        first += y, second += square, third += square * y, fourth += square * square;
      }
      hn::StoreU(first, d, &powers[0][lane]), hn::StoreU(second, d, &powers[1][lane]);
      hn::StoreU(third, d, &powers[2][lane]), hn::StoreU(fourth, d, &powers[3][lane]);
    }
  }

  HWY_INLINE void add_products(size_t input) {
    const hn::CappedTag<float, kTileCells> d;
    const auto* const polynomials = polynomials_.data() + input * runs_.size();
    for (size_t lane = 0; lane < kTileCells; lane += hn::Lanes(d)) {
      hn::Vec<decltype(d)> sums[kDegree];
#pragma GCC unroll 6
      for (size_t k = 0; k < kDegree; ++k) sums[k] = hn::LoadU(d, &sums_.products[input][k][lane]);
      for (size_t run = 0; run < runs_.size(); ++run) {
        const auto y = hn::LoadU(d, &rough_y_[run][lane]);
#pragma GCC unroll 6
        for (size_t k = 0; k < kDegree; ++k) sums[k] += y * hn::Set(d, polynomials[run][k]);
      }
#pragma GCC unroll 6
      for (size_t k = 0; k < kDegree; ++k) hn::StoreU(sums[k], d, &sums_.products[input][k][lane]);
    }
  }

  const StateLayout<Real> layout_;
  const Settled& settled_;
  const size_t inputs_;
  std::vector<CodedRun> runs_;
  std::vector<std::array<float, kDegree>> polynomials_;  // [input][run]
  // Where each run has got to.
  size_t next_tile_ = 0;
  std::array<TileMask, kRunsPerSettling> masks_;
  std::array<const std::byte*, kRunsPerSettling> cursors_;
  // Of the last tile.
  size_t escape_count_ = 0;
  std::array<Escape, size_t{kRunsPerSettling} * kTileCells> escapes_;
  alignas(kCacheLine) std::array<Levels, kRunsPerSettling> levels_;
  alignas(kCacheLine) std::array<Lanes<double>, kRunsPerSettling> y_;
  alignas(kCacheLine) std::array<Lanes<float>, kRunsPerSettling> rough_y_;
  alignas(kCacheLine) TileSums<Real> sums_;
};

}  // namespace quorra::estimator::moments::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
