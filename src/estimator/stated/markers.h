// One series' markers, and the words that hold their counts. Keys and counts ascend, from the
// minimum to the maximum. Gap i lies strictly between markers i - 1 and i.
#pragma once

#include <algorithm>
#include <cstdint>
#include <span>
#include <vector>

#include "estimator/curve.h"
#include "estimator/stated/tuning.h"

namespace quorra::estimator::stated {

// A marker's counts. At least `up_to` values are at or below its key, and at most `below` are below
// it. A tie raises only `up_to`, so an atom needs one marker and never widens a gap. From the
// lowest bit: those two, and where its rank is thought to be, in 15ths from up_to to below + 1.
// Floats hold the counts exactly.
template <class Word>
struct Counts {
  static constexpr int kBits = 4 * sizeof(Word) - 2;
  static constexpr Word kUpTo = 1, kBelow = Word{1} << kBits;

  static int32_t up_to(Word word) { return word & (kBelow - 1); }
  static int32_t below(Word word) { return word >> kBits & (kBelow - 1); }
  static float rank(Word word) {
    const float least = up_to(word), most = below(word);
    return least + (most + 1 - least) * (int32_t(word >> 2 * kBits) * (1.f / 15));
  }
  // The guessed ranks of the first and last values that equal a marker.
  static float first_rank(Word word) { return std::min(rank(word), float(below(word)) + 1); }
  static float last_rank(Word word) { return std::max(rank(word), float(up_to(word))); }
  // A guess at the number of values between two markers, plus one.
  static float mass(Word lower, Word upper) {
    return std::max(first_rank(upper) - last_rank(lower), 0.f);
  }

  static Word of(int32_t up_to, int32_t below, float rank) {
    const float share = (rank - float(up_to)) / std::max(float(below + 1 - up_to), 1.f);
    const int32_t guess = std::min(std::max(share, 0.f), 1.f) * 15 + 0.5f;
    return up_to * kUpTo + below * kBelow + (Word(guess) << 2 * kBits);
  }
  // A new marker takes the `up_to` of the one below and the `below` of the one above, which hold
  // because counts rise with the key.
  static Word between(Word lower, Word upper) {
    return of(up_to(lower), below(upper), last_rank(lower) + 0.5f * mass(lower, upper));
  }
};

// A series in memory that belongs to someone else.
template <class Real, class Word>
struct MarkerView {
  const KeyOf<Real>* key;
  const Word* word;
  size_t size;
};

// Calls push(key, word) for a marker at each of the `escapes` of one gap, which ascend and which
// `old` has not counted. `lower` more escapes lie below the gap. No gap is widened: both sides of a
// new marker are as wide as its gap was. The gaps beyond the extremes held nothing.
template <class Real, class Word>
void admit_to_gap(MarkerView<Real, Word> old, size_t gap, std::span<const KeyOf<Real>> escapes,
                  int32_t lower, const auto& push) {
  using Words = Counts<Word>;
  const bool inner = gap > 0 && gap < old.size;
  const int32_t least = gap > 0 ? Words::up_to(old.word[gap - 1]) : 0;
  const auto half = [](KeyOf<Real> key) { return double(to_value<Real>(key)) / 2; };
  for (size_t i = 0, end = 0; i < escapes.size(); i = end) {
    while (end < escapes.size() && escapes[end] == escapes[i]) ++end;
    const int32_t before = lower + i, with = lower + end;
    if (!inner) {
      push(escapes[i], (least + with) * Words::kUpTo + (least + before) * Words::kBelow);
      continue;
    }
    // Its place among the other escapes, and along the gap, both hint at its place among the rest.
    const Word from = old.word[gap - 1], to = old.word[gap];
    const double start = half(old.key[gap - 1]), length = half(old.key[gap]) - start;
    const float way = length > 0 ? (half(escapes[i]) - start) / length : 0.5;
    const float share = (tuning::kTrust * way + 0.5f * int32_t(i + end)) /
                        (tuning::kTrust + int32_t(escapes.size()));
    const float hidden = std::max(Words::mass(from, to) - 1, 0.f);
    push(escapes[i], Words::of(least + with, Words::below(to) + before,
                               Words::last_rank(from) + with + share * hidden));
  }
}

// A threshold gets a marker once it is between the extremes. Its counts are exact, and stay so,
// because all the values beyond the old extremes escaped. There is room for one more marker for
// each threshold. Returns the new size.
template <class Key, class Word>
size_t pin_thresholds(Key* keys, Word* words, size_t size, std::span<const Key> thresholds) {
  for (const Key threshold : thresholds) {
    const size_t i = std::lower_bound(keys, keys + size, threshold) - keys;
    if (i == 0 || i == size || keys[i] == threshold) continue;
    std::copy_backward(keys + i, keys + size, keys + size + 1);
    std::copy_backward(words + i, words + size, words + size + 1);
    keys[i] = threshold, words[i] = Counts<Word>::between(words[i - 1], words[i]);
    ++size;
  }
  return size;
}

// The definition's own series. A copy of a key asks for the values in the gap above it.
template <class Real>
struct Markers {
  using Key = KeyOf<Real>;
  using Word = uint64_t;

  std::vector<Key> key;
  std::vector<Word> word;

  size_t size() const { return key.size(); }
  MarkerView<Real, Word> view() const { return {key.data(), word.data(), size()}; }
  void push(Key new_key, Word new_word) { key.push_back(new_key), word.push_back(new_word); }

  // Each one's key, `up_to` and `below`. Only its guessed rank is lost.
  template <class Marker>
  std::vector<Marker> bounds() const {
    std::vector<Marker> all(size());
    for (size_t i = 0; i < size(); ++i)
      all[i] = {key[i], Counts<Word>::up_to(word[i]), Counts<Word>::below(word[i])};
    return all;
  }

  // With a marker at each of the `escapes`, which ascend, and without the copies. No escape equals
  // a marker, since a tie is counted.
  Markers admitting(std::span<const Key> escapes) const {
    Markers after;
    for (size_t gap = 0, done = 0;; ++gap) {
      size_t end = done;
      while (end < escapes.size() && (gap == size() || escapes[end] < key[gap])) ++end;
      admit_to_gap(view(), gap, escapes.subspan(done, end - done), done,
                   [&](Key new_key, Word new_word) { after.push(new_key, new_word); });
      done = end;
      if (gap == size()) return after;
      if (gap == 0 || key[gap] != key[gap - 1])
        after.push(key[gap], word[gap] + done * (Counts<Word>::kUpTo + Counts<Word>::kBelow));
    }
  }
};

}  // namespace quorra::estimator::stated
