// Highway compiles this file once for each instruction set, and picks the best at run time. Every
// one stores the same bytes.

#ifndef __clang__
#pragma GCC optimize("no-tree-pre")  // which keeps two copies of each vector that a loop changes
#endif

#include "estimator/packed/packed.h"
#include "estimator/stated/series.h"

// As in vector_sketch.cpp.
#define HWY_DISABLED_TARGETS \
  (HWY_SSSE3 | HWY_SSE4 | HWY_SVE | HWY_SVE2 | HWY_SVE_256 | HWY_SVE2_128 | HWY_RVV)
#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "estimator/packed/sketch.cpp"
#include <hwy/foreach_target.h>

#include "estimator/packed/block_end-inl.h"
#include "estimator/packed/check-inl.h"
#include "estimator/packed/classifier-inl.h"
#include "estimator/packed/slab_reader-inl.h"

HWY_BEFORE_NAMESPACE();
namespace quorra::estimator::packed::HWY_NAMESPACE {
namespace {

// Runs seldom finish in just the order foreseen, so a pass takes more than the block has room for.
constexpr size_t kSpareRuns = 3;

// The estimator's rounds are this sketch's blocks: either ends what was classified ahead.
template <class Real>
class TiledSketch final : public PackedSketch<Real> {
 public:
  explicit TiledSketch(const EstimatorSpec& spec)
      : model_(spec), thresholds_(stated::threshold_keys<Real>(spec)) {}

  uint32_t max_runs() const override { return model_.promise.max_runs(); }
  size_t bytes_per_series() const override { return bytes_per_series_after(0); }
  size_t bytes_per_series_after(uint32_t runs) const override {
    return model_.promise.peak_bytes(sizeof(Real), runs);
  }
  size_t bytes_for_sampling() const override { return model_.promise.slotted_bytes(sizeof(Real)); }
  uint32_t next_round(uint32_t step, uint32_t runs) const override {
    return model_.block_end(step, runs);
  }
  Outlook outlook(size_t uncertain) const override {
    return {.runs = uncertain + kSpareRuns, .afresh = true};
  }

  void classify(const SketchState& state, std::span<const std::byte* const> values,
                std::span<const ByteView> voided, std::span<Bytes> codes,
                std::any& notes) const override {
    const Buffer room = notes.has_value() ? std::any_cast<Pass&>(notes).room : Buffer();
    notes = Classifier<Real>(model_, state, values, voided).classify(codes, room);
  }

  size_t confirm(const SketchState& state, MutableBytes codes, std::any& notes) const override {
    auto& pass = std::any_cast<Pass&>(notes);
    QUORRA_CHECK(pass.runs == state.runs());
    return HWY_NAMESPACE::confirm<Key>(codes, pass);
  }

  Settled settle(const SketchState& state) const override {
    const std::vector<ByteView> backlog = state.backlog();
    try {
      return settled_with(state, backlog);
    } catch (const CorruptData& error) {
      size_t sound = 0;
      while (sound + 1 < backlog.size() && is_sound(state, std::span(backlog).first(sound + 1)))
        ++sound;
      throw CorruptRun(sound, error.what());
    }
  }

  void check(const Slab& slab, const Settled& settled) const override {
    const uint32_t start = block_start(settled);
    require(settled.counts.empty() == (start == 0) && settled.keys.empty() == (start == 0) &&
            start <= settled.runs && settled.runs < next_round(slab.step, start));
    Groups<Real> groups(model_, slab, settled, records_of(settled, {}));
    require(groups.runs() == settled.runs);
    check_all(slab, groups, /*with_markers=*/true);
  }

  std::unique_ptr<SketchReader<Real>> reader(const SketchState& state) const override {
    return std::make_unique<SlabReader<Real>>(model_, thresholds_, state);
  }

  std::vector<PlainSeries> markers(const SketchState& state) const override {
    SlabReader<Real> reader(model_, thresholds_, state);
    std::vector<PlainSeries> all;
    for (size_t first = 0; first < state.slab.cells; first += kTileCells) {
      const size_t count = std::min<size_t>(kTileCells, state.slab.cells - first);
      const Tile<Key>& tile = reader.admitted(first, 1, count);
      for (size_t lane = 0; lane < count; ++lane) all.push_back(plain_series(tile, lane));
    }
    return all;
  }

