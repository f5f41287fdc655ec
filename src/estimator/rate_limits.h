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
  // `weights` and `exponent` are a Weighting's. Throws UserError unless the strata suit them.
  StratifiedLevel(const Strata& strata, std::span<const Weight> weights, int exponent);

  struct Event {
    double value;
    uint32_t run;  // its place in the manifest
  };
  // The runs with weight that are not listed have the value `dry`. Only a value whose size is below
  // `largest` is a measurement, and not a mark.
  void assign(std::span<const Event> wet, double dry, double largest);

  // The lower and the upper end, for the level that is reached with this weight.
  std::pair<double, double> interval(double weight) const;

 private:
  struct Sums {
    double runs = 0, weights = 0, squares = 0;
    void add(double weight) { runs += 1, weights += weight, squares += weight * weight; }
  };
  struct Stratum {
    Sums counted, missing;
    double drawn = 0;  // with the events that fail a condition
    double heaviest = 0;
    double runs_through = 0;  // that are not missing, in the strata that are no heavier
    double variance_of(const Sums& some) const;
  };
  struct Point {  // of the hazard curve
    double value;
    double above, variance;  // of the weight, with the missing events
    double next;             // the weight of the event that might be the next to pass it
    double least_at_or_above = 0;
  };
  struct Tail {  // of one stratum's measured values
    double highest = 0, spread = 0;
    int count = 0;
  };
  struct Passed;
  struct Entry {
    double value;
    uint32_t stratum;
    Sums sums;
  };

  std::vector<Entry> entries_of(std::span<const Event> wet, double dry) const;
  void find_tails(std::span<const Entry> measured);
  // For each stratum, a value that one more of its events might reach, and its weight.
  std::vector<std::pair<double, double>> reaches(double weight) const;

  // The heaviest event that might be next, after so many from this stratum and lighter ones.
  double next_after(uint32_t stratum, double events) const;

  std::vector<uint32_t> stratum_of_;  // each run
  std::vector<Weight> weights_;
  std::vector<Stratum> strata_;  // the lightest first
  std::vector<Tail> tails_;
  std::vector<Point> curve_;  // the worst first
};

}  // namespace quorra::estimator
