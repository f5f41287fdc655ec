#include <fmt/format.h>

#include "api/client/access.h"
#include "cli/command.h"
#include "cli/operate/original.h"
#include "cli/operate/results.h"
#include "cli/operate/which_runs.h"
#include "cli/report/summary.h"
#include "cli/start/started_study.h"

namespace quorra::cli {
namespace {

int list_runs(const std::string& path, std::vector<std::string> states, bool as_json) {
  std::ranges::replace(states, std::string("counted"), std::string("committed"));  // the API's word
  const std::string filter = states.empty() ? "" : fmt::format("?state={}", fmt::join(states, ","));
  const study::StudyDirectory directory = open_original(path);
  const auto servers = start_if_stopped(directory);
  api::ApiClient api(api::api_access(directory));
  const nlohmann::json runs = api.get("/v1/runs" + filter)["runs"];
  fmt::print("{}", as_json ? runs.dump(2) + "\n" : readable_runs(runs));
  return 0;
}

int list_nearest(const std::string& path, api::ExportOptions options, bool as_json) {
  const study::StudyDirectory directory = open_original(path);
  const auto servers = start_if_stopped(directory);
  options.file = "nearest.nc";  // for its format
  options.only_nearest = true;
  const api::Exported done = api::export_maps(directory, options);
  if (!done.warning.empty()) fmt::print(stderr, "warning: {}\n", done.warning);
  nlohmann::json answer = {
      {"map", options.question.nearest}, {"epoch", done.epoch}, {"units", done.nearest.units}};
  for (const auto& [run, distance] : done.nearest.runs)
    answer["runs"].push_back({{"run", run}, {"distance", distance}});
  fmt::print(
      "{}", as_json ? answer.dump(2) + "\n" : nearest_runs(options.question.nearest, done.nearest));
  return 0;
}

Command::Action define_runs(CLI::App& app) {
  const auto path = add_directory_option(app);
  const auto states = std::make_shared<std::vector<std::string>>();
  CLI::Option* const by_state =
      app.add_option("--state", *states,
                     "Only runs in these states, of which counted and committed are the same")
          ->delimiter(',')
          ->check(CLI::IsMember(
              {"waiting", "running", "counted", "committed", "failed", "resubmitted"}));
  const auto as_json = std::make_shared<bool>();
  app.add_flag("--json", *as_json, "Print a JSON list, with every attempt");
  const auto options = std::make_shared<api::ExportOptions>();
  CLI::Option* const nearest =
      app.add_option(
             "--nearest", options->question.nearest,
             "Name the run that is nearest to this map, such as peak_p95. It needs keep_values")
          ->type_name("MAP")
          ->excludes(by_state);
  app.add_option("--where", options->question.where,
                 "Choose the nearest among the runs that meet this condition")
      ->needs(nearest);
  app.add_option("--step", options->step,
                 "Compare the runs with the map only at this step, counting from 0")
      ->needs(nearest);
  app.add_option("--percentile", options->percentiles,
                 "The map's percentile, if the study does not list it")
      ->needs(nearest);
  return [=] {
    return nearest->count() > 0 ? list_nearest(*path, *options, *as_json)
                                : list_runs(*path, *states, *as_json);
  };
}

const Command kRuns("runs", "List the runs, their parameters, and why attempts were lost",
                    define_runs);

}  // namespace
}  // namespace quorra::cli
