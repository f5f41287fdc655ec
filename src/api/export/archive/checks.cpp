#include "api/export/archive/checks.h"

#include <set>

namespace quorra::api {
namespace {

void require(bool holds, std::string_view what) {
  if (!holds) throw CorruptData(fmt::format("its description has impossible {}", what));
}

bool are_finite(std::span<const double> numbers) {
  return std::ranges::all_of(numbers, [](double number) { return std::isfinite(number); });
}

bool ascend(const auto& all) {
  return std::ranges::adjacent_find(all, std::greater_equal()) == all.end();
}

void check_plain_names(const auto& all, auto name_of) {
  std::set<std::string> seen;
  for (const auto& one : all) {
    check_plain_name(std::invoke(name_of, one));
    require(seen.insert(std::invoke(name_of, one)).second, "names, since one comes twice");
  }
}

void check_place(const study::PlaceSpec& place, const std::optional<Window>& window) {
  require(place.cells > 0, "cells");
  const study::MeshSpec grid = place.mesh.value_or(study::MeshSpec());
  const size_t axes = grid.shape.size();
  require(!window || axes == 2, "windows");
  if (axes == 0) return;
  require(axes <= 3 && grid.origin.size() == axes && grid.spacing.size() == axes &&
              are_finite(grid.origin) && are_finite(grid.spacing) &&
              std::ranges::min(grid.spacing) > 0 && std::ranges::min(grid.shape) > 0,
          "grids");
  const std::vector<uint64_t> shape = grid.value_shape();
  require(
      std::accumulate(shape.begin(), shape.end(), 1.0, std::multiplies()) == double(place.cells),
      "grids");
  require(!window || (std::ranges::equal(window->size, shape) && window->columns >= shape[0]),
          "windows");
}

void check_field(const study::FieldSpec& field, const study::Study& study) {
  using enum estimator::Precision;
  require(field.place < study.places.size(), "places");
  require(field.precision == kFloat32 || field.precision == kFloat64, "precisions");
  require(field.steps > 0, "steps");
  require(!field.time || field.time->times.empty() || field.time->times.size() >= field.steps,
          "times");
  require(are_finite(field.thresholds) && ascend(field.thresholds), "thresholds");
  const std::vector<std::string>& labels = field.gauge_labels.names;
  require(labels.empty() || labels.size() == field.gauges.size(), "gauges");
  require(field.compare_with.empty() ||
              std::ranges::count(study.design.scenarios.names, field.compare_with) > 0,
          "scenarios");
}

}  // namespace

void check_plain_name(const std::string& name) {
  const auto is_allowed = [](char c) { return study::is_in_names(c) || c == '-' || c == '.'; };
  require(!name.empty() && study::is_in_names(name[0]) && std::ranges::all_of(name, is_allowed),
          fmt::format("names, such as \"{:.40}\"", name));
}

void check_described(const study::Study& study, std::span<const std::optional<Window>> windows) {
  require(!study.places.empty() && windows.size() == study.places.size(), "places");
  for (size_t place = 0; place < windows.size(); ++place)
    check_place(study.places[place], windows[place]);
  require(!study.fields.empty(), "fields");
  for (const study::FieldSpec& field : study.fields) check_field(field, study);
  const estimator::Scenarios& scenarios = study.design.scenarios;
  require(
      scenarios.count() <= scenarios.kMost &&
          (scenarios.assigned.empty() || std::ranges::max(scenarios.assigned) < scenarios.count()),
      "scenarios");
  const std::vector<double>& percentiles = study.estimator.percentiles;
  require(!percentiles.empty() && percentiles.front() >= 0 && percentiles.back() <= 100 &&
              ascend(percentiles),
          "percentiles");
  const study::Weights& weights = study.weights;
  require((!weights.sets.empty() || weights.fields.empty()) && ascend(weights.withdrawn),
          "weights");
  require(study.vector.empty() || study.vector.size() == 2, "vectors");
  check_plain_names(study.places, &study::PlaceSpec::name);
  check_plain_names(study.fields, &study::FieldSpec::name);
  check_plain_names(scenarios.names, std::identity());
  check_plain_names(weights.sets, std::identity());
}

void check_epoch(const Contents& contents) {
  const study::Weights& weights = contents.study.weights;
  require(ascend(contents.runs.ids()), "runs");
  const size_t assigned = contents.scenarios().assigned.size();
  for (const auto& runs : {contents.manifest, contents.failed, weights.withdrawn})
    require(assigned == 0 || runs.empty() || std::ranges::max(runs) < assigned, "runs");
  const std::vector<Axis> axes =
      weights.empty() ? std::vector<Axis>()
                      : contents.splits({weights.fields.empty() ? "" : weights.fields.front()});
  const size_t splits = weights.empty() ? 0 : places_in(axes);
  require(std::ranges::equal(axes, contents.weight_axes, {}, &Axis::labels, &Axis::labels) &&
              contents.run_weights.size() == splits * contents.manifest.size() &&
              contents.counted_rates.size() == (weights.sets.empty() ? 0 : splits) &&
              contents.missing_rates.size() == contents.counted_rates.size(),
          "weights");
}

}  // namespace quorra::api
