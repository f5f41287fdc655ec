#include "api/export/error_survey.h"

#include <ranges>

#include "estimator/confidence.h"
#include "study/dry_value.h"
#include "study/run_limit.h"

namespace quorra::api {
namespace {

constexpr uint64_t kSeriesSurveyed = 1 << 20;  // of each field
enum SurveyedPlane : uint8_t { kMiddle, kBelow, kAbove, kTrueBelow, kTrueAbove, kSurveyedPlanes };

class DistanceTally {
 public:
  DistanceTally(const study::Layout& layout, const study::Field& field)
      : dry_mark_(study::Absence(layout, field).mark), is_zero_dry_(!dry_mark_ && !field.never) {}

  void add(double lower, double estimate, double upper, uint64_t cell, uint32_t step) {
    if (lower == upper && !is_number(estimate)) return;
    if (!is_number(lower) || !is_number(estimate) || !is_number(upper)) {
      ++error_.open_series;
      return;
    }
    const double distance = std::max(estimate - lower, upper - estimate);
    if (estimate != 0 || !is_zero_dry_) of_wet_.push_back(distance);
    if (distance <= error_.worst) return;
    error_.worst = distance, error_.cell = cell, error_.step = step;
  }

  ErrorInValue result() {
    if (of_wet_.empty()) return error_;
    const auto middle = of_wet_.begin() + std::ptrdiff_t(of_wet_.size() / 2);
    std::ranges::nth_element(of_wet_, middle);
    error_.typical = *middle;
    return error_;
  }

 private:
  bool is_number(double value) const { return std::isfinite(value) && value != dry_mark_; }

  std::optional<double> dry_mark_;
  bool is_zero_dry_;
  ErrorInValue error_;
  std::vector<double> of_wet_;
};

// Further runs are taken to fail as often as these, and to be weighted as unevenly.
class RunsNeeded {
 public:
  RunsNeeded(double percentile, estimator::EqualRuns runs, uint32_t runs_per_draw)
      : percentile_(percentile), runs_(runs), runs_per_draw_(runs_per_draw) {}

  estimator::ConfidenceRanks ranks_at(uint32_t counted) const {
    const double uncounted = std::ceil(1.0 * runs_.uncounted * counted / runs_.counted);
    return estimator::confidence_ranks(percentile_, counted, uint32_t(std::min(uncounted, 1e9)),
                                       runs_per_draw_);
  }

  // How many times the present runs, or 0 if no study has enough.
  double growth() const {
    const double aim = std::min(width_at(runs_.counted) / 2, 1.0);
    const auto counts = std::views::iota(runs_.counted, std::max(runs_.counted, study::kMostRuns));
    const auto enough =
        std::ranges::partition_point(counts, [&](uint32_t runs) { return width_at(runs) > aim; });
    return enough == counts.end() ? 0 : 1.0 * *enough / runs_.counted;
  }

 private:
  // The interval's, as a share of the runs.
  double width_at(uint32_t counted) const {
    const auto [lower, upper] = ranks_at(counted);
    return lower > 0 && upper > 0 ? 1.0 * (upper - lower) / counted : INFINITY;
  }

  double percentile_;
  estimator::EqualRuns runs_;
  uint32_t runs_per_draw_;
};

Survey survey_of(const Contents& contents, const study::FieldSpec& field, size_t split) {
  const size_t splits = places_in(contents.splits(field));
  const size_t scenario = split * contents.scenarios().count() / splits;
  Survey survey{.planes = {"estimate", "lower", "upper", "confidence_lower", "confidence_upper"},
                .query = fmt::format("&epoch={}&uncounted_runs={}{}", contents.epoch,
                                     contents.uncounted_by_scenario.at(scenario),
                                     contents.query(field, split)),
                .most_series = kSeriesSurveyed / splits + 1};
  using enum estimator::Statistic::Kind;
  for (const auto kind : {kPercentile, kLevel}) {
    for (size_t i = 0; i < contents.count(field, kind); ++i)
      survey.statistics.push_back(std::string(about(kind).name) +
                                  contents.argument_text(field, kind, i));
  }
  return survey;
}

std::string choice_at(const std::vector<Axis>& axes, size_t split) {
  std::vector<std::string> words;
  for (const size_t place : places_along(axes, split)) {
    const Axis& axis = axes[words.size()];
    words.push_back(axis.name + " " + axis.labels[place]);
  }
  return fmt::to_string(fmt::join(words, ", "));
}

std::optional<MapErrors> errors_of(const Contents& contents, const study::FieldSpec& field,
                                   size_t split, const Survey::Source& source) {
  const study::Field& stored =
      *std::ranges::find(contents.layout.fields, field.name, &study::Field::name);
  MapErrors errors{field.name, field.units, choice_at(contents.splits(field), split),
                   stored.steps > 1, contents.layout.places[stored.place].cells * stored.steps};
  const Survey survey = survey_of(contents, field, split);
  const DistanceTally blank(contents.layout, stored);
  std::vector of_estimator(survey.statistics.size(), blank), of_sampling = of_estimator;
  const auto tally = [&](uint64_t cell, uint32_t step, std::span<const double> figures) {
    ++errors.series_read;
    for (size_t i = 0; i < survey.statistics.size(); ++i) {
      const std::span<const double> one = figures.subspan(i * kSurveyedPlanes);
      of_estimator[i].add(one[kBelow], one[kMiddle], one[kAbove], cell, step);
      of_sampling[i].add(one[kTrueBelow], one[kMiddle], one[kTrueAbove], cell, step);
    }
  };
  const nlohmann::json worth = survey.read(contents.layout, stored, source, tally).at("equal_runs");
  const estimator::EqualRuns runs{worth.at("counted"), worth.at("uncounted")};
  if (runs.counted == 0) return std::nullopt;

  for (size_t i = 0; i < survey.statistics.size(); ++i) {
    StatisticErrors& one = errors.statistics.emplace_back();
    one.statistic = survey.statistics[i];
    one.sampling = of_sampling[i].result();
    if (i >= contents.percentiles.size()) continue;
    one.estimator = of_estimator[i].result();
    const RunsNeeded needed(contents.percentiles[i], runs,
                            study::runs_per_draw(contents.study.design));
    const estimator::ConfidenceRanks ranks = needed.ranks_at(runs.counted);
    one.lacks_lower_limit = ranks.lower == 0, one.lacks_upper_limit = ranks.upper == 0;
    const size_t ended = contents.manifest.size() + contents.failed.size();
    one.runs_needed = uint64_t(std::ceil(needed.growth() * double(ended) - 1e-6));
  }
  return errors;
}

}  // namespace

std::vector<MapErrors> survey_errors(const Contents& contents, const Survey::Source& source) {
  std::vector<MapErrors> all;
  for (const study::FieldSpec& field : contents.fields) {
    for (size_t split = 0; split < places_in(contents.splits(field)); ++split) {
      if (auto errors = errors_of(contents, field, split, source))
        all.push_back(std::move(*errors));
    }
  }
  return all;
}

}  // namespace quorra::api
