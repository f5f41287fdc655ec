// Works out a Regression from the inputs' quantiles in a manifest's runs.
#pragma once

#include <utility>

#include "estimator/moments/regression.h"

namespace quorra::estimator {

// With the assumptions that the counted runs contradict.
struct Regressed {
  Regression regression;
  std::vector<std::pair<size_t, size_t>> dependent;   // pairs of inputs
  std::vector<std::pair<size_t, size_t>> confounded;  // an input, and a column that is none
  std::vector<size_t> unfairly_sampled;
};

// The sums of some inputs' terms, and of their products in pairs.
struct TermSums {
  explicit TermSums(size_t inputs);
  // One run's, for each input.
  void add(std::span<const Quantile> quantiles);

  uint32_t runs = 0;
  std::vector<double> terms;
  std::vector<double> products;  // a matrix, of which the lower triangle is filled
};

// Takes a manifest's runs in their order, so that each epoch costs only its new ones.
class Regressor {
 public:
  // For each input, the quantiles of all rows of its table; none if it is drawn from a
  // distribution. `columns` has the same for each column of the table; none if it is an input.
  explicit Regressor(std::span<const std::vector<Quantile>> tables,
                     std::span<const std::vector<Quantile>> columns = {});

  uint32_t runs() const { return counted_.runs; }
  void add(std::span<const Quantile> quantiles) { counted_.add(quantiles); }
  Regressed regress() const;

 private:
  TermSums counted_;
  std::vector<TermSums> tables_;
  Regressed fixed_;  // the members that do not depend on the runs
};

}  // namespace quorra::estimator