  Settled adopt(const Slab& slab, uint32_t runs,
                const std::function<PlainSeries(size_t)>& series) const override {
    SlabWriter<Real> out(model_, runs);
    Round<Real> round(model_.moment(runs), thresholds_, /*early=*/false);
    Tile<Key> tile;
    for (size_t first = 0; first < slab.cells; first += kGroupCells) {
      std::vector<PlainSeries> varying;
      CellSet awake;
      SomeKeys<Key> constants;
      for (size_t cell = 0; cell < std::min(kGroupCells, slab.cells - first); ++cell) {
        if (PlainSeries own = series(first + cell); own.size() > 1) {
          awake.add(cell), varying.push_back(std::move(own));
        } else if (own.at(0).key != 0) {
          constants.add(cell, own[0].key);
        }
      }
      Escapes<Real>().write(0, out.escapes()), out.begin_keys(awake, constants);
      for (size_t done = 0; done < varying.size(); done += kTileCells) {
        const size_t count = std::min<size_t>(kTileCells, varying.size() - done);
        tile.clear();
        for (size_t lane = 0; lane < count; ++lane) fill_series(tile, lane, varying[done + lane]);
        round.hold(tile, (1 << count) - 1), out.add(tile);
      }
    }
    Settled settled = out.finish();
    settled.runs = runs;
    return settled;
  }

 private:
  using Key = KeyOf<Real>;

  static PlainSeries plain_series(const Tile<Key>& tile, size_t lane) {
    PlainSeries series;
    for (const Row<Key>* row = tile.rows(); row->key[lane] != kNoKey<Key>; ++row)
      series.push_back({row->key[lane], row->up_to[lane], row->below[lane]});
    return series;
  }

  static void fill_series(Tile<Key>& tile, size_t lane, const PlainSeries& series) {
    std::vector<Bounds<Key>> markers;
    for (int64_t under = 0; const auto [key, up_to, below] : series) {
      QUORRA_CHECK(up_to >= under && below >= under);
      markers.push_back({Key(key), Key(up_to), Key(below)}), under = up_to;
    }
    tile.set_series(lane, markers);
  }

  // Within a block, the records are only checked and kept.
  Settled settled_with(const SketchState& state, std::span<const ByteView> backlog) const {
    const std::vector<ByteView> records = records_of(state.settled, backlog);
    Groups<Real> groups(model_, state.slab, state.settled, records);
    const uint32_t step = state.slab.step, start = block_start(state.settled);
    if (groups.runs() == next_round(step, start)) {
      const bool for_all = model_.has_round(step, start, groups.runs());
      return BlockEnd<Real>(model_, thresholds_, groups, for_all)
          .finish(state.slab, state.settled.keys);
    }
    check_all(state.slab, groups, /*with_markers=*/false);
    Writer out;
    for (const ByteView record : records)
      out.put(uint32_t(record.size())), out.append(record.data(), record.size());
    return {.keys = state.settled.keys,
            .counts = state.settled.counts,
            .escapes = Buffer::copy_of(out.view())};
  }

  bool is_sound(const SketchState& state, std::span<const ByteView> backlog) const {
    try {
      return settled_with(state, backlog), true;
    } catch (const CorruptData&) {
      return false;
    }
  }

  void check_all(const Slab& slab, Groups<Real>& groups, bool with_markers) const {
    Tile<Key> tile;
    for (size_t group = 0; group < groups_in(slab.cells); ++group) {
      groups.seek(group);
      if (with_markers) check_group(model_, groups, tile);
      for (size_t index = 0; !with_markers && index < groups.keys().tiles(); ++index)
        groups.hits(index);
    }
    groups.check_end();
  }

  const Model model_;
  const std::vector<Key> thresholds_;
};

template <class Real>
using Made = std::unique_ptr<const PackedSketch<Real>>;

[[maybe_unused]] Made<float> make_float32(const EstimatorSpec& spec) {
  return std::make_unique<TiledSketch<float>>(spec);
}
[[maybe_unused]] Made<double> make_float64(const EstimatorSpec& spec) {
  return std::make_unique<TiledSketch<double>>(spec);
}

}  // namespace
}  // namespace quorra::estimator::packed::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace quorra::estimator::packed {
HWY_EXPORT(make_float32);
HWY_EXPORT(make_float64);

template <>
std::unique_ptr<const PackedSketch<float>> make_sketch(const EstimatorSpec& spec) {
  return HWY_DYNAMIC_DISPATCH(make_float32)(spec);
}

template <>
std::unique_ptr<const PackedSketch<double>> make_sketch(const EstimatorSpec& spec) {
  return HWY_DYNAMIC_DISPATCH(make_float64)(spec);
}

}  // namespace quorra::estimator::packed
#endif
