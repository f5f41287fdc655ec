#include <fmt/format.h>

#include "api/client/access.h"
#include "cli/command.h"
#include "cli/operate/original.h"
#include "cli/report/summary.h"
#include "cli/start/started_study.h"

namespace quorra::cli {
namespace {

int list_runs(const std::string& path, const std::vector<std::string>& states, bool as_json) {
  const std::string filter = states.empty() ? "" : fmt::format("?state={}", fmt::join(states, ","));
  const study::StudyDirectory directory = open_original(path);
  const auto servers = start_if_stopped(directory);
  api::ApiClient api(api::api_access(directory));
  const nlohmann::json runs = api.get("/v1/runs" + filter)["runs"];
  fmt::print("{}", as_json ? runs.dump(2) + "\n" : readable_runs(runs));
  return 0;
}

Command::Action define_runs(CLI::App& app) {
  const auto path = add_directory_option(app);
  const auto states = std::make_shared<std::vector<std::string>>();
  app.add_option("--state", *states, "Only runs in these states")
      ->delimiter(',')
      ->check(CLI::IsMember({"waiting", "running", "committed", "failed", "resubmitted"}));
  const auto as_json = std::make_shared<bool>();
  app.add_flag("--json", *as_json, "Print a JSON list, with every attempt");
  return [=] { return list_runs(*path, *states, *as_json); };
}

const Command kRuns("runs", "List the runs, their parameters, and why attempts were lost",
                    define_runs);

}  // namespace
}  // namespace quorra::cli
