#include "study/sizing/plan.h"
#include "study/statement.h"

#include <fmt/format.h>

#include <numeric>

#include "api/export/export.h"
#include "cli/command.h"
#include "cli/operate/pilot.h"
#include "cli/report/table.h"
#include "launcher/files/inodes.h"
#include "launcher/files/templates.h"
#include "platform/base/readable.h"
#include "platform/os/descriptor_limit.h"
#include "study/config/study_file.h"
#include "study/field_costs.h"
#include "study/guarantee.h"
#include "study/kept_values.h"
#include "study/sizing/forecast.h"
#include "study/sizing/memory.h"
#include "study/sizing/sampling_error.h"

namespace quorra::cli {
namespace {

using nlohmann::json;

constexpr double kAmple = 1e18;

struct Options {
  std::string study_file;
  std::string pilot;
  uint32_t solver_ranks = 0;
  double run_time_s = 300;
  bool as_json = false;
};

std::string assumed_ranges(const study::Study& study, const study::Layout& layout) {
  std::vector<std::string> each;
  for (const study::Field& field : layout.fields)
    each.push_back(study::costs_of(layout, field, &study)->assumption());
  std::erase(each, "");
  if (each.empty()) return "";
  return fmt::format(
      "The figures for traffic, memory and disk assume that {}. They are upper estimates, for "
      "values that are spread at "
      "random over that range. A smooth flood takes about a fifth of that disk, and a wider range "
      "takes more. Give expected_range and wet_share to change what is assumed, or measure it: run "
      "a small study of 30 runs or more, and name its directory with --pilot.",
      fmt::join(each, "; and that "));
}

std::string assumptions_of(const study::Study& study, const study::Layout& layout,
                           const std::string& of_pilot) {
  std::vector<std::string> all = {of_pilot, assumed_ranges(study, layout),
                                  study::footprint_assumption(study, layout)};
  std::erase(all, "");
  return fmt::to_string(fmt::join(all, " "));
}

json advice_from_pilot(const study::Study& study) {
  std::vector<std::string> all;
  for (const study::FieldSpec& field : study.fields) {
    if (field.sample && field.error)
      all.push_back(field.sample->advice(*field.error, field.name, field.units));
  }
  std::erase(all, "");
  return all;
}

// Servers know nothing of a pilot, so their budgets and their checks at the start are for this.
study::Study without_samples(study::Study study) {
  for (study::FieldSpec& field : study.fields) field.sample.reset();
  return study;
}

std::string why_not_here(const study::Study& study, const study::Needs& needs,
                         const study::MemoryPlan& memory) {
  const study::Machine machine = study::this_machine(".");
  const study::Share all{study.server.ranks, study.server.ranks};
  try {
    memory.check(machine, all);
    study::check_disk(study, needs, machine, all);
  } catch (const UserError& error) {
    return error.what();
  }
  return "";
}

// Each interval's ends are percentiles of the runs, or null if there is no limit.
json sampling_errors_of(const study::Study& study) {
  json all = json::array();
  for (const study::SamplingError& error : study::forecast_sampling_errors(study)) {
    const auto percentile_of = [&](uint32_t rank) {
      return rank > 0 ? json(100.0 * rank / error.runs) : json();
    };
    json intervals = json::array();
    for (const auto& [lower, upper] : error.ranks)
      intervals.push_back(json::array({percentile_of(lower), percentile_of(upper)}));
    all.push_back({{"weights", error.weights},
                   {"scenario", error.scenario},
                   {"equal_runs", error.runs},
                   {"confidence", intervals}});
  }
  return all;
}

// An old epoch that is pinned keeps its checkpoints, and the log since.
double pinned_disk(const study::Study& study, const study::Needs& needs, double runs_per_s) {
  const double runs = runs_per_s * std::chrono::duration<double>(study.server.pin_lifetime).count();
  const double copies = std::min(study.server.replicas, study.server.ranks);
  return copies / study.server.ranks *
         (needs.state + needs.only_on_disk + needs.log * std::min(runs / study.runs.count, 1.0));
}

json plan_of(const study::Study& study, const Options& options, const std::string& of_pilot) {
  const study::Layout layout = study.fresh_layout();
  study::check_run_count(layout, study.runs.count);
  const study::Needs needs = study::needs_of(study, layout);
  const uint32_t ranks = study.server.ranks;
  const uint32_t solver_ranks =
      options.solver_ranks ? options.solver_ranks : study::solver_ranks_in(study.runs.command);
  const uint32_t senders = layout.senders(solver_ranks);
  const uint32_t at_once = std::min(study.runs.concurrency, study.runs.count);
  const double runs_per_s = at_once / options.run_time_s;
  const study::Study as_started = without_samples(study);
  const study::Needs planned = study::needs_of(as_started, layout);
  const study::MemoryPlan memory(as_started, layout, study.runs.count);
  const uint32_t primaries = memory.primaries_among(ranks);
  const auto staging = [&](uint32_t among) {
    const double pays = memory.buffered_staging(primaries);
    const double full = memory.slot(memory.primaries_among(among)) * at_once;
    return study.server.staging_memory ? pays : std::min(pays, full);
  };
  study::Machine roomy = study::this_machine(".");
  roomy.memory = kAmple;
  const unsigned threads = memory.threads(roomy, {ranks, ranks});
  const double overflow = study::forecast_overflow(layout, study.runs.count);
  const auto most_memory = [&](uint32_t among) {
    const uint32_t held = memory.primaries_among(among);
    return uint64_t(std::ceil(memory.most_if_roomy(held, staging(among), threads) +
                              memory.for_overflow(held, overflow)));
  };
  const study::RankDisk ample = study::disk_of_rank(study, needs, ranks, kAmple);
  const auto disk = [&](uint32_t among, double log_ratio, double share = 0) {
    study::Needs then = needs;
    then.overflow = share * memory.markers(layout.shards());
    return study::shard_files_of_rank(study, then, among, log_ratio);
  };
  const uint32_t but_one = study::left_by_a_rank(ranks);
  const std::vector<uint32_t> flows = study::flows_of_run(layout, solver_ranks);
  const uint32_t draws = layout.scenarios.draws(study.runs.count);
  const json sampling = sampling_errors_of(study);
  const json& widest = *std::min_element(
      sampling.begin(), sampling.end(),
      [](const json& one, const json& other) { return one["equal_runs"] < other["equal_runs"]; });
  json errors = json::array();
  const std::optional<study::Guarantee> in_rank = study::guarantee_in_rank(layout);
  for (const estimator::PercentileAccuracy& one :
       in_rank ? study::forecast_accuracy(layout.estimator, draws)
               : std::vector<estimator::PercentileAccuracy>()) {
    const bool guaranteed = in_rank.value().is_bounded;
    errors.push_back({{"percentile", one.percentile},
                      {"confidence", widest["confidence"].at(errors.size())},
                      {"typical", one.measured.mean()},
                      {"typical_bound", guaranteed ? json(one.bound.mean()) : json()}});
  }
  const double maps = double(api::maps_file_bytes(study, layout));
  const study::Machine here = study::this_machine(".");
  json plan = {
      {"run_bytes", double(layout.run_bytes({0, layout.shards()}))},
      {"run_sent_bytes", needs.run},
      {"shards", layout.shards()},
      {"state_bytes", needs.state},
      {"rank_state_bytes", needs.state / std::min(ranks, layout.shards())},
      {"rank_histogram_bytes", needs.only_on_disk / ranks},
      {"rank_moments_bytes", needs.moments_state / ranks},
      {"moments_log_bytes_per_run", needs.moments_log},
      {"rank_overflow_bytes", overflow * memory.markers(primaries)},
      {"rank_least_memory_bytes", std::ceil(memory.least(primaries))},
      {"rank_full_speed_memory_bytes",
       std::ceil(memory.for_full_speed(primaries, overflow, threads))},
      {"rank_full_staging_bytes", needs.staging / ranks},
      {"rank_staging_bytes", uint64_t(staging(ranks))},
      {"rank_most_memory_bytes", most_memory(ranks)},
      {"rank_failover_memory_bytes", most_memory(but_one)},
      {"rank_host_loss_memory_bytes", most_memory(study::left_by_a_host(ranks))},
      {"rank_disk_bytes", disk(ranks, ample.log_ratio)},
      {"rank_retry_disk_bytes", disk(ranks, ample.log_ratio, overflow)},
      {"rank_failover_disk_bytes", disk(but_one, ample.log_ratio)},
      {"rank_least_disk_bytes", disk(but_one, study::least_log_ratio(study))},
      {"maps_file_bytes", maps},
      {"rank_pinned_disk_bytes", pinned_disk(study, needs, runs_per_s)},
      {"rank_handoff_bytes", study.server.handoff_disk ? ample.handoffs : ample.usual_handoffs},
      // Each copy that the lost rank held has a keeper among the others.
      {"rank_outage_bytes_per_minute",
       ranks > study.server.replicas
           ? 60 * needs.run * runs_per_s * study.server.replicas / ranks / but_one
           : 0},
      {"rank_bytes_per_s", needs.run * runs_per_s / ranks},
      {"solver_ranks", solver_ranks},
      {"solver_rank_memory_bytes", needs.run / senders},
      {"flows", std::accumulate(flows.begin(), flows.end(), uint64_t{0}) * at_once},
      {"descriptors", study::descriptors_needed(study, layout, solver_ranks)},
      {"run_inodes", launcher::inodes_left_by_runs(study.runs)},
      {"running_inodes", launcher::inodes_of_running_attempts(study)},
      {"duration_s", study.runs.count / runs_per_s},
      {"errors", errors},
      {"sampling_errors", sampling},
      {"stated_error", study::error_statement(study, layout)},
      {"kept_values", study::kept_values_statement(study, layout)},
      {"keeping_advice", study::keeping_advice(study)},
      {"rank_kept_disk_bytes", std::ceil(study::kept_disk_needed(study, layout))},
      {"scenarios", study::scenarios_statement(study)},
      {"stopping", study::stopping_statement(study)},
      {"assumptions", assumptions_of(study, layout, of_pilot)},
      {"warnings", advice_from_pilot(study)},
      {"disk_warning", study::disk_warning(study, needs, here, {ranks, ranks}) +
                           study::maps_warning(study, needs, here, {ranks, ranks}, maps)},
      {"why_not_on_this_machine", why_not_here(as_started, planned, memory)}};
  const double of_planned =
      planned.logged_as_sent > 0 ? needs.logged_as_sent / planned.logged_as_sent : 1;
  plan["rank_usual_memory_bytes"] =
      std::ceil(memory.usual(primaries, of_planned, runs_per_s, threads));
  return plan;
}

void print_sampling_error(const study::Study& study, const json& error) {
  // Rounded outwards: `way` is -1 for a lower end.
  const auto limit = [](const json& percentile, double way) -> std::string {
    if (percentile.is_null()) return "no limit";
    return fmt::format("p{:g}", way * std::ceil(way * 100 * percentile.get<double>() - 1e-9) / 100);
  };
  Table limits = {{"percentile", "from", "to"}};
  for (size_t i = 0; const json& ends : error["confidence"]) {
    limits.push_back(
        {shown(study.estimator.percentiles[i++]), limit(ends[0], -1), limit(ends[1], 1)});
  }
  const std::string weights = error["weights"], scenario = error["scenario"];
  const uint32_t runs = error["equal_runs"];
  if (weights.empty()) {
    fmt::print(
        "Sampling error{}: where among the {} runs the true percentile lies, with 95% confidence\n",
        study.weights.sets.empty() ? "" : " of the unweighted fields", runs);
  } else {
    fmt::print(
        "Sampling error with the weights {}{}, which are worth {} equal run{}:\n"
        "where in the counted weight the true percentile lies, with about 95% confidence\n",
        weights, scenario.empty() ? "" : " in " + scenario, runs, runs == 1 ? "" : "s");
  }
  fmt::print("{}\n", aligned(limits, "  "));
}

void print_plan(const study::Study& study, const Options& options, const json& plan) {
  const auto size = [&](const char* key) { return readable_bytes(plan[key]); };
  const auto each_and_all = [&](const std::string& what, const char* key,
                                const std::string& per = "") {
    const double all = plan[key].get<double>() * study.server.ranks;
    return std::vector<std::string>{what, size(key) + per, readable_bytes(all) + per};
  };
  fmt::print("{}: {} runs of {} each; {} in all, {}.\n", study.name, study.runs.count,
             size("run_bytes"), readable_bytes(plan["run_bytes"].get<double>() * study.runs.count),
             plan["kept_values"] == "" ? "which is never stored" : "of which a part is stored");
  fmt::print("{}{}{}", paragraph(plan["scenarios"]), paragraph(plan["kept_values"]),
             paragraph(plan["stopping"]));
  fmt::print("If a run takes {:g} s (--run-time), the study takes {}.\n\n", options.run_time_s,
             readable_time(plan["duration_s"]));
  fmt::print(
      "{}\n",
      aligned(
          {{"Servers", "each rank", fmt::format("all {}", study.server.ranks)},
           {"  estimator state", size("rank_state_bytes"), size("state_bytes")},
           each_and_all("  least memory", "rank_least_memory_bytes"),
           each_and_all("  in use while all goes well, about", "rank_usual_memory_bytes"),
           each_and_all("  staging, to hold every run in flight", "rank_full_staging_bytes"),
           each_and_all(
               fmt::format("  most memory, with {} of staging", size("rank_staging_bytes")),
               "rank_most_memory_bytes"),
           {"  the same, while a rank is out", size("rank_failover_memory_bytes"), ""},
           {"  the same, without one host of three", size("rank_host_loss_memory_bytes"), ""},
           each_and_all("  disk, with replicas", "rank_disk_bytes"),
           {"  the same, while a rank is out", size("rank_failover_disk_bytes"), ""},
           {"  the same, with the shortest logs", size("rank_least_disk_bytes"), ""},
           {"  more disk, while readers pin epochs", size("rank_pinned_disk_bytes"), ""},
           {"  disk for handoffs, if there is room", size("rank_handoff_bytes"), ""},
           {"  handoffs, each minute of a rank's repair", size("rank_outage_bytes_per_minute"), ""},
           {"  maps.nc, twice while it is replaced", "", size("maps_file_bytes")},
           each_and_all("  bandwidth from solvers", "rank_bytes_per_s", "/s"),
           {"  flows", "", shown(plan["flows"])},
           {"  file descriptors (ulimit -n)", shown(plan["descriptors"]), ""}}));
  if (std::ranges::any_of(study.fields,
                          [](const auto& field) { return field.error.has_value(); })) {
    fmt::print(
        "{}",
        paragraph(fmt::format(
            "Fields with absolute_error have no state in memory. While all goes well, a rank uses "
            "about {}, and the most memory above is for a backlog. A run is sent as about {}, "
            "and the histograms of a rank's own shards take about {} of its disk. Each "
            "run's rounded values stay on that disk "
            "until they are counted into those, some hundreds of runs at a time.",
            size("rank_usual_memory_bytes"), size("run_sent_bytes"),
            size("rank_histogram_bytes"))));
  }
  fmt::print("{}{}", paragraph(plan["assumptions"]), readable_warnings(plan));
  fmt::print(
      "Solver ranks, {} to a run (--solver-ranks)\n  each keeps up to {} until the "
      "run is acknowledged\n",
      shown(plan["solver_ranks"]), size("solver_rank_memory_bytes"));
  if (plan["solver_rank_memory_bytes"] > study.runs.client_memory) {
    fmt::print(
        "  That is over runs.client_memory ({}), so the rest is spilled to the solver's disk.\n",
        readable_bytes(study.runs.client_memory));
  }
  if (!study.runs.command.empty()) {
    fmt::print("Counted runs leave {} inodes, besides the files that they write.\n",
               plan["run_inodes"] == 0 ? "almost no" : "about " + shown(plan["run_inodes"]));
    if (plan["running_inodes"] > 0) {
      fmt::print("The work directories of the runs under way take up to about {} more.\n",
                 shown(plan["running_inodes"]));
    }
  }
  Table errors = {{"percentile", "expected", "guaranteed"}};
  for (const json& one : plan["errors"]) {
    errors.push_back(
        {shown(one["percentile"]), percent(one["typical"]), percent(one["typical_bound"])});
  }
  fmt::print("\n");
  if (study::has_rank_errors(study.fresh_layout())) {
    fmt::print("A typical cell's rank error{}, from a trial on normal data\n{}\n",
               plan["rank_histogram_bytes"] > 0 || plan["kept_values"] != ""
                   ? " without absolute_error or keep_values"
                   : "",
               aligned(errors, "  "));
  }
  fmt::print("{}", paragraph(plan["stated_error"]));
  if (plan["rank_overflow_bytes"] > 0) {
    fmt::print("{}", paragraph("If runs with like values fail and are retried, keeping that error "
                               "takes more room for a while. A rank with only the least memory "
                               "then goes on from disk, many times slower."));
    fmt::print(
        "{}\n",
        aligned({{"If a fifth of the runs are retried", "each rank",
                  fmt::format("all {}", study.server.ranks)},
                 each_and_all("  overflow of the state", "rank_overflow_bytes"),
                 each_and_all("  memory that keeps full speed", "rank_full_speed_memory_bytes"),
                 each_and_all("  disk, with replicas", "rank_retry_disk_bytes")}));
  }
  for (const json& error : plan["sampling_errors"]) print_sampling_error(study, error);
  if (plan["rank_moments_bytes"] > 0) {
    fmt::print("{}", paragraph(fmt::format(
                         "Moments and sensitivity take {} of each rank's state, and add {} to each "
                         "copy of the log for every run.",
                         size("rank_moments_bytes"), size("moments_log_bytes_per_run"))));
  }
  fmt::print("{}", paragraph(plan["keeping_advice"]));
  const std::string problem = plan["why_not_on_this_machine"];
  const std::string doubt = problem.empty() ? plan["disk_warning"] : "";
  fmt::print("On this machine alone, {}\n{}",
             !problem.empty() ? problem
             : doubt.empty()  ? "it fits."
                              : "it may fit.",
             doubt);
  fmt::print("{}", study::descriptor_warning(plan["descriptors"], descriptor_limit()));
}

Command::Action define_plan(CLI::App& app) {
  const auto options = std::make_shared<Options>();
  app.add_option("study", options->study_file, "The study file")->required();
  app.add_option("--solver-ranks", options->solver_ranks,
                 "How many MPI ranks each run has (default: the -n in runs.command)");
  app.add_option("--run-time", options->run_time_s, "The seconds that one run takes")
      ->check(CLI::PositiveNumber)
      ->capture_default_str();
  app.add_option(
      "--pilot", options->pilot,
      "The directory of a smaller study, whose runs show how large these fields will be");
  app.add_flag("--json", options->as_json, "Print one JSON object");
  return [=] {
    study::Study study = study::read_new_study(options->study_file);
    launcher::check_placeholders(study, {});
    const std::string of_pilot = options->pilot.empty() ? "" : size_by_pilot(study, options->pilot);
    fmt::print(stderr, "{}", study::warnings_about(study));
    const json plan = plan_of(study, *options, of_pilot);
    options->as_json ? fmt::print("{}\n", plan.dump(2)) : print_plan(study, *options, plan);
    return 0;
  };
}

const Command kPlan("plan", "Work out a study's memory, disk, traffic and error beforehand",
                    define_plan);

}  // namespace
}  // namespace quorra::cli
