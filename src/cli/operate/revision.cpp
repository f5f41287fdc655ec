#include "cli/operate/revision.h"

#include <fmt/core.h>

#include <algorithm>

#include "api/client/rows.h"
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

study::Study study_with(cluster::Roster& roster, const protocol::Rows& rows) {
  study::Study study = cluster::last_started(roster);
  if (api::has_rows(study.design.given, rows)) return study;
  agree_on_texts(roster);
  study = cluster::last_started(roster);
  api::check_rows(study.design.given, rows);
  return study;
}

void announce_runs(cluster::Roster& roster, uint32_t runs, const protocol::Rows& rows) {
  roster.map().refresh(cluster::Roster::kStudyKey);
  if (runs <= roster.runs_of_study_texts()) return;
  do {
    study_with(roster, rows);
  } while (!roster.note_runs(runs));
  agree_on_texts(roster);
}

protocol::Rows prepare_extension(const study::StudyDirectory& directory,
                                 const std::string& coordinator, const protocol::Rows& present,
                                 uint32_t runs) {
  cluster::Roster roster(directory);
  study_with(roster, present);
  roster.note_extension(coordinator, runs);
  agree_on_texts(roster);  // or the note could make texts win that have been replaced
  const protocol::Rows rows = api::rows_of(study_with(roster, present).design.given, runs);
  if (rows.count < runs) {
    throw UserError(
        fmt::format("design.table has only {} rows. Add some, and restart the study.", rows.count));
  }
  announce_runs(roster, runs, rows);
  return rows;
}

std::optional<protocol::Settings> settings_as_agreed(const study::StudyDirectory& directory,
                                                     const protocol::Rows& rows) try {
  cluster::Roster roster(directory, cluster::Roster::Changes::kInMemory);
  agree_on_texts(roster);
  const study::Study study = cluster::last_started(roster);
  if (!api::has_rows(study.design.given, rows)) return std::nullopt;
  return settings_of(study, roster);
} catch (const UserError&) {
  return std::nullopt;  // a running study does not need its file
}

protocol::Rows ledgers_rows(api::ApiClient& api) { return api::rows_in(api.get("/v1/table")); }

study::Study study_as_agreed(const study::StudyDirectory& directory) {
  study::Study study = study::read_study(directory);
  if (study.design.given.names.empty()) return study;
  cluster::Roster roster(directory, cluster::Roster::Changes::kInMemory);
  agree_on_texts(roster);
  study.design = cluster::last_started(roster).design;
  return study;
}

protocol::Settings settings_of(const study::Study& study, const cluster::Roster& roster) {
  // With stop_at, the launcher goes on from this count.
  return {.run_count = study.runs.count_after(0),
          .concurrency = study.runs.concurrency,
          .max_attempts = study.runs.max_attempts,
          .edited = roster.study_texts_edited()};
}

uint32_t hand_over(api::ApiClient& api, const study::Study& study, const cluster::Roster& roster) {
  const protocol::Settings settings = settings_of(study, roster);
  nlohmann::json body = {{"from_study_file", true},
                         {"run_count", settings.run_count},
                         {"concurrency", settings.concurrency},
                         {"max_attempts", settings.max_attempts},
                         {"edited", settings.edited}};
  api::add_rows(body, api::rows_of(study.design.given, settings.run_count));
  return api.post("/v1/settings", body).at("run_count");
}

}  // namespace quorra::cli
