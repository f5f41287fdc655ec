// The estimator for one series, with no tiles, codes or batches: the oracle for every checker.
#pragma once

#include <span>
#include <variant>
#include <vector>

#include "estimator/compact_series.h"
#include "estimator/series.h"
#include "estimator/stated/definition.h"

namespace quorra::estimator {

template <class Real>
class Reference {
 public:
  // `slotted_runs` is as in stated/definition.h.
  explicit Reference(const EstimatorSpec& spec, uint32_t slotted_runs = 0)
      : model_(model_of(spec)), slotted_runs_(slotted_runs) {}

  // What a study must serve for a cell at `step`, bit for bit, given its values in manifest order.
  // One reading for each statistic. `rounded` is as in MapQuestion.
  std::vector<Reading<Real>> read(uint32_t step, std::span<const Real> values,
                                  std::span<const Statistic> statistics,
                                  bool rounded = false) const {
    constexpr Real kNone = std::numeric_limits<Real>::quiet_NaN();
    if (values.empty()) return {statistics.size(), Reading<Real>{kNone, kNone, kNone, kNone}};
    std::vector<StatisticPlan<Real>> plans;
    for (const Statistic& statistic : statistics)
      plans.emplace_back(statistic, values.size(), rounded);
    return std::visit([&](const auto& model) { return read(*model, step, values, plans); }, model_);
  }

 private:
  template <class Series>
  struct ModelOf : Series::Model {
    explicit ModelOf(const EstimatorSpec& spec) : Series::Model(spec) {}
  };
  template <class Series>
  using Owned = std::unique_ptr<const ModelOf<Series>>;
  using Model = std::variant<Owned<BracketedSeries<Real>>, Owned<CompactSeries<Real>>,
                             std::unique_ptr<const stated::Definition<Real>>>;

  static Model model_of(const EstimatorSpec& spec) {
    switch (spec.kind) {
      case EstimatorKind::kBracketed:
        return make<BracketedSeries<Real>>(spec);
      case EstimatorKind::kCompact:
        return make<CompactSeries<Real>>(spec);
      case EstimatorKind::kStated:
        return std::make_unique<const stated::Definition<Real>>(spec);
    }
    __builtin_unreachable();
  }
  template <class Series>
  static Owned<Series> make(const EstimatorSpec& spec) {
    return std::make_unique<ModelOf<Series>>(spec);
  }

  template <class Series>
  static std::vector<Reading<Real>> read(const ModelOf<Series>& model, uint32_t step,
                                         std::span<const Real> values,
                                         std::span<const StatisticPlan<Real>> plans) {
    Series series(model, step);
    for (const Real value : values) series.add(to_key(value));
    std::vector<Reading<Real>> readings;
    for (const StatisticPlan<Real>& plan : plans) readings.push_back(series.read(plan));
    return readings;
  }
  std::vector<Reading<Real>> read(const stated::Definition<Real>& definition, uint32_t step,
                                  std::span<const Real> values,
                                  std::span<const StatisticPlan<Real>> plans) const {
    return definition.read(step, values, plans, slotted_runs_);
  }

  Model model_;
  uint32_t slotted_runs_;
};

}  // namespace quorra::estimator
