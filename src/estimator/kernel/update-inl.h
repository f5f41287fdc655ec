// series.h for a vector of series: takes a strip through a batch of runs.
#if defined(QUORRA_KERNEL_UPDATE) == defined(HWY_TARGET_TOGGLE)
#ifdef QUORRA_KERNEL_UPDATE
#undef QUORRA_KERNEL_UPDATE
#else
#define QUORRA_KERNEL_UPDATE
#endif

#include "estimator/code_stream.h"
#include "estimator/kernel/count-inl.h"
#include "estimator/kernel/lineup-inl.h"

HWY_BEFORE_NAMESPACE();
namespace quorra::HWY_NAMESPACE {

// What all tiles of one batch share.
template <class Real>
struct Batch {
  const Rules<Real>& rules;
  Words<Real> words;
  uint32_t runs_before, runs, warm_runs;
  std::vector<typename Rules<Real>::Moment> moments;  // by run, after the warm-up
  std::array<uint32_t, kPhases> first_moves;          // by phase: Rules::next_move()
  // One tile's codes and escapes, by run.
  std::vector<CodeRow> rows;
  std::vector<uint16_t> escaped;  // a bit for each cell, and then kSpareRuns of zeros

  static constexpr size_t kSpareRuns = 32;

  // The first run from `run` on in which any of `cells` escaped, or else at least `end`.
  HWY_INLINE uint32_t next_escape(uint32_t run, uint32_t end, uint16_t cells = UINT16_MAX) const {
    const hn::CappedTag<uint16_t, kSpareRuns> tag;
    for (; run < end; run += hn::Lanes(tag)) {
      const auto some = hn::And(hn::LoadU(tag, &escaped[run]), hn::Set(tag, cells));
      const intptr_t first = hn::FindFirstTrue(tag, hn::Ne(some, hn::Zero(tag)));
      if (first >= 0) return run + first;
    }
    return end;
  }
};

// Observations that come from values, and leave their codes in the batch.
template <class Real>
struct FromValues {
  static constexpr bool kHasCodes = false;
  // Each run is a stream of its own, and a batch has more than the processor can follow.
  static constexpr size_t kPrefetchBytes = 128;
  const std::byte* const* values;
  size_t offset;  // of the tile

  HWY_INLINE Pack<KeyOf<Real>> keys(size_t run, size_t lane) const {
    const std::byte* first = values[run] + offset + lane * sizeof(Real);
    __builtin_prefetch(first + kPrefetchBytes);
    return to_key(Pack<Real>::load(first));
  }
};

// Observations whose codes are in the batch already.
template <class Real>
struct FromCodes {
  static constexpr bool kHasCodes = true;
  const std::array<Real, kTileCells>* escapes;

  HWY_INLINE Pack<KeyOf<Real>> keys(size_t run, size_t lane) const {
    return to_key(Pack<Real>::load(&escapes[run][lane]));
  }
};

template <class Real, int kMarkers, class Source>
class StripUpdate {
 public:
  using Key = KeyOf<Real>;
  using Keys = Pack<Key>;
  using Bools = Keys::Bools;

  // `lane` is the strip's first cell in its tile.
  HWY_INLINE StripUpdate(Batch<Real>& batch, Source source, size_t lane,
                         Strip<Real, kMarkers>& strip)
      : batch_(batch), source_(source), lane_(lane), strip_(strip) {}

  HWY_INLINE void run(uint32_t phase) {
    const uint32_t before = batch_.runs_before;
    uint32_t run = 0;
    for (; run < batch_.warm_runs; ++run) keep_sorted(run);
    if (run < batch_.runs && before + run == strip_.kWords) end_warm_up();
    for (uint32_t move = batch_.first_moves[phase]; run < batch_.runs;) {
      count(run, std::min(move - before, batch_.runs));
      if ((run = move - before) > batch_.runs) break;
      lineup(run - 1).move();
      move = batch_.rules.next_move(move, phase);
    }
  }

 private:
  HWY_INLINE Lineup<Real, kMarkers> lineup(uint32_t run) const {
    return {batch_.words, batch_.moments[run - batch_.warm_runs], strip_};
  }

