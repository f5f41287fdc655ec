// One series' markers, unpacked for a round or a reading, and the words that store their counts.
#pragma once

#include <algorithm>
#include <cstdint>
#include <span>
#include <vector>

#include "estimator/curve.h"
#include "estimator/stated/tuning.h"

namespace quorra::estimator::stated {

// Loops over markers may run on to the end of a block, over entries that mean nothing.
constexpr int kBlock = 16;

// A marker's counts. At least `up_to` values are at or below its key, and at most `below` are below
// it. A tie raises only `up_to`, so an atom needs one marker and never widens a gap. From the
// lowest bit: those two, and where its rank is thought to be, in 15ths from up_to to below + 1.
template <class Word>
struct Counts {
  static constexpr int kBits = 4 * sizeof(Word) - 2;
  static constexpr Word kUpTo = 1, kBelow = Word{1} << kBits;

  static int32_t up_to(Word word) { return word & (kBelow - 1); }
  static int32_t below(Word word) { return word >> kBits & (kBelow - 1); }
  static int32_t guess(Word word) { return word >> 2 * kBits; }
  static Word of(int32_t up_to, int32_t below, int32_t guess) {
    return up_to * kUpTo + below * kBelow + (Word(guess) << 2 * kBits);
  }
};

// Keys and counts ascend, from the minimum to the maximum. Gap i lies strictly between markers i -
// 1 and i. Counts are floats, which hold them exactly, so that loops over them become vector code.
template <class Real>
class Markers {
 public:
  using Key = KeyOf<Real>;

  std::vector<Key> key;
  std::vector<float> up_to, below, rank;
  int size = 0;

  void reserve(size_t markers) {
    if (key.size() < markers + kBlock + kBlock) grow(2 * (markers + kBlock));
  }

  void push(Key new_key, float new_up_to, float new_below, float new_rank) {
    key[size] = new_key, up_to[size] = new_up_to, below[size] = new_below, rank[size] = new_rank;
    ++size;
  }

  // Appends markers [first, end) of `from`, with `added` more values below each.
  void append(const Markers& from, int first, int end, float added = 0) {
    for (int i = first; i < end; i += kBlock) {
      const int to = size + i - first;
      std::copy_n(&from.key[i], kBlock, &key[to]);
      add_block(&from.up_to[i], added, &up_to[to]);
      add_block(&from.below[i], added, &below[to]);
      add_block(&from.rank[i], added, &rank[to]);
    }
    size += end - first;
  }

  // `words` has room to the end of a block, here and in pack().
  template <class Word>
  void unpack(std::span<const Key> keys, const Word* words) {
    size = keys.size();
    reserve(size);
    std::ranges::copy(keys, key.begin());
    for (int first = 0; first < size; first += kBlock)
      unpack_block(words + first, &up_to[first], &below[first], &rank[first]);
  }

  template <class Word>
  void pack(Word* __restrict words) const {
    for (int first = 0, end = size; first < end; first += kBlock) {
      for (size_t lane = 0; lane < kBlock; ++lane) {
        const size_t i = first + lane;
        const float share = (rank[i] - up_to[i]) / std::max(below[i] + 1 - up_to[i], 1.f);
        words[i] =
            Counts<Word>::of(up_to[i], below[i], std::min(std::max(share, 0.f), 1.f) * 15 + 0.5f);
      }
    }
  }

  // The guessed ranks of the first and last values that equal a marker.
  float first_rank(int i) const { return std::min(rank[i], below[i] + 1); }
  float last_rank(int i) const { return std::max(rank[i], up_to[i]); }
  // A guess at the number of values in a gap, plus one.
  float mass(int gap) const { return std::max(first_rank(gap) - last_rank(gap - 1), 0.f); }

  // Becomes `old` with a marker at each of the `escapes`, which ascend and which `old` has not
  // counted. None of them widens a gap: both sides of a new marker are as wide as its gap was.
  // Copies of a marker, which only asked for escapes, go.
  void admit(const Markers& old, std::span<const Key> escapes) {
    reserve(old.size + escapes.size());
    size = 0;
    size_t done = 0;
    for (int gap = 0; gap <= old.size;) {
      size_t end = done;
      while (end < escapes.size() && (gap == old.size || escapes[end] < old.key[gap])) ++end;
      if (end > done) admit_to_gap(old, gap, escapes.subspan(done, end - done), done);
      done = end;
      if (gap == old.size) break;
      // No escape equals a marker, since a tie is counted.
      const Key next = done < escapes.size() ? escapes[done] : std::numeric_limits<Key>::max();
      const int first = gap++;
      gap = old.end_of_run(gap, next);
      append(old, first, gap, done);
      gap += gap < old.size && old.key[gap] == old.key[gap - 1];
    }
  }

 private:
  [[gnu::noinline]] void grow(size_t room) {
    key.resize(room);
    for (std::vector<float>* counts : {&up_to, &below, &rank}) counts->resize(room);
  }

  template <class Word>
  static void unpack_block(const Word* words, float* __restrict up_to, float* __restrict below,
                           float* __restrict rank) {
    for (int i = 0; i < kBlock; ++i) {
      const float least = Counts<Word>::up_to(words[i]), most = Counts<Word>::below(words[i]);
      up_to[i] = least, below[i] = most;
      rank[i] = least + (most + 1 - least) * (Counts<Word>::guess(words[i]) * (1.f / 15));
    }
  }

  static void add_block(const float* __restrict from, float added, float* __restrict to) {
    for (int i = 0; i < kBlock; ++i) to[i] = from[i] + added;
  }

  // The first marker from `first` on that is a copy, or is not below `limit`; or else the size.
  int end_of_run(int first, Key limit) const {
    for (; first < size; first += kBlock) {
      const Key* const keys = &key[first - 1];
      int found = kBlock;
      for (int i = 0; i < kBlock; ++i) {
        const int other = ((keys[i + 1] < limit) & (keys[i + 1] != keys[i])) * kBlock + i;
        found = other < found ? other : found;
      }
      if (found < kBlock) return std::min(first + found, size);
    }
    return size;
  }

  // `lower` escapes lie below the gap. The gaps beyond the extremes held nothing.
  void admit_to_gap(const Markers& old, int gap, std::span<const Key> escapes, float lower) {
    const bool inner = gap > 0 && gap < old.size;
    const float least = gap > 0 ? old.up_to[gap - 1] : 0, most = inner ? old.below[gap] : least;
    const float base = inner ? old.last_rank(gap - 1) : least;
    const float hidden = inner ? std::max(old.mass(gap) - 1, 0.f) : 0;
    for (size_t i = 0, end = 0; i < escapes.size(); i = end) {
      while (end < escapes.size() && escapes[end] == escapes[i]) ++end;
      // Its place among the other escapes, and along the gap, both hint at its place among the
      // rest.
      const float way = inner ? way_along(old.key[gap - 1], escapes[i], old.key[gap]) : 0;
      const float share =
          (tuning::kTrust * way + 0.5f * (i + end)) / (tuning::kTrust + escapes.size());
      push(escapes[i], lower + least + end, lower + most + i, lower + base + end + share * hidden);
    }
  }

  static float way_along(Key from, Key key, Key to) {
    const auto half = [](Key k) { return double(to_value<Real>(k)) / 2; };
    const double length = half(to) - half(from);
    return length > 0 ? (half(key) - half(from)) / length : 0.5;
  }
};

}  // namespace quorra::estimator::stated
