// What is promised of a field's percentiles. Readers ask this, and never which estimator it has.
#pragma once

#include "study/layout.h"

namespace quorra::study {

struct Guarantee {
  bool is_bounded = true;  // each estimate has an interval that is narrower than the extremes
  // The errors that were chosen in advance, of which a field has at most one. With `in_units`, a
  // rank error says nothing: it is large wherever the runs differ by less than that error.
  std::vector<double> in_points;  // in rank, for each of the study's percentiles
  std::optional<estimator::ErrorInUnits> in_units;

  bool is_chosen() const { return in_units || !in_points.empty(); }
};

// That of the fields which have no error in their own units. Empty if they all have one.
std::optional<Guarantee> guarantee_in_rank(const Layout& layout);
Guarantee guarantee_of(const Layout& layout, const Field& field);

// Whether its percentiles are found by sorting the very values that were sent.
bool is_exact(const Field& field);
// Whether any field is neither exact nor has an error in its own units. If none is, a reader has no
// use for a word about rank errors.
bool has_rank_errors(const Layout& layout);

// For a reader's labels: that of the fields which have no error in their own units, or "binned".
const char* estimator_name(const Layout& layout);

}  // namespace quorra::study
