// The weights with which a kept field's maps are read (journal/weights.md). They are whole numbers,
// so that no bit of a map depends on the order of the runs.
#pragma once

#include <span>

#include "platform/base/codec.h"

namespace quorra::estimator {

using Weight = uint64_t;

// The end from which annual rates are added up, for a level, a threshold's rate or a hazard curve.
enum class Side : uint8_t { kHigh, kLow };

// From which strata the events were drawn, a fixed number from each. Strata may have any numbers.
struct Strata {
  // An event that was drawn, and is not in the maps.
  struct Absent {
    uint32_t stratum;
    double rate;
    bool is_missing;  // so it may have any value; or else it fails a condition, and passes no level
    QUORRA_FIELDS(stratum, rate, is_missing)
  };
  std::vector<uint32_t> of_places;  // in the manifest
  std::vector<Absent> absent;
  QUORRA_FIELDS(of_places, absent)
};

// Cheap to copy, since each part of a large map has one.
struct Weighting {
  // Scales rates, which are finite and not negative, by a power of two. `counted` has one for each
  // place in the manifest. `missing` are those of the runs that the maps lack.
  static Weighting of(std::span<const double> counted, std::span<const double> missing = {});

  // One for each place. They throw UserError unless of() could have made this for so many `runs`.
  std::vector<double> rates(uint32_t runs) const;
  std::vector<Weight> weights(uint32_t runs) const;

  SharedText packed;  // the rates
  Weight missing = 0;
  double missing_squares = 0;  // the sum of the squares of those weights
  int32_t exponent = 0;        // a weight of 1 is a rate of 2 to this power
  // Unless it is empty, the maps are of changes. It is an encoded list of partners: see pairing.h.
  SharedText partners;
  Side side = Side::kHigh;
  SharedText strata;  // empty, or encoded Strata
  QUORRA_FIELDS(packed, missing, missing_squares, exponent, partners, side, strata)
};

}  // namespace quorra::estimator
