// Total Sobol' indices, from runs whose table is a Saltelli design
// (journal/statistics-of-designs.md).
#pragma once

#include "api/export/questions/kept_runs.h"
#include "study/sampling/design.h"

namespace quorra::api {

struct Series;

class SaltelliDesign {
 public:
  // Finds the groups and the inputs from design.table alone. Throws UserError if it has none.
  explicit SaltelliDesign(const study::Design& design);

  // Columns that are always exchanged together are one input.
  const std::vector<std::string>& inputs() const { return inputs_; }

  // Leaves the groups that are whole among these runs, and adds any warnings to `notes`. Throws
  // UserError if too few are. It is called once, before the next.
  void use(std::span<const KeptRuns::Run> runs, std::vector<std::string>& notes);

  struct Index {
    double estimate = NAN, margin = NAN;
  };
  // For each input. NaN where the runs all agree, or one has the dry `mark` or an infinity.
  std::vector<Index> total_indices(const Series& series, size_t scenario,
                                   std::optional<double> mark) const;

 private:
  // A first draw, that with each input in turn from a second draw, and the second. They are run
  // ids until use(), and then places among its runs.
  using Group = std::vector<uint32_t>;

  std::vector<std::string> inputs_;
  std::vector<std::string> unheld_;  // parameters that change within groups, as no input does
  std::vector<std::vector<Group>> groups_;  // by scenario
  size_t runs_ = 0;
};

}  // namespace quorra::api
