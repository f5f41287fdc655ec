// The bins that all cells of a field share (docs/internals/binned-fields.md#bins).
#pragma once

#include <vector>

#include "estimator/binned/spec.h"
#include "estimator/keys.h"

namespace quorra::estimator::binned {

// A bin's number. Codes rise with values, except that the dry value's is always 0. Those of a
// float32 field fit in 32 bits.
using Code = int64_t;
constexpr Code kDry = 0;

// The keys (keys.h) of the least and the greatest value that have one code.
template <class Real>
struct Bin {
  KeyOf<Real> first, last;

  Real centre() const {
    const double low = to_value<Real>(first), high = to_value<Real>(last);
    return first == last ? to_value<Real>(first) : static_cast<Real>(low + (high - low) / 2);
  }
};

// Bins are open below and closed above, and 0 has one to itself. Those for each sign are counted
// outwards from 1, through three stretches. Thresholds and exact values then split some of them.
template <class Real>
struct Stretches {
  using Key = KeyOf<Real>;

  // Decimal bins are even, and the k-th ends at k * units / bins.
  Real units, bins;
  Key decimal_end, last_decimal;  // a key, which is that of a power of two, and a bin
  // Binary bins are even too. They are for floats that are too far apart for decimal edges.
  Real binary_width;
  Key binary_end, last_binary;
  // Each of the other bins has 2^shift floats.
  int shift;

  Real edge(Key bin) const { return static_cast<Real>(bin) * units / bins; }
};

// Immutable.
template <class Real>
class Scale {
 public:
  using Key = KeyOf<Real>;

  // Throws UserError if the error is not a usable one.
  explicit Scale(const Spec& spec);

  const Stretches<Real>& stretches() const { return stretches_; }
  // Ascending. Each adds 1 to the codes of the keys above it.
  const std::vector<Key>& splits() const { return splits_; }
  // This is then taken from every code.
  Key splits_below_zero() const { return splits_below_zero_; }
  Key dry() const { return dry_; }
  Key greatest() const { return greatest_; }  // but for the dry value

  // The code that a value has unless it is dry. So the dry value's says where that ranks. This is
  // a search, for use outside loops: codes-inl.h codes a solver's values.
  Code place_of(Key key) const;
  // Any number gives some bin of finite values.
  Bin<Real> bin(Code code) const;
  Bin<Real> bin_of(Key key) const { return bin(place_of(key)); }
  // Whether it is 0, the dry value or one of the spec's exact values.
  bool is_exact(Key key) const { return std::ranges::binary_search(exact_, key); }

 private:
  Key start_of(Key bin) const;
  Bin<Real> unsplit(Code bin) const;
  Code unsplit_place_of(Key key) const;

  Stretches<Real> stretches_;
  Key last_bin_;
  Key dry_, greatest_;
  std::vector<Key> exact_, splits_;
  std::vector<Code> codes_above_splits_;
  Key splits_below_zero_ = 0;
};

}  // namespace quorra::estimator::binned
