#pragma once

#include <filesystem>
#include <optional>

#include "protocol/ledger/model.h"
#include "study/directory/directory.h"
#include "study/study.h"

namespace quorra::cli {

// Refuses an edit of a column of weights in design.table, if launched runs have counted and their
// solver may have read that column. Throws UserError or ApiError.
void check_weights_were_no_input(const study::Study& before, const study::Study& edited,
                                 const study::StudyDirectory& directory);

// Refuses to start a study whose model is not that of its runs. Both calls throw
// UserError.
class ModelCheck {
 public:
  // Before the study is started. `is_same` is --same-model. Unless this command `launches` the
  // runs, a study that has never had a launcher is left without a model, and any study's scripts
  // and other inputs may have changed.
  ModelCheck(const study::Study& study, const std::filesystem::path& directory, bool is_same,
             bool launches);

  // Whether this start would replace the only record of the last command, unless it is settled.
  bool is_a_change() const { return is_a_change_; }
  // Once the servers are ready.
  void settle(const study::StudyDirectory& directory) const;

 private:
  study::Study study_;
  std::optional<study::Study> before_;  // if a column of weights has been edited since
  std::optional<protocol::Model> model_;
  std::optional<protocol::Model> last_;   // by the file with which it was last started
  std::optional<int64_t> idle_since_ns_;  // when the last launch ended
  bool is_same_;
  bool launches_;
  bool is_a_change_ = false;
};

}  // namespace quorra::cli
