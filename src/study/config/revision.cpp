#include "study/config/revision.h"

#include <fmt/format.h>

#include <map>

namespace quorra::study {
namespace {

std::map<std::string, std::string> fixed_facts(const Study& study) {
  std::vector<std::string> fields;
  for (const FieldSpec& field : study.fields) {
    fields.push_back(
        fmt::format("{} (float{})", field.name, 8 * estimator::value_bytes(field.precision)));
  }
  const estimator::EstimatorSpec& estimator = study.estimator;
  const RunsSpec& runs = study.runs;
  return {{"name", fmt::format("\"{}\"", study.name)},
          {"cells", fmt::to_string(study.cells)},
          {"steps", fmt::to_string(study.steps)},
          {"fields", fmt::format("{}", fmt::join(fields, ", "))},
          {"percentiles", fmt::format("[{}]", fmt::join(estimator.percentiles, ", "))},
          {"estimator", estimator::name_of(estimator.kind)},
          {"error", fmt::format("[{}]", fmt::join(estimator.stated.errors, ", "))},
          {"thresholds", fmt::format("[{}]", fmt::join(estimator.thresholds, ", "))},
          {"runs.order", !runs.order                    ? "unset"
                         : runs.order == RunOrder::kAny ? "any"
                                                        : "shuffled"},
          {"runs.window", runs.window ? fmt::to_string(runs.window) : "unset"},
          {"runs.extensions", fmt::format("[{}]", fmt::join(runs.extensions, ", "))},
          {"seed", fmt::to_string(estimator.seed)},
          {"gauges", fmt::format("[{}]", fmt::join(estimator.gauges, ", "))},
          {"server.tls", fmt::to_string(study.server.tls)}};
}

}  // namespace

void check_revision(const Study& before, const Study& revised,
                    const std::filesystem::path& directory) {
  std::string differences;
  const auto old_facts = fixed_facts(before);
  for (const auto& [key, now] : fixed_facts(revised)) {
    const std::string& was = old_facts.at(key);
    if (now != was) differences += fmt::format("  {} was {}, and is now {}.\n", key, was, now);
  }
  if (revised.runs.count < before.runs.count) {
    differences += fmt::format("  runs.count was {}, and is now {}; it may only grow.\n",
                               before.runs.count, revised.runs.count);
  }
  if (differences.empty()) return;
  throw UserError(
      fmt::format("{} holds a different study.\n{}  Nothing was changed. Use another --dir for a "
                  "new study, or undo the edits to resume this one.",
                  directory.string(), differences));
}

}  // namespace quorra::study
