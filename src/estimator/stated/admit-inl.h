// Markers::admitting(), for series that lie end to end.
#if defined(QUORRA_STATED_ADMIT) == defined(HWY_TARGET_TOGGLE)
#ifdef QUORRA_STATED_ADMIT
#undef QUORRA_STATED_ADMIT
#else
#define QUORRA_STATED_ADMIT
#endif

#include "estimator/stated/lines-inl.h"
#include "estimator/stated/markers.h"

HWY_BEFORE_NAMESPACE();
namespace quorra::estimator::stated::HWY_NAMESPACE {

// Markers are copied this many at a time, whatever their number, to save a branch that cannot be
// predicted. So lists of them have room for as many more.
constexpr size_t kStretch = 48;

// Where the next marker is written.
template <class Key, class Word>
struct MarkerCursor {
  Key* key;
  Word* word;

  HWY_INLINE void push(Key new_key, Word new_word) { *key++ = new_key, *word++ = new_word; }
  HWY_INLINE void skip(size_t count) { key += count, word += count; }

  // Writes `kCount` markers, with `added` in each word, and stays where it is.
  template <size_t kCount>
  HWY_INLINE void write(const Key* keys, const Word* words, Word added = 0) const {
#pragma GCC unroll 12
    for (size_t i = 0; i < kCount; i += kLanes<Key>) Pack<Key>::load(keys + i).store(key + i);
#pragma GCC unroll 12
    for (size_t i = 0; i < kCount; i += kLanes<Word>)
      (Pack<Word>::load(words + i) + added).store(word + i);
  }

  template <size_t kAtOnce>
  HWY_INLINE void append(const Key* keys, const Word* words, size_t count) {
    for (; count > kAtOnce; count -= kAtOnce, keys += kAtOnce, words += kAtOnce)
      write<kAtOnce>(keys, words), skip(kAtOnce);
    write<kAtOnce>(keys, words), skip(count);
  }
};

// Returns the end of what it wrote.
template <class Real, class Word, class Key = KeyOf<Real>>
HWY_INLINE MarkerCursor<Key, Word> admit(MarkerView<Real, Word> old, std::span<const Key> escapes,
                                         MarkerCursor<Key, Word> out) {
  for (size_t gap = 0, done = 0;;) {
    size_t end = done;
    while (end < escapes.size() && (gap == old.size || escapes[end] < old.key[gap])) ++end;
    if (end > done) {
      admit_to_gap(old, gap, escapes.subspan(done, end - done), done,
                   [&](Key key, Word word) { *out.key++ = key, *out.word++ = word; });
      done = end;
    }
    if (gap == old.size) return out;
    // It goes on up to the next escape, or the next copy.
    const Pack<Key> limit = done < escapes.size() ? escapes[done] : std::numeric_limits<Key>::max();
    const Key* const keys = old.key + gap;
    uint64_t stops = uint64_t{1} << (std::min(kStretch, old.size - gap) - 1);
#pragma GCC unroll 12
    for (size_t i = 0; i < kStretch; i += kLanes<Key>) {
      const Pack<Key> next = Pack<Key>::load(keys + i + 1);
      stops |= uint64_t{((next > limit) | (next == Pack<Key>::load(keys + i))).bits()} << i;
    }
    const size_t count = std::countr_zero(stops) + 1;
    out.template write<kStretch>(keys, old.word + gap,
                                 done * (Counts<Word>::kUpTo + Counts<Word>::kBelow));
    out.skip(count), gap += count;
    gap += (gap < old.size) & (old.key[gap] == old.key[gap - 1]);
  }
}

}  // namespace quorra::estimator::stated::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();
#endif
