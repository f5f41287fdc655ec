// Annual maxima, where each run is an event of a simulated year (journal/statistics-of-designs.md).
#pragma once

#include "api/export/questions/series.h"

namespace quorra::api {

// Each event takes its year's worst value, and only the year's first keeps its rate. So the usual
// weighted statistics become those of the annual maxima.
class Years {
 public:
  // `column` is the parameter that names each run's year. Changes the weights so, leaves a year
  // that lacks an event out of `runs`, and adds a note of that. Throws UserError.
  Years(const std::string& column, const study::ParameterTable& parameters,
        const estimator::Scenarios& scenarios, study::Weights& weights, KeptRuns& runs,
        std::vector<std::string>& notes);

  // What a result points into, until the next call with it.
  struct Room {
    std::vector<std::optional<RunFigure>> worst;  // for each year
    std::vector<uint32_t> runs;
    std::vector<double> centres;
    std::vector<study::Interval> bounds;
  };
  // The dry `mark` is the mildest of values.
  Series worst_of(const Series& series, bool low_is_worse, std::optional<double> mark,
                  Room& room) const;

 private:
  std::vector<uint32_t> year_of_;  // each of KeptRuns::with_values()
  size_t years_ = 0;
};

}  // namespace quorra::api
