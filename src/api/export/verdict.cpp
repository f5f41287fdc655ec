#include "api/export/verdict.h"

#include <fmt/format.h>

#include <algorithm>

namespace quorra::api {
namespace {

using nlohmann::json;

// Of all fields, for each percentile.
struct Worst {
  double points = 0;
  std::string place;
};

std::vector<Worst> worst_cells(const json& accuracy, size_t percentiles) {
  std::vector<Worst> worst(percentiles);
  for (const auto& [name, field] : accuracy.at("fields").items()) {
    for (size_t i = 0; i < std::min(percentiles, field.at("percentiles").size()); ++i) {
      const json& figures = field.at("percentiles").at(i);
      const json& bound = figures.at("bound");
      if (!bound.contains("worst") || !bound.at("worst").is_number()) continue;
      const double points = 100 * bound.at("worst").get<double>();
      if (points <= worst[i].points) continue;
      worst[i] = {points,
                  fmt::format(" ({}, cell {}, step {})", name, figures.at("worst_cell").dump(),
                              figures.at("worst_step").dump())};
    }
  }
  return worst;
}

uint64_t count_outside(const json& accuracy) {
  uint64_t outside = 0;
  for (const json& field : accuracy.at("fields")) {
    for (const json& one : field.at("percentiles")) outside += one.at("outside").get<uint64_t>();
  }
  return outside;
}

}  // namespace

Verdict judge_stated_error(const estimator::EstimatorSpec& spec, const json& accuracy) {
  if (spec.kind != estimator::EstimatorKind::kStated) return {};
  Verdict verdict{.text = "Every cell is within the stated error.",
                  .outside = count_outside(accuracy)};
  if (verdict.outside > 0) {
    verdict.text = fmt::format(
        "{} percentiles of cells and steps are outside the stated error. This is a bug in Quorra: "
        "please report it. Each cell's own bound is in the _rank_error variables.",
        verdict.outside);
  }

  std::vector<std::string> each;
  const std::vector<Worst> worst = worst_cells(accuracy, spec.percentiles.size());
  for (size_t i = 0; i < worst.size(); ++i) {
    each.push_back(
        fmt::format("{:.3g} at p{:g}{}", worst[i].points, spec.percentiles[i], worst[i].place));
  }
  verdict.text += fmt::format(" The worst cells are certified to within, in percentile points: {}.",
                              fmt::join(each, ", "));
  return verdict;
}

}  // namespace quorra::api
