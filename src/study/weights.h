// [weights] and `return_periods`. They may change at any time, since only reads use them
// (journal/weights.md).
#pragma once

#include <algorithm>
#include <string>
#include <vector>

#include "platform/base/codec.h"
#include "study/field.h"

namespace quorra::study {

struct Weights {
  std::vector<std::string> sets;           // named after their columns
  std::vector<std::vector<double>> rates;  // [set][run], for all the table's rows
  std::vector<std::string> fields;         // those that the sets apply to
  std::vector<double> return_periods;      // ascending; with any, the weights are annual rates
  std::vector<RunId> withdrawn;            // ascending; from every kept field
  std::vector<std::string> low_is_worse;   // of `fields`
  QUORRA_FIELDS(sets, rates, fields, return_periods, withdrawn, low_is_worse)
  std::vector<uint32_t> strata;  // empty, or a number for each of the table's runs
  std::string digest = "none";   // of those
  // Those with return levels whose worse end is only a guess. Only earlier releases began so.
  std::vector<std::string> with_doubtful_ends;
  bool in_design_table = false;

  bool empty() const { return sets.empty() && withdrawn.empty(); }
  bool apply_to(const std::string& field) const { return std::ranges::count(fields, field) > 0; }
  bool give_rates_to(const std::string& field) const {
    return apply_to(field) && !return_periods.empty();
  }
  bool withdraw(RunId run) const { return std::ranges::binary_search(withdrawn, run); }
};

// What the confidence intervals of weighted maps rest on.
std::string confidence_warning(const Weights& weights);

// Which fields' maps are weighted, and which lack the withdrawn runs. Empty if the weights are.
std::string weights_statement(const Weights& weights, std::span<const Field> fields);

}  // namespace quorra::study
