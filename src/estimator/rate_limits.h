// Confidence limits of the rate at which a level is passed, and so of a return level
// (journal/statistics-of-designs.md).
#pragma once

#include "estimator/weighting.h"

namespace quorra::estimator {

constexpr double kDeviations = 1.959963984540054;  // of a normal law, for 95%

// Fay and Feuer's limit for a sum of weights, by Wilson and Hilferty's approximation to the gamma.
double gamma_limit(double sum, double variance, double deviations);

// The interval of a return level, where a fixed number of events was drawn from each stratum.
// Higher values are worse. No bit of it depends on the order of the runs.
class StratifiedLevel {
 public:
  // Both have an entry for each place in the manifest. Strata may have any numbers.
  StratifiedLevel(std::span<const uint32_t> strata, std::span<const Weight> weights);

  struct Event {
    double value;
    uint32_t run;  // its place in the manifest
  };
  // The runs with weight that are not listed have the value `dry`. Only a value whose size is below
  // `largest` is a measurement, and not a mark.
  void assign(std::span<const Event> wet, double dry, double largest);

  // The lower and the upper end, for the level that is reached with this weight.
  std::pair<double, double> interval(double weight, double missing) const;

 private:
  struct Sums {
    double runs = 0, weights = 0, squares = 0;
    void add(double weight) { runs += 1, weights += weight, squares += weight * weight; }
  };
  struct Stratum {
    Sums all;
    double heaviest = 0;
    double runs_through = 0;  // in the strata that are no heavier
    double variance_of(const Sums& some) const;
  };
  struct Point {  // of the hazard curve
    double value;
    double least_at_or_above, most_above;  // limits of the weight
  };
  struct Entry {
    double value;
    uint32_t stratum;
    Sums sums;
  };

  std::vector<Entry> entries_of(std::span<const Event> wet, double dry) const;
  // For each stratum, a value that one more of its events might reach, and its weight.
  std::vector<std::pair<double, double>> reaches(std::span<const Entry> measured) const;

  // The heaviest event that might be next, after so many from this stratum and lighter ones.
  double next_after(uint32_t stratum, double events) const;

  std::vector<uint32_t> stratum_of_;  // each run
  std::vector<Weight> weights_;
  std::vector<Stratum> strata_;  // the lightest first
  std::vector<Point> curve_;     // the worst first
};

}  // namespace quorra::estimator
