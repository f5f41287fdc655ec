// `--nearest`: how far each run is from one map (journal/from-a-map-to-a-run.md).
#pragma once

#include "api/export/map_file.h"

namespace quorra::api {

// Leaves in the contents only the map of this name, with its field's values. Throws UserError
// unless there is just one, and a run's values can be compared with it.
void choose_map_to_compare(Contents& contents, const std::string& name);

// Takes such contents' blocks as a Sheet writes them: first the map, and then every run.
class RunDistances final : public MapFile {
 public:
  explicit RunDistances(const Contents& contents);

  void write(const Block& block, const Variable&, size_t, const std::byte* values) override;
  void write_kept(const Block& block, const std::byte* values) override;
  void close() override {}

  // For each of the contents' rows: the root mean square of its difference from the map, over the
  // cells and steps in which the runs differ. NaN for a run that has no weight in the map.
  std::vector<double> result() const;

 private:
  template <class Real>
  void add_block();

  const Contents& contents_;
  std::vector<bool> has_weight_;  // by row
  std::vector<double> map_;       // the present block's
  Bytes values_;                  // likewise, as [row][cell]
  size_t rows_come_ = 0;
  std::vector<double> squares_;       // by row
  std::vector<uint64_t> mismatches_;  // by row: where it is wet and the map is dry, or the reverse
  uint64_t series_ = 0;               // in which the runs' numbers differ
  uint64_t only_mismatched_ = 0;      // those in which they do not, but a run has a mismatch
};

}  // namespace quorra::api
