#pragma once

#include <filesystem>
#include <set>

#include "launcher/files/collector.h"
#include "launcher/files/given_table.h"
#include "launcher/files/kept_tree.h"
#include "launcher/files/large_inputs.h"
#include "launcher/files/model_files.h"
#include "launcher/files/restart_dirs.h"
#include "launcher/workspace.h"
#include "platform/os/credentials.h"
#include "study/sampling/placeholders.h"
#include "study/study.h"

namespace quorra::launcher {

// Gives each attempt the directory runs/RUN/ATTEMPT in the study's, with its log and input files.
class WorkDirs : public Workspace {
 public:
  WorkDirs(study::Study study, std::filesystem::path study_dir, Credentials credentials,
           uint32_t planned_runs);

  JobSpec prepare(JobId id) override { return prepare_in(0, id); }
  JobSpec prepare_in(uint32_t slot, JobId id) override;
  bool prepares_side_by_side() const override { return !study_.design.has_built_in("slot"); }
  void discard(JobId id) override;
  bool was_prepared(JobId id) const override;
  bool attaches_late(JobId id) const override;
  size_t room() const override;
  std::optional<std::string> changed_input(JobId id) override;
  bool may_continue(JobId id) override;
  bool has_paused(JobId id) const override { return restarts_ && restarts_->has_paused(id); }
  bool runs_may_end_early() const override {
    return std::ranges::any_of(study_.sources, &study::Source::may_end_early);
  }
  void give_up(RunId run) override {
    if (restarts_) restarts_->give_up(run);
  }
  void note_end(JobId id) override;
  void release(JobId id, bool counted) override;
  // Instead of release(), for a replay: the directory keeps what the run was given or wrote.
  void release_with_inputs(JobId id) const { collector_.forget(id, true); }
  std::vector<JobId> unreleased() const override { return collector_.expected(); }
  CommandState command_of(JobId id) const override;
  std::vector<uint64_t> files_left_open(JobId id) const override;
  bool hold_back(JobId id, const std::vector<uint64_t>& open_files) override;
  void add_to_log(JobId id, const std::string& text) override;
  std::string conclude(bool is_last) override;
  std::string uncollected() const override { return collector_.describe_failures(); }
  std::string describe_parameters(RunId run) override;
  std::string quote_log(JobId id, size_t lines) const override;
  std::filesystem::path work_dir(JobId id) const;
  // Whether jobs have a JobSpec::guarded_entry.
  bool are_guarded() const { return guarded_; }
  ModelFiles& model_files() { return files_; }

 private:
  const study::ParameterTable& table_with(RunId run);
  study::Placeholders placeholders_for(JobId id);
  bool is_large(JobId id) const {
    return std::max(study_.runs.count, id.run + 1) > kMostRunsWithFolders;
  }
  size_t at_once() const { return std::min<size_t>(study_.runs.concurrency, study_.runs.count); }
  std::filesystem::path tree_of(JobId id) const;
  void make_room(JobId id);
  std::vector<std::filesystem::path> unreleased_trees() const;
  // Nothing if the run begins afresh.
  std::optional<KeptTree> tree_to_continue(JobId id, const std::string& model);
  std::string objection_to(const std::optional<KeptTree>& kept, RunId run,
                           const std::filesystem::path& restart_dir, bool needs_copies);
  study::UncopiedInputs uncopied_inputs_of(JobId id) const;
  void remark_on_late_use(JobId id);
  bool has_missed_an_input(JobId id);
  bool keep_for_the_next_job(JobId id);
  void refuse_if_tried(const Changes& changes) const;
  void refuse_if_unnamed(const TreePlan& plan) const;

  study::Study study_;
  std::filesystem::path study_dir_;
  Credentials credentials_;
  uint32_t planned_runs_;
  bool guarded_;
  ModelFiles files_;
  study::ParameterTable table_;
  ResultLists results_;
  mutable TreeStock stock_;
  Collector collector_;
  TreeMemory memory_;
  std::map<RunId, std::map<std::string, uint32_t>> first_to_miss_;  // which attempt, for each place
  GivenTable given_table_{study_};
  // How often a run's attempts were refused for what was, or may have been, another's doing.
  std::map<RunId, int> upsets_;
  std::set<RunId> killed_unread_;  // with its watcher, on another machine than this
  std::string question_;           // no attempt can count until the user has acted on it
  bool has_series_ = false;        // of dead ends, in any tree so far
  RoomForCopies room_;
  std::optional<bool> shows_use_;  // whether the times of dead ends will do, without tripwires
  std::optional<RestartDirs> restarts_;
  std::map<RunId, std::string> inherited_;  // see unfinished_runs.h
  LauncherClock::duration took_to_prepare_ = std::chrono::milliseconds(125);  // a guess at first
  // For all that attempts share while they are prepared side by side.
  std::mutex preparing_;
  // A job that could not be started is prepared again. Those that have ended are forgotten.
  std::set<std::filesystem::path> prepared_;
};

// For a job to call: runs.step_timeout is not to limit its time to attach. Returns its work
// directory; or does nothing, in a process that Quorra's launcher did not start.
std::optional<std::filesystem::path> announce_late_attach(const std::filesystem::path& study_dir);

}  // namespace quorra::launcher
