// The commands that change a running study's course: each is one request to its servers.
#include <fmt/format.h>

#include <ranges>

#include "api/client/access.h"
#include "api/client/definition.h"
#include "cli/command.h"
#include "cli/operate/definition.h"
#include "cli/operate/final_report.h"
#include "cli/operate/given_file.h"
#include "cli/operate/original.h"
#include "cli/operate/results.h"
#include "cli/start/model_check.h"
#include "cli/start/started_study.h"
#include "cluster/supervisor/processes.h"
#include "launcher/retry.h"
#include "platform/base/errors.h"
#include "platform/os/files.h"
#include "study/config/resumed_study.h"
#include "study/config/revision.h"
#include "study/config/study_file.h"
#include "study/config/weight_keys.h"
#include "study/sampling/saved_table.h"

namespace quorra::cli {
namespace {

using nlohmann::json;

constexpr auto kTimeout = std::chrono::seconds(10);

struct Unanswered : UserError {
  using UserError::UserError;
};

// `otherwise` says how to get the same effect on a study that has stopped.
int steer(const std::string& path, std::string_view otherwise,
          const std::function<void(api::ApiClient&)>& request) {
  api::ApiClient api(api::api_access(open_original(path)), kTimeout);
  try {
    request(api);
  } catch (const api::ApiError& error) {
    if (error.status != 0) throw;
    throw Unanswered(fmt::format("{}.\n  If the study has stopped, {}.", error.what(), otherwise));
  }
  return 0;
}

// An edit that was started without waiting would otherwise undo a later command.
void put_edit_first(api::ApiClient& api, const study::StudyDirectory& directory) try {
  if (!study::has_proposal(directory.path())) return;
  cluster::Roster roster(directory);
  settle_pending(api, roster);
} catch (const api::ApiError& error) {
  if (error.temporary()) throw;
  fmt::print(stderr, "warning: the last edit of the study's file was refused: {}\n", error.what());
}

study::Cache present_study(api::ApiClient& api, cluster::Roster& roster) {
  if (std::optional<study::Cache> present = catch_up(api, roster)) return std::move(*present);
  throw UserError("the study is still starting.\n  Try again.");
}

// Only the texts change, so the meshes' files need not be here.
void replace_texts(api::ApiClient& api, cluster::Roster& roster, const study::Cache& present,
                   const study::Study& edited, const study::GivenFile& given) {
  study::Proposal proposal = study::proposal_for(
      {edited.text, edited.table_text, present.definition.meshes, present.definition.times}, 0,
      present, {});
  proposal.given = given;
  settle(api, roster, proposal);
}

bool has_edited_table(const study::Study& study) {
  const study::Design& design = study.design;
  if (design.file.empty()) return false;
  const std::optional<std::string> saved = try_read_file(design.file);
  const std::string_view recorded = study.table_text.of_design();
  return saved && saved != recorded &&
         study::plain_csv(*saved, design.file.string(), design.text_columns) != recorded;
}

// Spare rows may be edited until runs are given them.
void take_spare_rows(api::ApiClient& api, cluster::Roster& roster, uint32_t count) {
  const study::StudyDirectory& directory = roster.directory();
  const std::optional<study::Cache> present = catch_up(api, roster);
  if (!present) return;
  const study::Study before = study::study_of(present->definition, directory);
  if (!has_edited_table(before)) return;
  study::Study now =
      study::parse_study(before.text, directory.study_file(), before.home, std::nullopt,
                         study::locate_as_recorded(directory.layout()));
  const study::TableRows was = before.design.given.rows.first(count),
                         is = now.design.given.rows.first(count);
  const auto added = [&](const study::TableRows& rows) {
    return std::ranges::next(rows.begin(), present->mark.runs, rows.end());
  };
  if (std::equal(added(was), was.end(), added(is), is.end())) return;
  if (const auto given = apply_edit_of_tables(roster, *present, now, count))
    replace_texts(api, roster, *present, now, *given);
}

// So that a start here can refuse an edit of their rows at once.
void note_new_runs(api::ApiClient& api, cluster::Roster& roster) try {
  catch_up(api, roster);
} catch (const std::runtime_error&) {
  // The study has grown, and the ledger would refuse that edit all the same.
}

int change_setting(const std::string& path, const json& change, std::string_view otherwise) {
  return steer(path, otherwise, [&](api::ApiClient& api) {
    const study::StudyDirectory directory(path);
    put_edit_first(api, directory);
    std::optional<cluster::Roster> roster;
    if (change.contains("run_count"))
      take_spare_rows(api, roster.emplace(directory), change["run_count"]);
    const json now = api.post("/v1/settings", change);
    if (roster) note_new_runs(api, *roster);
    fmt::print("The study has {} runs, {} at once{}.\n", now["run_count"].dump(),
               now["concurrency"].dump(), now["paused"] ? ", and is paused" : "");
  });
}

Command::Definition pausing(bool paused) {
  return [paused](CLI::App& app) -> Command::Action {
    return [paused, path = add_directory_option(app)] {
      return change_setting(*path, {{"paused", paused}}, "start it with `quorra run` first");
    };
  };
}

Command::Definition setting(const char* name, const char* meaning, const char* otherwise) {
  return [=](CLI::App& app) -> Command::Action {
    const auto value = std::make_shared<uint32_t>();
    app.add_option("number", *value, meaning)->required()->check(CLI::PositiveNumber);
    return [=, path = add_directory_option(app)] {
      return change_setting(*path, {{name, *value}}, otherwise);
    };
  };
}

Command::Action define_retry(CLI::App& app) {
  const auto runs = std::make_shared<std::vector<RunId>>();
  app.add_option("runs", *runs, "The runs' ids (default: all that have failed)");
  return [runs, path = add_directory_option(app)] {
    return steer(*path, "use `quorra run --retry-failed`", [&](api::ApiClient& api) {
      fmt::print("Failed runs that will be tried again: {}.\n",
                 launcher::retry_failed_runs(api, *runs));
    });
  };
}

Command::Action define_cancel(CLI::App& app) {
  const auto runs = std::make_shared<std::vector<RunId>>();
  app.add_option("runs", *runs, "The runs' ids")->required();
  return [runs, path = add_directory_option(app)] {
    return steer(*path, "start it with `quorra run` first", [&](api::ApiClient& api) {
      constexpr size_t kPage = 500;
      std::vector<json> answers;
      for (size_t first = 0; first < runs->size(); first += kPage) {
        const auto page = std::span(*runs).subspan(first, std::min(kPage, runs->size() - first));
        const json answer =
            api.post("/v1/cancellations", {{"runs", std::vector(page.begin(), page.end())}})
                .at("runs");
        answers.insert(answers.end(), answer.begin(), answer.end());
      }
      std::vector<RunId> counted;
      for (const json& run : answers) {
        if (run.at("state") == "committed") {
          counted.push_back(run.at("run"));
        } else {
          fmt::print("Run {} is given up, and listed as failed. `quorra retry` takes that back.\n",
                     run.at("run").dump());
        }
      }
      if (counted.empty()) return;
      throw UserError(fmt::format(
          "run {0} had been counted already, and stays in the maps.\n  To take it out of the "
          "fields "
          "that keep their values, put withdrawn = [{0}] under [weights] in the study file, and "
          "give that to `quorra reweight`.",
          fmt::join(counted, ", ")));
    });
  };
}

// The servers may be those of a `quorra run` that is just ending, and writing later maps.
void rewrite_results(const study::StudyDirectory& directory) {
  const api::ExportOptions whole = {.file = api::maps_file(directory)};
  set_untrue_results_aside(directory);
  try {
    write_results(directory, whole);
  } catch (const std::runtime_error&) {
    if (cluster::catch_stop_signals()) throw;
    const auto servers = start_if_stopped(directory);
    write_results(directory, whole);
  }
}

// No launcher uses the weights, so this is the one edit that needs no restart.
int reweight(const std::string& file, const std::string& path, bool is_same_model) {
  study::Study edited = study::read_study_to_start(file, path);
  const study::StudyDirectory directory = open_original(path);
  const auto servers = start_if_stopped(directory);
  const auto in_charge = take_charge_of_results(directory);
  return steer(path, "try again", [&](api::ApiClient& api) {
    put_edit_first(api, directory);
    cluster::Roster roster(directory);
    const study::Cache present = present_study(api, roster);
    const study::Study before = study::study_of(present.definition, directory);
    study::GivenFile given = given_file(directory, file, edited);
    apply_edit(roster, given, present, edited);
    if (!study::changes_only_weights(before, edited) ||
        edited.runs.count > std::max(before.runs.count, present.mark.runs)) {
      throw UserError(fmt::format(
          "{} or its design.table changes more than the weights, so nothing was changed.\n  Undo "
          "the other edits, or give it to `quorra run` or `quorra up`.",
          file));
    }
    if (!is_same_model) check_weights_were_no_input(before, edited, directory);
    replace_texts(api, roster, present, edited, given);
    const std::string statement = weights_statement(edited.weights, directory.layout().fields);
    fmt::print("{}\n", statement.empty() ? "Every run now counts alike." : statement);
    if (has_had_maps(directory) || has_report(directory)) rewrite_results(directory);
  });
}

Command::Action define_reweight(CLI::App& app) {
  const auto file = std::make_shared<std::string>();
  app.add_option("file", *file, "The study file, with its new [weights] table")->required();
  const auto is_same = std::make_shared<bool>();
  // Lifts a refusal, and has no gain to measure. Off because only the user knows what the solver
  // reads. See journal/bugs/an-edit-of-a-used-rate-only-reweighted.md.
  app.add_flag("--same-model", *is_same, "The solver does not use the table's columns of weights");
  return [file, is_same, path = add_directory_option(app)] {
    try {
      return reweight(*file, *path, *is_same);
    } catch (const Unanswered&) {  // the servers may have been those of a `quorra run` at its end
      if (cluster::catch_stop_signals()) throw;
      return reweight(*file, *path, *is_same);
    }
  };
}

const Command kReweight("reweight", "Change the runs' weights, or withdraw runs", define_reweight);
const Command kCancel("cancel", "Give up runs that are waiting or running", define_cancel);
const Command kPause("pause", "Start no more runs; those that are running finish", pausing(true));
const Command kResume("resume", "Start runs again after a pause", pausing(false));
const Command kConcurrency("concurrency", "Change how many runs go at once",
                           setting("concurrency", "The most runs that may go at once",
                                   "change runs.concurrency and run it again"));
const Command kExtend("extend", "Add runs to a running study",
                      setting("run_count",
                              "The new total, including the runs that the study already has",
                              "raise runs.count and run it again"));
const Command kRetry("retry", "Try failed runs again, in a running study", define_retry);

}  // namespace
}  // namespace quorra::cli
