#include "api/export/questions/years.h"

#include <fmt/format.h>

#include "study/sampling/saved_table.h"

namespace quorra::api {
namespace {

constexpr double kSlackInYearsRate = 1e-6;

using EventsOfYears = std::map<std::pair<uint32_t, std::string>, std::vector<RunId>>;

// By scenario and year. A run without weight is no event.
EventsOfYears events_of_years(const std::string& name, const study::ParameterTable& parameters,
                              const estimator::Scenarios& scenarios,
                              const study::Weights& weights) {
  const size_t column = std::ranges::find(parameters.names, name) - parameters.names.begin();
  if (column == parameters.names.size()) {
    throw UserError(fmt::format(
        "--annual-maxima names {}, which is no column of design.table.\n  The parameters are: {}.",
        name, fmt::join(parameters.names, ", ")));
  }
  EventsOfYears years;
  std::map<std::string, std::string> spellings;
  for (RunId run = 0; run < weights.rates.at(0).size(); ++run) {
    if (std::ranges::all_of(weights.rates, [&](const auto& rates) { return rates[run] == 0; }))
      continue;
    const std::string year = study::label_of(parameters.rows[run][column]);
    const std::string& first = spellings.emplace(study::in_lower_case(year), year).first->second;
    if (year.empty() || year != first) {
      throw UserError(fmt::format(
          "run {} has \"{}\" for {}{}, so its year is in doubt.\n  Give each year one name.", run,
          year, name, year.empty() ? "" : fmt::format(", and an earlier run has \"{}\"", first)));
    }
    std::vector<RunId>& events = years[{scenarios.of(run), year}];
    events.push_back(run);
    for (const std::vector<double>& rates : weights.rates) {
      if (std::abs(rates[run] - rates[events[0]]) <= kSlackInYearsRate * rates[run]) continue;
      throw UserError(fmt::format(
          "runs {} and {} both have {} = {}, but their rates are {:g} and {:g}.\n  Give each event "
          "its year's rate, which is 0.001 in a simulation of 1,000 years.",
          events[0], run, name, year, rates[events[0]], rates[run]));
    }
  }
  return years;
}

}  // namespace

Years::Years(const std::string& column, const study::ParameterTable& parameters,
             const estimator::Scenarios& scenarios, study::Weights& weights, KeptRuns& runs,
             std::vector<std::string>& notes) {
  const EventsOfYears years = events_of_years(column, parameters, scenarios, weights);
  weights.strata.clear();  // they hold a fixed number of events, and not of years
  std::set<RunId> counted;
  for (const KeptRuns::Run& run : runs.with_values()) counted.insert(run.id);
  std::map<RunId, uint32_t> numbers;  // of the whole years, by their events
  std::optional<RunId> lacking;
  for (const auto& [year, events] : years) {
    for (std::vector<double>& rates : weights.rates) {
      for (const RunId run : std::span(events).subspan(1)) rates[run] = 0;
    }
    const auto gap = std::ranges::find_if(events, [&](RunId id) { return !counted.contains(id); });
    if (gap != events.end()) {
      lacking = std::min(lacking.value_or(*gap), *gap);
      continue;
    }
    for (const RunId run : events) numbers[run] = years_;
    ++years_;
  }
  if (years_ == 0) throw UserError("no year has all its events yet.\n  Finish the study.");
  runs.choose([&](RunId run) { return numbers.contains(run); });
  for (const KeptRuns::Run& run : runs.with_values()) year_of_.push_back(numbers.at(run.id));
  if (!lacking) return;
  notes.push_back(fmt::format(
      "{} of the {} years with events lack one, such as run {}. They are left out, and their rate "
      "is in missing_rate.",
      years.size() - years_, years.size(), *lacking));
}

Series Years::worst_of(const Series& series, bool low_is_worse, std::optional<double> mark,
                       Room& room) const {
  if (series.runs.empty()) return series;
  const auto worse = [&](double a, double b) { return (a < b) == low_is_worse ? a : b; };
  room.worst.assign(years_, std::nullopt);
  series.for_each(year_of_.size(), NAN, [&](size_t run, const RunFigure& event) {
    std::optional<RunFigure>& year = room.worst[year_of_[run]];
    if (!year || year->centre == mark) {
      year = event;
    } else if (event.centre != mark) {
      year = {worse(year->centre, event.centre),
              {worse(year->bounds.least, event.bounds.least),
               worse(year->bounds.most, event.bounds.most)}};
    }
  });
  room.runs.clear(), room.centres.clear(), room.bounds.clear();
  for (uint32_t run = 0; run < year_of_.size(); ++run) {
    const auto [centre, bounds] = room.worst[year_of_[run]].value();
    if (centre == series.otherwise.centre && bounds == series.otherwise.bounds) continue;
    room.runs.push_back(run), room.centres.push_back(centre);
    if (!series.bounds.empty()) room.bounds.push_back(bounds);
  }
  return {room.runs, room.centres, room.bounds, series.otherwise};
}

}  // namespace quorra::api
