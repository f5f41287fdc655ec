#include "study/caveats.h"

#include <fmt/format.h>

#include <set>

#include "study/old_dry_marks.h"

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

// The source's name, and those of all that is made from it, however indirectly.
std::set<std::string> made_from(const Source& source, const Layout& layout) {
  std::set<std::string> names = {source.name};
  const auto is_made = [&](const std::string& name) { return names.contains(name); };
  for (size_t known = 0; std::exchange(known, names.size()) < names.size();) {
    for (const Source& other : layout.sources) {
      const std::optional<Formula>& formula = other.rule.formula;
      if (formula && std::ranges::any_of(formula->names, is_made)) names.insert(other.name);
    }
    for (const Field& field : layout.fields) {
      const std::optional<Derivation>& how = field.derived;
      if (!how) continue;
      const uint32_t compared = how->kind == Derivation::Kind::kAtPeak ? how->peak_of : how->source;
      if (is_made(layout.sources[how->source].name) || is_made(layout.sources[compared].name))
        names.insert(field.name);
    }
  }
  return names;
}

// A summary cannot be ranked again, and a change midway would mix two orders. So a study from
// before Layout::dry_ends keeps its rule.
std::string about_dry_marks(const std::vector<const Field*>& fields, const Layout& layout) {
  std::vector<std::string> marks;
  std::set<std::string> names;
  for (const Source& source : layout.sources) {
    if (layout.ranks_dry_marks() || source.missing.value_or(0) == 0) continue;
    const std::set<std::string> made = made_from(source, layout);
    bool matters = false;
    for (const Field* field : fields) {
      if (!made.contains(field->name)) continue;
      matters = true;
      names.insert(field->name);
    }
    if (matters)
      marks.push_back(fmt::format("missing = {:g} in {}", source.missing.value_or(0), source.name));
  }
  if (marks.empty()) return "";
  return fmt::format(
      "An earlier release began this study, so a dry mark ({}) counts as a number. The maps of {} "
      "may be wrong wherever a run was dry. Only a new study mends them.",
      fmt::join(marks, ", "), fmt::join(names, ", "));
}

std::string about_doubtful_ends(const std::vector<const Field*>& fields, const Weights& weights) {
  std::vector<std::string> names;
  for (const Field* field : fields) {
    if (std::ranges::count(weights.with_doubtful_ends, field->name)) names.push_back(field->name);
  }
  if (names.empty()) return "";
  return fmt::format(
      "The return levels and rates of {} rest on a guess at which end of the values is the "
      "dangerous one. Give each of them low_is_worse = true or false, and then `quorra reweight`.",
      fmt::join(names, ", "));
}

std::string about_missing_events(const std::vector<const Field*>& fields, const Weights& weights,
                                 double rate) {
  const auto has_rates = [&](const Field* field) { return weights.give_rates_to(field->name); };
  if (rate == 0 || std::ranges::none_of(fields, has_rates)) return "";
  return fmt::format(
      "Runs with a rate of up to {:.3g} a year are missing, so return levels and rates may be too "
      "mild. The maps *_level_upper or *_level_lower allow for them.",
      rate);
}

}  // namespace

double most_missing_rate(const Layout& layout, const Weights& weights,
                         std::span<const RunId> manifest) {
  if (weights.return_periods.empty()) return 0;
  std::vector<bool> is_in_maps(weights.rates.front().size());
  for (const RunId run : manifest) {
    if (run < is_in_maps.size()) is_in_maps[run] = !weights.withdraw(run);
  }
  long double most = 0;
  for (const std::vector<double>& rates : weights.rates) {
    std::vector<long double> missing(layout.scenarios.count());
    for (RunId run = 0; run < rates.size(); ++run) {
      if (!is_in_maps[run]) missing[layout.scenarios.of(run)] += rates[run];
    }
    most = std::max(most, std::ranges::max(missing));
  }
  return double(most);
}

std::string about_old_dry_rule(const Layout& layout, const std::vector<std::string>& fields) {
  if (!layout.dry_marks.empty()) return "";
  std::set<std::string> names;
  for (const Source& source : layout.sources) {
    const bool ends_with_fill = source.fill_value && source.rule.after_end == source.fill_value &&
                                source.fill_value != source.missing;
    if (ends_with_fill || (!layout.dry_ends.empty() && differs_by_old_rule(layout, source)))
      names.merge(made_from(source, layout));
  }
  std::erase_if(names, [&](const std::string& name) {
    return fields.empty() ? std::ranges::count(layout.fields, name, &Field::name) == 0
                          : std::ranges::count(fields, name) == 0;
  });
  if (names.empty()) return "";
  return fmt::format(
      "An earlier release began this study, so it keeps that release's rule for dry ground. The "
      "maps of {} may be wrong wherever a run was dry. Only a new study mends them.",
      fmt::join(names, ", "));
}

std::string caveats(const Layout& layout, const Weights& weights,
                    const std::vector<std::string>& fields, double missing_rate) {
  std::vector<const Field*> chosen;
  for (const Field& field : layout.fields) {
    if (fields.empty() || std::ranges::count(fields, field.name)) chosen.push_back(&field);
  }
  std::vector<std::string> all = {
      about_missing_events(chosen, weights, missing_rate), about_withdrawn_runs(chosen, weights),
      about_dry_marks(chosen, layout), about_old_dry_rule(layout, fields),
      about_doubtful_ends(chosen, weights)};
  std::erase(all, "");
  return fmt::to_string(fmt::join(all, " "));
}

}  // namespace quorra::study
