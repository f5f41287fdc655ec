// series.h, a tile at a time. vector_sketch.cpp says what each call of a kernel must do.
#if defined(QUORRA_KERNEL_BRACKETED) == defined(HWY_TARGET_TOGGLE)
#ifdef QUORRA_KERNEL_BRACKETED
#undef QUORRA_KERNEL_BRACKETED
#else
#define QUORRA_KERNEL_BRACKETED
#endif

#include "estimator/kernel/count-inl.h"
#include "estimator/kernel/marker_editor-inl.h"
#include "estimator/kernel/read-inl.h"
#include "estimator/kernel/sort-inl.h"

HWY_BEFORE_NAMESPACE();
namespace quorra::estimator::HWY_NAMESPACE {

template <class Real>
class BracketedKernel {
 public:
  using Key = KeyOf<Real>;
  using Keys = Pack<Key>;

  struct Plan {
    uint32_t settled_runs, runs, half_way;
    Rules<Real>::Moment now;
  };

  explicit BracketedKernel(const EstimatorSpec& spec) : rules_(spec) {}

  uint32_t max_runs() const { return rules_.max_runs(); }
  static constexpr uint32_t warm_up() { return kWarmUp; }
  static constexpr size_t codes() { return kMarkers + 1; }
  static constexpr size_t key_lines() { return 2 + kMarkers; }
  static constexpr size_t count_lines() { return kMarkers; }
  uint32_t next_round(uint32_t step, uint32_t runs) const { return rules_.next_round(step, runs); }

  Plan plan(const SketchState& state) const {
    const uint32_t round = next_round(state.slab.step, state.settled.runs);
    return {state.settled.runs, state.runs(), rules_.half_way(round),
            rules_.moment(std::max(state.runs(), kWarmUp))};
  }

  struct Coder {
    Keys keys[kMarkers];
    HWY_INLINE Keys operator()(Keys x) const { return count_below<kMarkers>(keys, x); }
  };
  static HWY_INLINE Coder coder(Lines<Key> keys) {
    Coder coder;
#pragma GCC unroll 15
    for (size_t i = 0; i < kMarkers; ++i) coder.keys[i] = keys[2 + i];
    return coder;
  }

  static HWY_INLINE std::array<Keys, 2> plain_range(Lines<Key> keys) {
    return {plus(keys[0], keys[2] > keys[0]), minus(keys[1], keys[1 + kMarkers] < keys[1] - 1)};
  }

  static HWY_INLINE void count(const Plan&, const std::byte* /*keys*/, const std::byte* before,
                               TileTally tally, std::byte* after) {
#pragma GCC unroll 15
    for (size_t i = 0; i < kMarkers; ++i) {
      for (size_t lane = 0; lane < kTileCells; lane += kLanes<Key>) {
        const size_t offset = (i * kTileCells + lane) * sizeof(Key);
        (Keys::load(before + offset) + tally.up_to<Key>(i, lane)).store(after + offset);
      }
    }
  }

  static void spread(const Plan& plan, const std::byte* values,
                     const Escapes<Key, kTileCells>* escapes, std::byte* tile) {
    for (size_t lane = 0; lane < kTileCells; lane += kLanes<Key>) {
      State series;
      for (Keys& word : series.state) word = Keys::load(values + lane * sizeof(Key));
      if (plan.settled_runs >= kWarmUp) {
        const Keys above = escapes ? Keys::load(&escapes->count[kAboveMax][lane]) : Keys(0);
        for (int i = 1; i <= kMarkers; ++i) series.word(i) = Keys(plan.runs) - above;
      }
      series.store(tile + lane * sizeof(Key));
    }
  }

  // The tile holds the values so far, sorted, and then copies of the highest.
  static HWY_NOINLINE void warm(const Plan& plan, const Key* values, std::byte* tile) {
    for (size_t lane = 0; lane < kTileCells; lane += kLanes<Key>) {
      const Lines<Key> earlier{tile + lane * sizeof(Key)};
      Keys sorted[kWarmUp];
      uint32_t run = 0;
      for (; run < plan.settled_runs; ++run) sorted[run] = earlier[run];
      for (; run < plan.runs; ++run) {
        sorted[run] = Keys::load(values + (run - plan.settled_runs) * kTileCells + lane);
      }
      for (; run < kWarmUp; ++run) sorted[run] = std::numeric_limits<Key>::max();
      sort(sorted);
      State series;
      if (plan.runs == kWarmUp) {
        end_warm_up(sorted, series);
      } else {
        for (uint32_t i = 0; i < State::kWords; ++i) {
          series.state[i] = sorted[std::min(i, plan.runs - 1)];
        }
      }
      series.store(tile + lane * sizeof(Key));
    }
  }

  static size_t line_of_maximum(const Plan& plan) {
    return plan.runs < kWarmUp ? plan.runs - 1 : 1;
  }

  HWY_NOINLINE void admit(const Plan& plan, const Escapes<Key, kTileCells>& escapes,
                          std::byte* tile) const {
    edit(plan, tile,
         [&](Editor editor, State&, size_t lane) HWY_ATTR { editor.admit(escapes, lane); });
  }

  HWY_NOINLINE CodeRow hold_round(const Plan& plan, std::byte* tile) const {
    CodeRow watched;
    edit(plan, tile, [&](Editor editor, State& series, size_t lane) HWY_ATTR {
      editor.move();
      store_bytes(Editor::watcher(series), &watched[lane]);
    });
    return watched;
  }

  void read(const std::byte* tile, uint32_t runs, std::span<const StatisticPlan<Real>> plans,
            TileReading<Real>* readings) const {
    for (size_t lane = 0; lane < kTileCells; lane += kLanes<Real>) {
      State series;
      series.load(tile + lane * sizeof(Real));
      VectorReader<Real, kMarkers>::read(words_, series, runs, plans, readings, lane);
    }
  }

 private:
  using State = SeriesVector<Real, kMarkers>;
  using Editor = MarkerEditor<Real, kMarkers>;
  static_assert(kWarmUp == State::kWords + 1, "the last value of the warm-up is never stored");

  HWY_INLINE void edit(const Plan& plan, std::byte* tile, auto change) const {
    if constexpr (kLanes<Key> == kTileCells) {  // the tile is one vector, so it needs no copy
      State& series = *reinterpret_cast<State*>(tile);
      return change(Editor(words_, plan.now, series), series, 0);
    }
    for (size_t lane = 0; lane < kTileCells; lane += kLanes<Key>) {
      State series;
      series.load(tile + lane * sizeof(Key));
      change(Editor(words_, plan.now, series), series, lane);
      series.store(tile + lane * sizeof(Key));
    }
  }

  static HWY_INLINE void end_warm_up(const Keys (&sorted)[kWarmUp], State& series) {
    series.min() = sorted[0], series.max() = sorted[kWarmUp - 1];
    Keys up_to = kWarmUp;  // how many do not exceed `value`
    for (size_t i = kMarkers; i > 0; --i) {
      const Keys value = sorted[2 * i], next = sorted[2 * i + 1];
      const auto repeats = value == sorted[2 * i + 2];
      up_to = pick(repeats, up_to, plus(Keys(2 * i + 1), value == next));
      const auto isolates = repeats & (value != sorted[2 * i - 2]);
      series.key(i) = minus(value, isolates);
      series.word(i) = pick(isolates, minus(Keys(2 * i), value == sorted[2 * i - 1]), up_to);
    }
  }

  const Rules<Real> rules_;
  const Words<Real> words_{WordCodec<Real>(rules_.layout())};
};

}  // namespace quorra::estimator::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();
#endif
