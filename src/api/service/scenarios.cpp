#include "api/service/scenarios.h"

#include <fmt/format.h>

#include "study/config/scenario_keys.h"
#include "study/run_limit.h"

namespace quorra::api {

ScenarioChoice::ScenarioChoice(const estimator::Scenarios& scenarios, const Call& call)
    : scenarios_(scenarios) {
  const auto named = [&](const char* parameter) -> std::optional<uint32_t> {
    const std::optional<std::string> name = call.text(parameter);
    if (!name) return std::nullopt;
    if (scenarios.names.empty())
      throw http::Error(400, fmt::format("the study has no scenarios. Leave out `{}`.", parameter));
    return parse_choice(*name, "scenario", scenarios.names);
  };
  const std::optional<uint32_t> chosen = named("scenario");
  if (!chosen && is_one_of_several()) {
    throw http::Error(
        400, fmt::format("each scenario has its own answer. Give `scenario` as one of: {}.",
                         fmt::join(scenarios.names, ", ")));
  }
  index_ = chosen.value_or(0);
  baseline_ = named("compare_with");
  uncounted_ = call.number("uncounted_runs", study::kMostRuns);
}

uint32_t ScenarioChoice::uncounted_in(const Snapshot& snapshot) const {
  const std::vector<uint32_t>& each = snapshot.uncounted.by_scenario;
  return uncounted_.value_or(each.at(index_) +
                             (baseline_ && baseline_ != index_ ? each.at(*baseline_) : 0));
}

void ScenarioChoice::require_pairs(const study::Design& design) const {
  if (const std::string why = study::why_unpaired(design, index_, baseline_.value()); !why.empty())
    throw http::Error(400, "compare_with " + why);
}

std::vector<uint32_t> ScenarioChoice::partners_in(std::span<const RunId> manifest) const {
  if (manifest.empty()) return {};
  const std::vector<uint32_t> draws = scenarios_.draw_of_each(std::ranges::max(manifest) + 1);
  std::vector<uint32_t> by_draw(draws.size(), kNoPartner), partners;
  for (uint32_t place = 0; place < manifest.size(); ++place) {
    if (scenarios_.of(manifest[place]) == baseline_) by_draw[draws[manifest[place]]] = place;
  }
  for (const RunId run : manifest) partners.push_back(by_draw[draws[run]]);
  return partners;
}

void ScenarioChoice::describe(const Snapshot& snapshot, bool with_manifest, Json& answer) const {
  answer["uncounted_runs"] = uncounted_in(snapshot);
  if (scenarios_.names.empty()) return;
  answer.update(
      {{"scenario", scenarios_.names[index_]}, {"scenario_runs", runs_in(snapshot).size()}});
  if (baseline_) answer["compare_with"] = scenarios_.names[*baseline_];
  if (with_manifest) add_run_scenario(scenarios_, snapshot.manifest, answer);
}

void add_run_scenario(const estimator::Scenarios& scenarios, std::span<const RunId> runs,
                      Json& answer) {
  if (scenarios.count() == 1) return;
  Json& indices = answer["run_scenario"] = Json::array();
  for (const RunId run : runs) indices.push_back(scenarios.of(run));
}

}  // namespace quorra::api
