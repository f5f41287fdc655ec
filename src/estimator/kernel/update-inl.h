// series.h for a vector of series: takes them through a batch of runs.
#if defined(QUORRA_KERNEL_UPDATE) == defined(HWY_TARGET_TOGGLE)
#ifdef QUORRA_KERNEL_UPDATE
#undef QUORRA_KERNEL_UPDATE
#else
#define QUORRA_KERNEL_UPDATE
#endif

#include "estimator/kernel/count-inl.h"
#include "estimator/kernel/marker_editor-inl.h"
#include "estimator/kernel/observations-inl.h"

HWY_BEFORE_NAMESPACE();
namespace quorra::estimator::HWY_NAMESPACE {

// What all tiles of one batch share.
template <class Real>
struct Batch {
  Batch(const Rules<Real>& all_rules, const Advance& advance)
      : rules(all_rules),
        words{WordCodec<Real>(rules.layout())},
        runs_before(advance.runs_before),
        runs(advance.runs),
        warm_runs(advance.code_shape(rules).warm_runs) {
    moments.reserve(runs);
    for (uint32_t run = warm_runs; run < runs; ++run) {
      moments.push_back(rules.moment(runs_before + run + 1));
    }
    for (uint32_t phase = 0; phase < kPhases; ++phase) {
      for (uint32_t at = runs_before; at <= runs_before + runs;) {
        moves[phase].push_back((at = rules.next_move(at, phase)) - runs_before);
      }
    }
  }

  const Rules<Real>& rules;
  Words<Real> words;
  uint32_t runs_before, runs, warm_runs;
  std::vector<typename Rules<Real>::Moment> moments;  // by run, after the warm-up
  // By phase, how many of the runs come before each move. The last is beyond the batch.
  std::array<std::vector<uint32_t>, kPhases> moves;
};

template <class Real, int kMarkers, class Source>
class VectorUpdate {
 public:
  using Key = KeyOf<Real>;
  using Keys = Pack<Key>;
  using Bools = Keys::Bools;

  // `lane` is the vector's first cell in its tile.
  HWY_INLINE VectorUpdate(const Batch<Real>& batch, TileLog& log, Source source, size_t lane,
                          SeriesVector<Real, kMarkers>& series)
      : batch_(batch), log_(log), source_(source), lane_(lane), series_(series) {}

  HWY_INLINE void run(uint32_t phase) {
    uint32_t run = 0;
    for (; run < batch_.warm_runs; ++run) keep_sorted(run);
    if (run < batch_.runs && batch_.runs_before + run == series_.kWords) end_warm_up();
    const uint32_t* move = batch_.moves[phase].data();
    if (!(series_.min() < series_.max()).any()) run = count_constant(run);
    while (*move <= run && run < batch_.runs) ++move;
    for (; run < batch_.runs; run = *move++) {
      count(run, std::min(*move, batch_.runs));
      if (*move <= batch_.runs) editor(*move - 1).move();
    }
  }

 private:
  HWY_INLINE MarkerEditor<Real, kMarkers> editor(uint32_t run) const {
    return {batch_.words, batch_.moments[run - batch_.warm_runs], series_};
  }

  // The vector's cells of its tile, a bit for each.
  HWY_INLINE uint16_t cells() const { return ((1 << kLanes<Key>)-1) << lane_; }

  HWY_INLINE void keep_sorted(uint32_t run) {
    Keys x = source_.keys(run, lane_);
    if constexpr (Source::kHasCodes) {
      x = pick(log_.escapes<Key>(run, lane_), x, 0);
    } else {
      log_.add_escapes(run, lane_, x != 0);
    }
    const uint32_t kept = batch_.runs_before + run;
    // Each place takes the middle one of x, its own value and the one below.
    Keys* const sorted = series_.state;
    Keys carried = x;
#pragma GCC unroll 4
    for (uint32_t i = 0; i < kept; ++i) {
      const Keys own = sorted[i].v;
      sorted[i] = min(carried, own);
      carried = max(x, own);
    }
    sorted[kept] = carried;
  }

