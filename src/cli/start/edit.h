// What a start's study file changes in the study. Everything here throws UserError or ApiError.
#pragma once

#include <optional>

#include "cli/start/host_start.h"

namespace quorra::cli {

class Edit {
 public:
  // Refuses what it can tell to be wrong, and changes nothing on disk. `study` is the file's, and
  // becomes the one by which this command goes. It and `directory` must outlive this.
  Edit(study::StudyDirectory& directory, std::filesystem::path file, study::Study& study,
       const HostStart& start);

  // Whether the servers are to start with the keys of `study`.
  bool sets_start_keys() const { return !keeps_keys_; }
  // Once the start is certain.
  void store(const cluster::Roster& roster);
  // Has the ledger judge it, once the servers are ready. Returns whether it changed anything.
  bool settle(cluster::Roster& roster, bool launches);
  // In place of settle(): leaves that to the supervisor, or drops the edit.
  void leave_waiting();
  void withdraw();

 private:
  bool look_for_edits(const HostStart& start);

  study::StudyDirectory& directory_;
  std::filesystem::path file_;
  study::Study& study_;
  std::optional<study::Proposal> proposal_;  // until the ledger has judged it
  std::optional<study::Cache> heard_;        // from a leader, at the start
  bool is_an_edit_ = false;                  // so that the proposal has been stored
  bool is_unedited_ = false;                 // since this directory last heard from the ledger
  bool keeps_keys_ = false;
};

}  // namespace quorra::cli
