// Each run's total, or its worst value, for some features. The pieces may come in any order.
#pragma once

#include <unordered_map>

#include "api/export/questions/series.h"

namespace quorra::api {

class Tally {
 public:
  enum class Rule : uint8_t { kSum, kHighest, kLowest };

  // Dry ground, which has the `mark`, adds nothing, and is the worst only where all is dry.
  Tally(Rule rule, size_t runs, bool has_bounds, std::optional<double> mark)
      : rule_(rule), runs_(runs), has_bounds_(has_bounds), mark_(mark) {}

  // Only a sum heeds the `share`.
  void add(uint32_t feature, const Series& series, double share = 1);
  void add(Tally&& other);

  // Nothing if the feature has had no piece. The result lasts until either of the two changes.
  struct Room {
    std::vector<uint32_t> runs;
    std::vector<double> centres;
    std::vector<study::Interval> bounds;
  };
  std::optional<Series> series_of(uint32_t feature, Room& room) const;

 private:
  // Until a run has a wet piece, it has 0 in a sum, and else NaN.
  struct Row {
    RunFigure alike;              // of the pieces that are the same in every run
    std::vector<double> centres;  // of the others; empty if there are none
    std::vector<study::Interval> bounds;
  };

  double nothing() const { return rule_ == Rule::kSum ? 0 : NAN; }
  double joined(double so_far, double value) const;
  RunFigure joined(const RunFigure& so_far, const RunFigure& figure) const;
  RunFigure at(const Row& row, size_t run) const;
  void combine(Row& row, size_t run, const RunFigure& figure) const;

  const Rule rule_;
  const size_t runs_;
  const bool has_bounds_;
  const std::optional<double> mark_;
  std::unordered_map<uint32_t, Row> rows_;
};

}  // namespace quorra::api
