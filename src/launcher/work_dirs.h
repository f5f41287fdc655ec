#pragma once

#include <deque>
#include <filesystem>
#include <future>
#include <set>

#include "launcher/input_survey.h"
#include "launcher/templates.h"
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

  JobSpec prepare(JobId id) override;
  bool was_prepared(JobId id) const override;
  bool attaches_late(JobId id) const override;
  void release(JobId id) override;
  std::string describe_parameters(RunId run) override;
  std::string quote_log(JobId id, size_t lines) const override;
  std::filesystem::path work_dir(JobId id) const;
  // Whether jobs have a JobSpec::guarded_entry.
  bool are_guarded() const { return guarded_; }
  Templates& templates() { return templates_; }

 private:
  const study::ParameterTable& table_with(RunId run);
  study::Placeholders placeholders_for(JobId id);
  void place_inputs(const std::filesystem::path& work_dir, const study::Placeholders& values) const;
  bool is_beside_the_study_file(const std::filesystem::path& path) const;
  std::optional<std::filesystem::path> copy_of(const std::filesystem::path& path) const;
  std::string anchored(const std::string& argument, const std::filesystem::path& work_dir) const;
  void bring_paths_named_in(const std::vector<std::string>& command,
                            const std::filesystem::path& work_dir) const;
  void check_inputs_are_own(const std::filesystem::path& work_dir) const;
  study::SharedInputs survey_shared_inputs(const JobSpec& spec, const study::Placeholders& values);

  study::Study study_;
  std::filesystem::path study_dir_;
  Credentials credentials_;
  uint32_t planned_runs_;
  bool guarded_;
  Templates templates_;
  study::ParameterTable table_;
  InputSurvey survey_;
  // A job that could not be started is prepared again. Those that counted are forgotten.
  std::set<std::filesystem::path> prepared_;
  std::deque<std::future<void>> removals_;
};

// For a job to call: runs.step_timeout is not to limit its time to attach. Returns its work
// directory; or does nothing, in a process that Quorra's launcher did not start.
std::optional<std::filesystem::path> announce_late_attach(const std::filesystem::path& study_dir);

}  // namespace quorra::launcher