  HWY_INLINE Bools logged_escapes(uint32_t run) const {
    return Bools::from_bits(batch_.escaped[run] >> lane_);
  }

  HWY_INLINE void keep_sorted(uint32_t run) {
    Keys x = source_.keys(run, lane_);
    if constexpr (Source::kHasCodes) {
      x = pick(logged_escapes(run), x, 0);
    } else {
      batch_.escaped[run] |= (x != 0).bits() << lane_;
    }
    const uint32_t kept = batch_.runs_before + run;
    // Each place takes the middle one of x, its own value and the one below.
    Keys* const sorted = strip_.state;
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
    const Strip<Real, kMarkers> warm = strip_;
    const Keys* sorted = warm.state;
    strip_.max() = sorted[strip_.kWords - 1];
    for (int i = 1; i <= kMarkers; ++i) {
      const Keys value = sorted[2 * i - 1];
      const Keys key =
          minus(value, (value == sorted[2 * i + 1]) & (value != sorted[std::max(2 * i - 3, 0)]));
      Keys count = strip_.kWords;
#pragma GCC unroll 8
      for (const Keys& kept : warm.state) count = minus(count, kept > key);
      strip_.key(i) = key;
      strip_.word(i) = count;
    }
  }

  // Takes the strip through runs between which no move comes.
  HWY_NOINLINE void count(size_t run, size_t end) {
    Keys watched = Lineup<Real, kMarkers>::watcher(strip_);
    while (run < end) {
      const Bools escaped = Source::kHasCodes ? count_codes(run, end) : classify(run, end, watched);
      if (!escaped.any()) return;
      const Keys code = load_bytes<Key>(&batch_.rows[run - 1][lane_]);
      lineup(run - 1).escape(escaped, source_.keys(run - 1, lane_), code, watched);
    }
  }

  // These two count values, and advance `run`, until `end` or until some have escaped.
  HWY_INLINE Bools classify(size_t& run, size_t end, Keys watched) {
    const Source source = source_;
    const size_t lane = lane_;
    uint8_t* const codes = &batch_.rows[0][lane];
    Keys keys[kMarkers];
#pragma GCC unroll 31
    for (int i = 0; i < kMarkers; ++i) keys[i] = strip_.key(i + 1).v;
    // Shifted so that the values below the floor wrap round to above the ceiling.
    const Keys floor = plus(strip_.min(), strip_.key(1) > strip_.min());
    const Keys shift = Keys(std::numeric_limits<Key>::min()) - floor;
    const Keys ceiling = minus(strip_.max(), strip_.key(kMarkers) < strip_.max() - 1) + shift;
    Bools escaped;
    do {
      Tally<Key, kMarkers> tally;
      const size_t full = std::min(end, run + tally.kCapacity);
      do {
        const Keys x = source.keys(run, lane);
        const Keys code = count_below<kMarkers>(keys, x);
        store_bytes(code, codes + run * sizeof(CodeRow));
        escaped = (x + shift > ceiling) | (code == watched);
        tally.add(code);
      } while (++run < full && HWY_LIKELY(!escaped.any()));
      tally.add_to(&strip_.word(1));
    } while (run < end && !escaped.any());
    batch_.escaped[run - 1] |= escaped.bits() << lane;
    return escaped;
  }

  HWY_INLINE Bools count_codes(size_t& run, size_t end) {
    const CodeRow* const rows = batch_.rows.data();
    end = std::min<size_t>(end, batch_.next_escape(run, end, ((1 << kLanes<Key>)-1) << lane_) + 1);
    do {
      Tally<Key, kMarkers> tally;
      const size_t full = std::min(end, run + tally.kCapacity);
      for (; run < full; ++run) tally.add(load_bytes<Key>(&rows[run][lane_]));
      tally.add_to(&strip_.word(1));
    } while (run < end);
    return logged_escapes(run - 1);
  }

  Batch<Real>& batch_;
  Source source_;
  size_t lane_;
  Strip<Real, kMarkers>& strip_;
};

}  // namespace quorra::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();
#endif
