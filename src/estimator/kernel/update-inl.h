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
  // One tile's codes and escapes, by run.
  std::vector<CodeRow> rows;
  std::vector<uint16_t> escaped;
};

// Observations that come from values, and leave their codes in the batch.
template <class Real>
struct FromValues {
  static constexpr bool kHasCodes = false;
  // Each run is a stream of its own, and a batch has more than the processor can follow.
  static constexpr size_t kPrefetchBytes = 128;
  const std::byte* const* values;
  size_t offset;  // of the tile

  HWY_INLINE Pack<KeyOf<Real>> keys(uint32_t run, size_t lane) const {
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

  HWY_INLINE Pack<KeyOf<Real>> keys(uint32_t run, size_t lane) const {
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
    while (run < batch_.runs) {
      const uint32_t move = batch_.rules.next_move(before + run, phase) - before;
      const uint32_t end = std::min(move, batch_.runs);
      while (run < end) run = count_until_escape(run, end);
      if (run == move) lineup(run - 1).move();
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
    for (uint32_t i = 0; i < kept; ++i) {
      const Keys other = strip_.state[i];
      strip_.state[i] = min(x, other);
      x = max(x, other);
    }
    strip_.state[kept] = x;
  }

  HWY_NOINLINE void end_warm_up() {
    const Strip<Real, kMarkers> warm = strip_;
    const Keys* sorted = warm.state;
    strip_.max() = sorted[strip_.kWords - 1];
    for (int i = 1; i <= kMarkers; ++i) {
      const Keys value = sorted[2 * i - 1];
      const Keys key =
          minus(value, (value == sorted[2 * i + 1]) & (value != sorted[std::max(2 * i - 3, 0)]));
      Keys count = 0;
      for (const Keys& kept : warm.state) count = plus(count, kept <= key);
      strip_.key(i) = key;
      strip_.word(i) = count;
    }
  }

  // The watching marker, or -1.
  HWY_INLINE Keys watcher() const {
    Keys found = -1;
#pragma GCC unroll 31
    for (int i = 1; i <= kMarkers; ++i) {
      const Keys stage = Words<Real>::stage(strip_.word(i));
      found = pick(stage == Words<Real>::bits_of(Stage::kWatching), Keys(i), found);
    }
    return found;
  }

  // Counts runs until `end`, or until a value escapes. Returns the next run to count.
  HWY_INLINE uint32_t count_until_escape(uint32_t run, uint32_t end) {
    const Source source = source_;
    const size_t lane = lane_;
    CodeRow* const rows = batch_.rows.data();
    const Keys* const keys = &strip_.key(1);
    const Keys watched = watcher();
    const Keys floor = plus(strip_.min(), strip_.key(1) > strip_.min());
    const Keys ceiling = minus(strip_.max(), strip_.key(kMarkers) < strip_.max() - 1);
    Keys code;
    Bools escaped;
    do {
      Tally<Key, kMarkers> tally;
      const uint32_t full = std::min(end, run + tally.kCapacity);
      do {
        if constexpr (Source::kHasCodes) {
          code = load_bytes<Key>(&rows[run][lane]);
          escaped = logged_escapes(run);
        } else {
          const Keys x = source.keys(run, lane);
          code = count_below<kMarkers>(keys, x);
          store_bytes(code, &rows[run][lane]);
          escaped = (clamp(x, floor, ceiling) != x) | (code == watched);
        }
        tally.add(code);
      } while (++run < full && !escaped.any());
      tally.add_to(&strip_.word(1));
    } while (run < end && !escaped.any());

    if (escaped.any()) {
      if constexpr (!Source::kHasCodes) batch_.escaped[run - 1] |= escaped.bits() << lane;
      lineup(run - 1).escape(escaped, source.keys(run - 1, lane), pick(code == watched, code, 0));
    }
    return run;
  }

  Batch<Real>& batch_;
  Source source_;
  size_t lane_;
  Strip<Real, kMarkers>& strip_;
};

}  // namespace quorra::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();
#endif
