// An asked field's value in each run, at one cell after another.
#pragma once

#include "api/export/questions/asked_fields.h"
#include "api/export/questions/condition.h"
#include "api/export/questions/kept_runs.h"

namespace quorra::api {

// One cell or feature, in all the runs that have values. A dry mark is its number.
struct Series {
  std::span<const uint32_t> runs;  // ascending places in KeptRuns::with_values()
  std::span<const double> centres;
  std::span<const study::Interval> bounds;  // empty if the values are exact
  RunFigure otherwise{};                    // in the other runs

  RunFigure at(size_t i) const {
    return {centres[i], bounds.empty() ? study::Interval{centres[i], centres[i]} : bounds[i]};
  }
  // Calls visit(place, figure) for each of so many runs, but perhaps not for those that have just
  // the `usual` value.
  void for_each(size_t all, double usual, auto visit) const {
    const bool is_usual =
        otherwise.centre == usual && otherwise.bounds == study::Interval{usual, usual};
    for (size_t i = 0; is_usual && i < runs.size(); ++i) visit(runs[i], at(i));
    for (size_t i = 0, run = 0; !is_usual && run < all; ++run)
      visit(run, i < runs.size() && runs[i] == run ? at(i++) : otherwise);
  }
};

// Only the runs that are wet in a cell cost any arithmetic there.
class SeriesMaker {
 public:
  // `layout` is the asked study's. `parameters` has a row for each run. Some of the
  // `narrowed` fields' values were sent as doubles, and kept as floats. Throws UserError.
  SeriesMaker(const AskedField& asked, const study::Layout& layout, const KeptRuns& runs,
              const study::ParameterTable& parameters, const std::set<std::string>& narrowed);
  ~SeriesMaker();

  // Calls `visit` for each of the pieces that has data, all of which are in the block. `step` is
  // counted from the block's first. Any thread may call it. Throws UserError if a result is not a
  // number.
  using Visit = std::function<void(const study::Piece&, const Series&)>;
  void make(const KeptBlock& block, uint32_t step, std::span<const study::Piece> pieces,
            const Visit& visit) const;

 private:
  struct Input;
  class Batch;

  const AskedField& asked_;
  const std::vector<KeptRuns::Run>& runs_;
  std::vector<Input> inputs_;  // for each of the formula's names
  study::Formula::DryMarks marks_{};
};

}  // namespace quorra::api
