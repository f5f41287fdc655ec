#include "study/caveats.h"

#include <fmt/format.h>

namespace quorra::study {
namespace {

std::string about_withdrawn_runs(const std::vector<const Field*>& fields, const Weights& weights) {
  constexpr size_t kMostListed = 10;
  std::vector<std::string> names;
  for (const Field* field : fields) {
    if (!field->keep_values) names.push_back(field->name);
  }
  const std::span<const RunId> runs = weights.withdrawn;
  if (runs.empty() || names.empty()) return "";
  return fmt::format(
      "The maps and gauges of {} still include the withdrawn runs ({}{}), since a run can leave "
      "only a field with keep_values. Only a new study gives those maps without them.",
      fmt::join(names, ", "), fmt::join(runs.first(std::min(runs.size(), kMostListed)), ", "),
      runs.size() > kMostListed ? fmt::format(" and {} more", runs.size() - kMostListed) : "");
}

}  // namespace

std::string caveats(const Layout& layout, const Weights& weights,
                    const std::vector<std::string>& fields) {
  std::vector<const Field*> chosen;
  for (const Field& field : layout.fields) {
    if (fields.empty() || std::ranges::count(fields, field.name)) chosen.push_back(&field);
  }
  std::vector<std::string> all = {about_withdrawn_runs(chosen, weights)};
  std::erase(all, "");
  return fmt::to_string(fmt::join(all, " "));
}

}  // namespace quorra::study
