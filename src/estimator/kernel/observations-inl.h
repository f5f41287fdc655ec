// One tile's way through a batch: its codes and escapes, and where its values come from.
#if defined(QUORRA_KERNEL_OBSERVATIONS) == defined(HWY_TARGET_TOGGLE)
#ifdef QUORRA_KERNEL_OBSERVATIONS
#undef QUORRA_KERNEL_OBSERVATIONS
#else
#define QUORRA_KERNEL_OBSERVATIONS
#endif

#include "estimator/kernel/pack-inl.h"
#include "estimator/sketch.h"

HWY_BEFORE_NAMESPACE();
namespace quorra::estimator::HWY_NAMESPACE {

// One tile's codes and escapes, by run.
class TileLog {
 public:
  explicit TileLog(uint32_t runs) : rows(runs), escaped(runs + kRunsAtOnce) {}

  template <class Key>
  HWY_INLINE void add_escapes(size_t run, size_t lane, Flags<Key> where) {
    escaped[run] |= where.bits() << lane;
    any_escaped = true;
  }

  template <class Key>
  HWY_INLINE Flags<Key> escapes(size_t run, size_t lane) const {
    return Flags<Key>::from_bits(escaped[run] >> lane);
  }

  // The first run from `run` on in which any of `cells` escaped, or else at least `end`.
  HWY_INLINE size_t next_escape(size_t run, size_t end, uint16_t cells = UINT16_MAX) const {
    const hn::CappedTag<uint16_t, kRunsAtOnce> tag;
    for (; any_escaped && run < end; run += hn::Lanes(tag)) {
      const auto some = hn::And(hn::LoadU(tag, &escaped[run]), hn::Set(tag, cells));
      const intptr_t first = hn::FindFirstTrue(tag, hn::Ne(some, hn::Zero(tag)));
      if (first >= 0) return run + first;
    }
    return end;
  }

  void clear_escapes() {
    if (std::exchange(any_escaped, false)) std::ranges::fill(escaped, 0);
  }

  std::vector<CodeRow> rows;
  std::vector<uint16_t> escaped;  // a bit for each cell
  bool any_escaped = false;

 private:
  static constexpr size_t kRunsAtOnce = 32;
};

// Each run's values are a stream of their own, and a batch has more streams than the processor can
// follow. So while a group of tiles is folded, the next group's values are fetched: one line with
// each row, but all the lines of one run together, which memory serves faster.
template <class Real>
class Lookahead {
 public:
  Lookahead(const std::byte* const* values, size_t runs) : runs_(runs), lines_(kGroup * runs) {
    for (size_t i = 0; i < lines_.size(); ++i) {
      lines_[i] = values[i / kGroup] + (kGroup + 1 + i % kGroup) * kRowBytes;
    }
  }

  // What to fetch during the tile at `cell`: for each run, lines[run] + offset.
  struct Share {
    const std::byte* const* lines;
    size_t offset;
  };
  Share share(size_t cell) const {
    const size_t tile = cell / kTileCells;
    return {lines_.data() + tile % kGroup * runs_, tile / kGroup * kGroup * kRowBytes};
  }

  static constexpr size_t kRowBytes = kTileCells * sizeof(Real);

 private:
  static constexpr size_t kGroup = 8;
  size_t runs_;
  std::vector<const std::byte*> lines_;
};

// Observations that come from values, and leave their codes in the log.
template <class Real>
struct FromValues {
  static constexpr bool kHasCodes = false;
  const std::byte* const* values;
  size_t offset;  // of the tile
  Lookahead<Real>::Share ahead;

  HWY_INLINE Pack<KeyOf<Real>> keys(size_t run, size_t lane) const {
    constexpr int kIntoSecondCache = 2;
    const std::byte* first = values[run] + (offset + lane * sizeof(Real));
    __builtin_prefetch(ahead.lines[run] + (ahead.offset + lane * sizeof(Real)), 0,
                       kIntoSecondCache);
    // The last byte of the next tile's values, which need not start on a line.
    __builtin_prefetch(first + Lookahead<Real>::kRowBytes + sizeof(Pack<Real>) - 1);
    return to_key(Pack<Real>::load(first));
  }
};

// Observations whose codes are in the log already. Only the escapes have keys.
template <class Real>
struct FromCodes {
  static constexpr bool kHasCodes = true;
  const std::array<Real, kTileCells>* escapes;

  HWY_INLINE Pack<KeyOf<Real>> keys(size_t run, size_t lane) const {
    return to_key(Pack<Real>::load(&escapes[run][lane]));
  }
};

}  // namespace quorra::estimator::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();
#endif
