#include "synthetic/scenario.h"

#include <CLI/CLI.hpp>
#include <algorithm>
#include <cmath>

#include "synthetic/portable_math.h"

namespace quorra::synthetic {
namespace {

enum Stream : uint64_t { kTail = 100, kFault };

// `names` are in the order of the enumerators.
template <typename Enum>
void add_choice(CLI::App& app, const std::string& option, Enum& value,
                std::vector<std::string> names, const std::string& help) {
  const auto choose = [&value, names](const std::string& name) {
    value = static_cast<Enum>(std::ranges::find(names, name) - names.begin());
  };
  app.add_option_function<std::string>(option, choose, help)
      ->check(CLI::IsMember(names))
      ->default_str(names[static_cast<size_t>(value)]);
}

}  // namespace

void Scenario::add_options(CLI::App& app) {
  app.option_defaults()->always_capture_default();
  add_choice(app, "--family", ensemble.family, {kFamilyNames.begin(), kFamilyNames.end()},
             "The distribution of the values");
  app.add_option("--cells", ensemble.cells)->required()->check(CLI::Range(1, INT32_MAX));
  app.add_option("--steps", ensemble.steps)->required()->check(CLI::PositiveNumber);
  app.add_option("--seed", ensemble.seed);
  app.add_option("--columns", ensemble.columns, "Of the spillway's grid; 0: about twice its rows");
  app.add_option("--flood", ensemble.flood, "Over the spillway, in standard deviations");
  app.add_option("--tailwater", ensemble.tailwater,
                 "Likewise; by default, the run's id draws both");
  app.add_option("--footprint", ensemble.footprint, "The cells of an ordinary run; 0: all");
  app.add_option("--fields", fields, "The fields to send; by default all")->delimiter(',');
  add_choice(app, "--partition", partition, {"block", "scattered", "uneven"},
             "How the ranks divide the cells");

  app.add_option("--seconds", seconds, "How long the median run computes");
  app.add_option("--tail-index", tail_index, "Give run times a Pareto tail of this index");
  app.add_option("--finish-at", finish_at, "Hold the last step until this many seconds after 1970");

  add_choice(app, "--fault", fault, {"none", "die", "hang", "freeze"},
             "How an attempt fails, after sending poisoned values");
  add_choice(app, "--fault-at", fault_time, {"start", "halfway", "end", "any"}, "When it fails");
  app.add_option("--fault-share", fault_share, "The share of attempts that fail");
  app.add_option("--fault-attempts", fault_attempts, "Only a run's first so many attempts fail");
  app.add_option("--fault-runs", fault_runs, "Only these runs fail")->delimiter(',');

  app.parse_complete_callback([this] {
    if (ensemble.columns == 0) ensemble.columns = default_columns(ensemble.cells);
  });
}

double Scenario::seconds_of(uint32_t run) const {
  const double usual = seconds * ensemble.relative_duration(run);
  if (tail_index == 0) return usual;
  const double draw = uniform(static_cast<uint32_t>(hash_of({kTail, ensemble.seed, run})));
  return usual * std::min(std::pow(2 * draw, -1 / tail_index), 10.0);
}

std::optional<uint32_t> Scenario::fatal_step(uint32_t run, uint32_t attempt) const {
  const uint64_t draw = hash_of({kFault, ensemble.seed, run, attempt});
  const bool allowed = fault != Fault::kNone && attempt <= fault_attempts &&
                       (fault_runs.empty() || std::ranges::count(fault_runs, run) > 0);
  if (!allowed || uniform(static_cast<uint32_t>(draw)) >= fault_share) return std::nullopt;
  const uint64_t halves =
      fault_time == FaultTime::kAny ? (draw >> 32) % 3 : static_cast<uint64_t>(fault_time);
  return static_cast<uint32_t>((ensemble.steps - 1) * halves / 2);
}

}  // namespace quorra::synthetic
