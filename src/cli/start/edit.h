// What a start's study file changes in the study. Everything here throws UserError or ApiError.
#pragma once

#include <optional>

#include "cli/start/host_start.h"

namespace quorra::cli {

class Edit {
 public:
  // Refuses what it can tell to be wrong, and changes nothing on disk. `study` is the file's, and
  // becomes the one by which this command goes. It and `directory` must outlive this.
  Edit(study::StudyDirectory& directory, const std::filesystem::path& file, study::Study& study,
       const HostStart& start);

  // Whether the servers are to start with the keys of `study`.
  bool sets_start_keys() const { return !keeps_keys_; }
  // Whether it asks for fewer ranks, which `study` shows only once the ledger has accepted that.
  bool lowers_ranks() const { return lowers_ranks_; }
  bool has_heard_a_leader() const { return heard_.has_value(); }
  // Once the start is certain. `assigned` is what the roster is about to become.
  void store(cluster::Roster& roster, const cluster::Roster& assigned, bool launches);
  // Once the servers are ready, a file that is no edit takes on those that this host had missed.
  // Returns whether there were any.
  bool follow_missed_edits(cluster::Roster& roster, bool launches);
  // Has the ledger judge it, once the servers are ready. Returns whether it changed anything.
  bool settle(cluster::Roster& roster, bool launches);
  // In place of settle(): leaves that to the supervisor, or drops the edit.
  void leave_waiting();
  void withdraw(cluster::Roster& roster);

 private:
  void take_mesh(size_t index, std::optional<study::MeshFingerprint>& mesh);
  void apply_to_present(const HostStart& start);
  study::Proposal proposal_after(const std::optional<study::Cache>& seen) const;
  bool will_be_stale(const cluster::Roster& roster) const;  // as far as the roster shows

  study::StudyDirectory& directory_;
  study::Study& study_;
  study::Study of_file_;  // without other hosts' edits
  study::GivenFile given_;
  std::optional<study::Proposal> proposal_;  // until the ledger has judged it
  std::optional<study::Cache> heard_;        // from a leader, at the start
  bool is_an_edit_ = false;                  // so that the proposal has been stored
  bool changes_a_key_ = false;               // or a mesh, and not just the comments
  bool lowers_ranks_ = false;
  bool keeps_keys_ = false;
};

}  // namespace quorra::cli
