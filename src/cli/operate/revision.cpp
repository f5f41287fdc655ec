#include "cli/operate/revision.h"

#include <algorithm>

#include "cluster/roster/assignment.h"
#include "cluster/roster/gossip.h"
#include "study/config/study_file.h"

namespace quorra::cli {

void agree_on_texts(cluster::Roster& roster) {
  roster.refresh();
  const auto shares = [&](const cluster::NodeSpec& spec) {
    return cluster::uses_this_directory(roster, spec.host_config.host);
  };
  if (!std::ranges::all_of(cluster::active(roster, cluster::Role::kSupervisor), shares))
    cluster::gossip_once(roster.directory(), roster, cluster::Tell::kStudy);
  roster.map().refresh(cluster::Roster::kStudyKey);
}

void announce_runs(cluster::Roster& roster, uint32_t runs) {
  roster.map().refresh(cluster::Roster::kStudyKey);
  if (runs <= roster.runs_of_study_texts()) return;
  roster.note_runs(runs);
  agree_on_texts(roster);
}

study::Study study_as_agreed(const study::StudyDirectory& directory) {
  study::Study study = study::read_study(directory);
  if (study.design.given.names.empty()) return study;
  cluster::Roster roster(directory, cluster::Roster::Changes::kInMemory);
  agree_on_texts(roster);
  study.design = cluster::last_started(roster).design;
  return study;
}

protocol::Settings settings_of(const study::Study& study) {
  // With stop_at, the launcher goes on from this count.
  return {study.runs.count_after(0), study.runs.concurrency, study.runs.max_attempts};
}

uint32_t hand_over(api::ApiClient& api, const protocol::Settings& settings) {
  return api
      .post("/v1/settings", {{"from_study_file", true},
                             {"run_count", settings.run_count},
                             {"concurrency", settings.concurrency},
                             {"max_attempts", settings.max_attempts}})
      .at("run_count");
}

}  // namespace quorra::cli
