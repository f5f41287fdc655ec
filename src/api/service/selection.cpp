#include "api/service/selection.h"

#include <fmt/format.h>

#include "platform/http/text.h"

namespace quorra::api {
namespace {

constexpr uint64_t kMostRows = 1 << 18;
constexpr uint64_t kMostStatistics = 128;

double parse_input(std::string_view name, const study::Field& field) {
  std::vector<std::string> names;
  for (const study::Input& input : field.inputs) names.push_back(input.name);
  return double(parse_choice(name, "input", names));
}

estimator::Statistic parse_statistic(std::string_view name, const study::Field& field) {
  for (const auto kind : estimator::kStatisticKinds) {
    const estimator::KindOfStatistic known = about(kind);
    if (known.argument ? !name.starts_with(known.name) : name != known.name) continue;
    if (known.needs != estimator::Option::kRates && !field.has(known.needs)) {
      throw http::Error(
          400, fmt::format("{} has no {}. That needs `{}` in its table of the study file, from the "
                           "study's start.",
                           field.name, name,
                           known.needs == estimator::Option::kMoments      ? "moments"
                           : known.needs == estimator::Option::kKeptValues ? "keep_values"
                                                                           : "sensitivity"));
    }
    if (!known.argument) return {kind};
    const std::string_view text = name.substr(known.name.size());
    if (kind == estimator::Statistic::Kind::kPercentile) return {kind, parse_percentile(text)};
    if (kind == estimator::Statistic::Kind::kSensitivity) return {kind, parse_input(text, field)};
    const double argument = parse_real(text, fmt::format("the {}", known.argument));
    if (kind == estimator::Statistic::Kind::kLevel && argument <= 0)
      throw http::Error(400, "a return period is a positive number of years, as in level:100.");
    return {kind, argument};
  }
  throw http::Error(
      400, fmt::format("'{}' is not a statistic. Use one like p95, min, max or exceed:2.5.", name));
}

std::vector<uint32_t> parse_steps(std::string_view text, uint32_t size) {
  std::vector<uint32_t> steps;
  for (const std::string_view item : http::split(text, ',')) {
    const Range range = parse_range(item, "steps", size);
    for (uint64_t i = 0; i < range.count; ++i) steps.push_back(range.at(i));
    if (steps.size() > size) throw http::Error(400, "steps lists more steps than the field has.");
  }
  return steps;
}

std::vector<Range> parse_box(std::string_view text, const std::optional<study::MeshSpec>& mesh) {
  const std::vector<std::string_view> words = http::split(text, ',');
  if (!mesh || words.size() != mesh->shape.size()) {
    throw http::Error(400, "box needs a study on a grid, and a range for each of its axes.");
  }
  const std::vector<uint64_t> shape = mesh->value_shape();
  std::vector<Range> rows = {{0, 1}};
  uint64_t pitch = 1;
  for (size_t axis = 0; axis < words.size(); pitch *= shape[axis++]) {
    const Range along = parse_range(words[axis], "box", shape[axis]);
    if (along.count == 0) return {};
    const uint64_t jump = along.stride * pitch;
    const Range row = rows[0];
    if (rows.size() == 1 && jump <= UINT32_MAX &&
        (row.count == 1 || row.count * row.stride == jump)) {
      rows[0] = {row.first + along.first * pitch, row.count * along.count,
                 row.count == 1 ? jump : row.stride};
      continue;
    }
    if (rows.size() * along.count > kMostRows) {
      throw http::Error(400, fmt::format("a box may have {} rows. Use a stride.", kMostRows));
    }
    std::vector<Range> repeated;
    for (uint64_t i = 0; i < along.count; ++i) {
      for (Range one : rows)
        repeated.push_back({one.first + along.at(i) * pitch, one.count, one.stride});
    }
    rows = std::move(repeated);
  }
  return rows;
}

std::vector<Range> parse_cells(const StudyInfo& study_info, uint32_t place, const Call& call) {
  const std::optional<std::string> cells = call.text("cells");
  const std::optional<std::string> box = call.text("box");
  if (cells && box) throw http::Error(400, "cells and box both choose cells. Give only one.");
  if (box) return parse_box(*box, study_info.latest()->places.at(place).mesh);
  const uint64_t size = study_info.layout.places[place].cells;
  return {cells ? parse_range(*cells, "cells", size) : Range{0, size}};
}

}  // namespace

Range parse_range(std::string_view text, std::string_view what, uint64_t size) {
  const std::vector<std::string_view> words = http::split(text, ':');
  if (words.size() == 1) return {parse_whole(text, what, size - 1), 1};
  const uint64_t first = parse_whole(words[0], what, size);
  const uint64_t end = parse_whole(words[1], what, size);
  const uint64_t stride = words.size() > 2 ? parse_whole(words[2], what, UINT32_MAX) : 1;
  if (words.size() > 3 || end < first || stride == 0) {
    throw http::Error(400, fmt::format("{} has '{}', but a range is first:end or first:end:stride, "
                                       "ascending.",
                                       what, text));
  }
  return {first, (end - first + stride - 1) / stride, stride};
}

double parse_percentile(std::string_view text) {
  const double percentile = parse_real(text, "a percentile");
  if (percentile > 0 && percentile < 100) return percentile;
  throw http::Error(400, fmt::format("percentiles lie above 0 and below 100, unlike {}. Ask for "
                                     "min or max.",
                                     text));
}

Selection parse_selection(const StudyInfo& study_info, const study::Field& field,
                          const Call& call) {
  const study::Layout& layout = study_info.layout;
  Selection selection;
  const std::string statistics =
      call.text("statistics")
          .value_or(fmt::format("p{}", fmt::join(layout.estimator.percentiles, ",p")));
  for (const std::string_view name : http::split(statistics, ',')) {
    selection.statistic_names.emplace_back(name);
    selection.statistics.push_back(parse_statistic(name, field));
    // "Never" is above every threshold.
    estimator::Statistic& last = selection.statistics.back();
    if (field.never && has_threshold(last.kind)) {
      last.argument = std::min(last.argument, field.never->latest);
    }
  }
  const std::string planes = call.text("planes").value_or("estimate");
  const std::vector<std::string> known_planes = {
      "estimate", "lower", "upper", "rank_error", "confidence_lower", "confidence_upper"};
  for (const std::string_view name : http::split(planes, ',')) {
    selection.plane_names.emplace_back(name);
    selection.planes.push_back(
        static_cast<estimator::Plane>(parse_choice(name, "plane", known_planes)));
  }
  const size_t most = kMostStatistics + layout.estimator.percentiles.size();
  if (selection.statistics.size() > most || selection.planes.size() > known_planes.size()) {
    throw http::Error(400,
                      fmt::format("ask for {} statistics at most, and each plane once.", most));
  }
  selection.steps =
      parse_steps(call.text("steps").value_or(fmt::format("0:{}", field.steps)), field.steps);
  selection.rows = parse_cells(study_info, field.place, call);
  return selection;
}

}  // namespace quorra::api
