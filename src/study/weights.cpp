#include "study/weights.h"

#include <fmt/format.h>

namespace quorra::study {

std::string confidence_warning(const Weights& weights) {
  const std::string usual =
      "With weights, confidence intervals are approximate, and allow for the heaviest run to have "
      "any value. They are wide, or have no limit, if it outweighs the others by far.";
  if (weights.strata.empty()) return usual;
  return usual +
         " But those of return levels use the strata, and take it that a stratum whose events all "
         "stay far from a level cannot reach it.";
}

std::string weights_statement(const Weights& weights, std::span<const Field> fields) {
  std::vector<std::string> sentences, unweighted, kept, others;
  for (const Field& field : fields) {
    if (!weights.sets.empty() && !weights.apply_to(field.name)) unweighted.push_back(field.name);
    if (!weights.withdrawn.empty()) (field.keep_values ? kept : others).push_back(field.name);
  }
  const auto say = [&](const std::vector<std::string>& names, const std::string& fact) {
    if (!names.empty())
      sentences.push_back(fmt::format("The maps of {} {}.", fmt::join(names, ", "), fact));
  };
  say(weights.fields, fmt::format("are weighted by {}{}",
                                  weights.return_periods.empty() ? "" : "the annual rates in ",
                                  fmt::join(weights.sets, " or ")));
  if (!weights.return_periods.empty())
    say(weights.low_is_worse, "have the return levels and rates of early times or low values");
  say(unweighted, "are unweighted");
  say(kept, fmt::format("leave out the withdrawn runs: {}", fmt::join(weights.withdrawn, ", ")));
  say(others, "still include them, since their values were not kept");
  return fmt::to_string(fmt::join(sentences, " "));
}

}  // namespace quorra::study
