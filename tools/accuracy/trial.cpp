#include "accuracy/trial.h"

#include <numeric>

namespace quorra::accuracy {
namespace {

// The distance from the level to [share below, share at or below], allowing the estimate some steps
// of float32 either way.
double tie_aware_error(std::span<const float> sorted, double percentile, float estimate,
                       int steps) {
  const auto first = std::ranges::lower_bound(
      sorted, estimator::to_value<float>(estimator::to_key(estimate) - steps));
  const auto end = std::ranges::upper_bound(
      sorted, estimator::to_value<float>(estimator::to_key(estimate) + steps));
  const double runs = sorted.size(), level = percentile / 100;
  return std::max(
      {0.0, (first - sorted.begin()) / runs - level, level - (end - sorted.begin()) / runs});
}

std::vector<Series> reordered(std::span<const Series> drawn, std::span<const Truth> truths,
                              Order order, std::mt19937_64& random) {
  std::vector<Series> sent;
  for (size_t cell = 0; cell < drawn.size(); ++cell)
    sent.push_back(reorder(drawn[cell], truths[cell].ascending, order, cell % 2, random));
  return sent;
}

}  // namespace

Options::Options(CLI::App& app) {
  app.add_option("--runs", runs)->check(CLI::PositiveNumber);
  app.add_option("--cells", cells, "of each synthetic family")->check(CLI::PositiveNumber);
  app.add_option("--seed", seed);
  app.add_option("--threads", threads)->check(CLI::PositiveNumber);
  app.add_option("files", files, "doubles as [cell][run], in place of the synthetic families");
}

std::vector<Source> Options::sources() const {
  std::vector<Source> sources =
      files.empty() ? synthetic_sources(cells, runs, seed) : std::vector<Source>();
  for (const std::string& file : files) {
    sources.push_back(file_source(std::filesystem::path(file).stem(), file, runs));
  }
  return sources;
}

Truth::Truth(const Series& drawn) : ascending(drawn.size()) {
  std::iota(ascending.begin(), ascending.end(), 0);
  std::ranges::stable_sort(ascending, {}, [&](uint32_t run) { return drawn[run]; });
  for (const uint32_t run : ascending)
    sent.push_back(drawn[run]), narrowed.push_back(estimator::narrow(drawn[run]));
}

estimator::AccuracySummary Truth::judge(const Answers& answers, int steps_allowed) const {
  estimator::AccuracySummary summary{.series = 1};
  for (size_t i = 0; i < answers.size(); ++i) {
    const auto [estimate, lower, upper, bound] = answers[i];
    estimator::PercentileAccuracy& one =
        summary.percentiles.emplace_back(estimator::PercentileAccuracy{kPercentiles[i]});
    one.bound.add(bound);
    one.measured.add(tie_aware_error(narrowed, one.percentile, estimate, steps_allowed));
    const double exact = estimator::exact_quantile(sent, one.percentile);
    summary.broken_intervals +=
        exact < lower || exact > upper || one.measured.worst > bound + 1e-12;
  }
  return summary;
}

Table::Table(std::span<const Series> sent) : cells_(sent.size()), values_(cells_ * sent[0].size()) {
  for (size_t cell = 0; cell < cells_; ++cell) {
    for (size_t run = 0; run < sent[cell].size(); ++run)
      values_[run * cells_ + cell] = estimator::narrow(sent[cell][run]);
  }
}

Table::Table(std::span<const Series> drawn, std::span<const Truth> truths, Order order,
             std::mt19937_64& random)
    : Table(reordered(drawn, truths, order, random)) {}

std::vector<const std::byte*> Table::rows() const {
  std::vector<const std::byte*> rows;
  for (size_t i = 0; i < values_.size(); i += cells_)
    rows.push_back(reinterpret_cast<const std::byte*>(&values_[i]));
  return rows;
}

std::vector<float> Table::series(size_t cell) const {
  std::vector<float> series;
  for (size_t i = cell; i < values_.size(); i += cells_) series.push_back(values_[i]);
  return series;
}

std::vector<Answers> read_answers(const estimator::Estimator& estimator,
                                  const estimator::Slab& slab, const estimator::SlabState& state) {
  using enum estimator::Plane;
  estimator::MapQuestion question{.planes = {kEstimate, kLower, kUpper, kRankErrorBound},
                                  .end_cell = UINT64_MAX};
  for (const double p : kPercentiles)
    question.statistics.push_back({estimator::Statistic::Kind::kPercentile, p});
  Bytes maps;
  estimator.answer(slab, state, {{question}}, maps);
  std::vector<Answers> answers(slab.cells);
  for (size_t i = 0; i < maps.size() / sizeof(float); ++i) {
    const size_t map = i / slab.cells;
    std::memcpy(&answers[i % slab.cells][map / estimator::kPlanes][map % estimator::kPlanes],
                &maps[i * sizeof(float)], sizeof(float));
  }
  return answers;
}

nlohmann::json row_of(const Source& source, Order order, const std::string& estimator,
                      const estimator::AccuracySummary& summary) {
  nlohmann::json row = {{"source", source.name},
                        {"order", kOrderNames[size_t(order)]},
                        {"estimator", estimator},
                        {"cells", summary.series},
                        {"broken", summary.broken_intervals}};
  for (const estimator::PercentileAccuracy& one : summary.percentiles) {
    row["mean_error"].push_back(one.measured.mean());
    row["max_error"].push_back(one.measured.worst);
    row["mean_bound"].push_back(one.bound.mean());
    row["max_bound"].push_back(one.bound.worst);
  }
  return row;
}

}  // namespace quorra::accuracy