  HWY_NOINLINE void end_warm_up() {
    const SeriesVector<Real, kMarkers> warm = series_;
    const Keys* sorted = warm.state;
    series_.max() = sorted[series_.kWords - 1];
    for (int i = 1; i <= kMarkers; ++i) {
      const Keys value = sorted[2 * i - 1];
      const Keys key =
          minus(value, (value == sorted[2 * i + 1]) & (value != sorted[std::max(2 * i - 3, 0)]));
      Keys count = series_.kWords;
#pragma GCC unroll 8
      for (const Keys& kept : warm.state) count = minus(count, kept > key);
      series_.key(i) = key;
      series_.word(i) = count;
    }
  }

  // Much of a mesh is dry. While a series has had only one value, its codes are 0 and nothing
  // moves. Returns the first run that is not so.
  HWY_INLINE uint32_t count_constant(const uint32_t first) {
    const Keys value = series_.min();
    uint32_t run = first;
    if constexpr (Source::kHasCodes) {
      run = std::min<size_t>(batch_.runs, log_.next_escape(run, batch_.runs, cells()));
    } else {
      for (; run < batch_.runs && !(source_.keys(run, lane_) != value).any(); ++run) {
        std::fill_n(&log_.rows[run][lane_], kLanes<Key>, 0);
      }
    }
    for (int i = 1; i <= kMarkers; ++i) series_.word(i) = series_.word(i) + (run - first);
    return run;
  }

  // Takes the vector through runs between which no move comes.
  HWY_NOINLINE void count(size_t run, size_t end) {
    Keys watched = MarkerEditor<Real, kMarkers>::watcher(series_);
    while (run < end) {
      const Bools escaped = Source::kHasCodes ? count_codes(run, end) : classify(run, end, watched);
      if (!escaped.any()) return;
      if constexpr (!Source::kHasCodes) log_.add_escapes(run - 1, lane_, escaped);
      const Keys code = load_bytes<Key>(&log_.rows[run - 1][lane_]);
      editor(run - 1).escape(escaped, source_.keys(run - 1, lane_), code, watched);
    }
  }

  // These two count values, and advance `run`, until `end` or until some have escaped.
  HWY_INLINE Bools classify(size_t& run, size_t end, Keys watched) {
    const Source source = source_;
    const size_t lane = lane_;
    uint8_t* const codes = &log_.rows[0][lane];
    Keys keys[kMarkers];
#pragma GCC unroll 31
    for (int i = 0; i < kMarkers; ++i) keys[i] = series_.key(i + 1).v;
    // Shifted so that the values below the floor wrap round to above the ceiling.
    const Keys floor = plus(series_.min(), series_.key(1) > series_.min());
    const Keys shift = Keys(std::numeric_limits<Key>::min()) - floor;
    const Keys ceiling = minus(series_.max(), series_.key(kMarkers) < series_.max() - 1) + shift;
    Bools escaped = Bools::all(false);
    do {
      Tally<Key, kMarkers> tally;
      const size_t full = std::min(end, run + tally.kCapacity);
#pragma GCC unroll 3
      while (run < full) {
        const Keys x = source.keys(run, lane);
        const Keys code = count_below<kMarkers>(keys, x);
        store_bytes(code, codes + run * sizeof(CodeRow));
        escaped = (x + shift > ceiling) | (code == watched);
        tally.add(code);
        ++run;
        if (HWY_UNLIKELY(escaped.any())) break;
      }
      tally.add_to(&series_.word(1));
    } while (run < end && !escaped.any());
    return escaped;
  }

  HWY_INLINE Bools count_codes(size_t& run, size_t end) {
    const CodeRow* const rows = log_.rows.data();
    end = std::min<size_t>(end, log_.next_escape(run, end, cells()) + 1);
    do {
      Tally<Key, kMarkers> tally;
      const size_t full = std::min(end, run + tally.kCapacity);
#pragma GCC unroll 4
      for (; run < full; ++run) tally.add(load_bytes<Key>(&rows[run][lane_]));
      tally.add_to(&series_.word(1));
    } while (run < end);
    return log_.escapes<Key>(run - 1, lane_);
  }

  const Batch<Real>& batch_;
  TileLog& log_;
  Source source_;
  size_t lane_;
  SeriesVector<Real, kMarkers>& series_;
};

}  // namespace quorra::estimator::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();
#endif
