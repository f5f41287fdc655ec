// design.table as attempts get it, so that a solver which looks up its row finds the recorded one,
// whatever the user saves meanwhile.
#pragma once

#include "study/directory/shared_inputs.h"
#include "study/study.h"

namespace quorra::launcher {

class GivenTable {
 public:
  // `study` must outlive it.
  explicit GivenTable(const study::Study& study) : study_(study) {}

  // The user's own bytes, or the recorded text if they have lost the run's row. Throws UserError if
  // that text is no substitute: the run is given the `original`, or reads another dialect.
  SharedText bytes_for(RunId run, bool original);

 private:
  void read();
  bool has_row(RunId run) const;

  const study::Study& study_;
  SharedText bytes_, recorded_;
  std::optional<study::FileState> state_;  // of the file, before those bytes were read
  bool is_plain_ = true;
  study::ParameterTable table_;
};

}  // namespace quorra::launcher
