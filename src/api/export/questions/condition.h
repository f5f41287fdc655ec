// `--where`: which runs an answer is about.
#pragma once

#include <map>

#include "study/formula_bounds.h"
#include "study/ids.h"
#include "study/sampling/table.h"

namespace quorra::api {

// A number of each run, such as a total, by the run's id.
struct RunFigure {
  double centre;
  study::Interval bounds;
};
using RunFigures = std::map<RunId, RunFigure>;

struct RunChoice {
  // For each run of the design. A run that lacks a total, because it has failed or is withdrawn, is
  // left out only if its parameters alone rule it out.
  std::vector<bool> is_left_out;
  std::vector<RunId> doubtful;  // whose rounded totals are too near the condition's edge to tell
};

// Quotes make a name of anything, so the parser cannot tell the text 'levee' from a parameter
// called levee. This puts them back around each name that is compared with a parameter which has
// that text.
study::Formula with_texts_in_quotes(const study::Formula& condition,
                                    const study::ParameterTable& parameters);

// The condition's names are `run`, the `totals`, the parameters and, in quotes, the values of those
// that are text. `parameters` has a row for each run of the design. Throws UserError.
RunChoice choose_runs(const study::Formula& condition, const study::ParameterTable& parameters,
                      size_t runs, const std::map<std::string, RunFigures>& totals);

// A parameter for each row. Nothing unless the table has it, and it is a number.
std::optional<std::vector<double>> numbers_of(const study::ParameterTable& parameters,
                                              const std::string& name);

}  // namespace quorra::api
