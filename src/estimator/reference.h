// The estimator for one series, with no tiles, codes or batches: the oracle for every checker.
#pragma once

#include <span>
#include <variant>
#include <vector>

#include "estimator/compact_series.h"
#include "estimator/series.h"
#include "estimator/stated/series.h"

namespace quorra::estimator {

template <class Real>
class Reference {
 public:
  explicit Reference(const EstimatorSpec& spec) : model_(model_of(spec)) {}

  // What a study must serve for a cell at `step`, bit for bit, given its values in manifest order.
  // One reading for each statistic. `rounded` is as in MapQuestion.
  std::vector<Reading<Real>> read(uint32_t step, std::span<const Real> values,
                                  std::span<const Statistic> statistics,
                                  bool rounded = false) const {
    return std::visit(
        [&](const auto& model) { return read(*model, step, values, statistics, rounded); }, model_);
  }

 private:
  template <class Series>
  struct ModelOf : Series::Model {
    explicit ModelOf(const EstimatorSpec& spec) : Series::Model(spec) {}
  };
  template <class Series>
  using Owned = std::unique_ptr<const ModelOf<Series>>;
  using Model = std::variant<Owned<BracketedSeries<Real>>, Owned<CompactSeries<Real>>,
                             Owned<stated::Series<Real>>>;

  static Model model_of(const EstimatorSpec& spec) {
    switch (spec.kind) {
      case EstimatorKind::kBracketed:
        return make<BracketedSeries<Real>>(spec);
      case EstimatorKind::kCompact:
        return make<CompactSeries<Real>>(spec);
      case EstimatorKind::kStated:
        return make<stated::Series<Real>>(spec);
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
                                         std::span<const Statistic> statistics, bool rounded) {
    Series series(model, step);
    for (const Real value : values) series.add(to_key(value));
    const auto runs = static_cast<uint32_t>(values.size());
    constexpr Real kNone = std::numeric_limits<Real>::quiet_NaN();
    std::vector<Reading<Real>> readings;
    for (const Statistic& statistic : statistics) {
      readings.push_back(runs == 0 ? Reading<Real>{kNone, kNone, kNone, kNone}
                                   : series.read({statistic, runs, rounded}));
    }
    return readings;
  }

  Model model_;
};

}  // namespace quorra::estimator
