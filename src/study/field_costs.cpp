#include "study/field_costs.h"

#include <fmt/format.h>

#include <cfloat>
#include <cmath>

#include "estimator/binned/scale.h"
#include "estimator/binned/shape.h"
#include "estimator/estimator.h"
#include "estimator/kept_series.h"
#include "estimator/moments/levels.h"
#include "estimator/moments/moments.h"
#include "estimator/stated/promise.h"
#include "study/field_sample.h"
#include "study/footprint.h"
#include "study/run_limit.h"
#include "study/statement.h"

namespace quorra::study {
namespace {

constexpr double kGuessedFootprintShare = 0.01;

double series_in(const Layout& layout, const Field& field) {
  return double(layout.places[field.place].cells) * field.steps;
}

// A field whose estimator has its state in memory, and is sent whole values.
class ResidentCosts : public FieldCosts {
 public:
  ResidentCosts(const Layout& layout, const Field& field) : layout_(layout), field_(field) {}

  double resident(uint32_t runs) const override {
    const estimator::Estimator& one = of_scenario();
    size_t bytes = 0;
    for (const uint32_t own : layout_.scenarios.shares(runs)) {
      bytes += std::max(one.state_bytes(sample(), std::min(own, kWarmUpRuns)),
                        one.state_bytes(sample(), std::min(own, one.max_runs())));
    }
    return double(bytes) / sample().cells * double(cells()) * field_.steps;
  }

  double resident_moments() const override {
    return series_in(layout_, field_) * layout_.scenarios.count() * moments_of_series();
  }

  double logged_moments() const override {
    return field_.moments ? series_in(layout_, field_) * estimator::moments::kLogBytesPerValue : 0;
  }

  double sent() const override {
    return series_in(layout_, field_) * double(value_bytes(field_.precision));
  }

  double logged(uint32_t runs) const override {
    double bytes = 0;
    for (const uint32_t own : layout_.scenarios.shares(runs))
      bytes += series_in(layout_, field_) * logged_of_series(own);
    return bytes;
  }

  double cpu_seconds_per_value() const override { return 40e-9; }

  uint32_t max_runs() const override { return of_all_scenarios()->max_runs(); }

  double section_bytes_per_cell(uint32_t runs) const override {
    const auto all = of_all_scenarios();
    return double(all->state_bytes(sample(), std::min(runs, all->max_runs()))) / sample().cells;
  }

  double add_rounds(double shards, uint32_t counted, std::vector<Round>& rounds) const override {
    const estimator::Slab slab = layout_.slab(0, field_.first_slab);
    const double bytes = shards * double(of_scenario().state_bytes(slab, counted + 1));
    // The sums of its moments are replaced at times of their own.
    const double sums = shards * slab.cells * moments_of_series();
    const uint32_t phases = std::min(field_.steps, layout_.bundling.phases);
    for (uint32_t step = 0; step < phases; ++step) {
      const uint32_t alike = (field_.steps - step + phases - 1) / phases;
      rounds.push_back({of_scenario().next_round(step, counted) - counted, alike * (bytes - sums)});
      if (field_.moments)
        rounds.push_back(
            {estimator::moments::next_settling(step, counted) - counted, alike * sums});
    }
    return field_.steps * bytes;
  }

 protected:
  const Layout& layout() const { return layout_; }
  const Field& field() const { return field_; }

 private:
  static constexpr uint32_t kWarmUpRuns = 33;  // whose values are kept, and so logged, whole
  static constexpr double kCodeBytes = 0.5;

  virtual double logged_of_series(uint32_t runs) const {
    return double(value_bytes(field_.precision)) * std::min(runs, kWarmUpRuns) + kCodeBytes * runs;
  }

  double moments_of_series() const {
    if (!field_.moments) return 0;
    return double(estimator::moments::bytes_per_series(field_.precision, field_.inputs.size()));
  }

  uint64_t cells() const { return layout_.places[field_.place].cells; }
  estimator::Slab sample() const {
    return {.cells = static_cast<uint32_t>(std::min<uint64_t>(cells(), 1 << 16))};
  }

  std::unique_ptr<const estimator::Estimator> of_all_scenarios() const {
    return estimator::make_estimator(layout_.spec_of(field_), field_.precision);
  }

  const estimator::Estimator& of_scenario() const {
    if (!of_scenario_)
      of_scenario_ = estimator::make_estimator(layout_.spec_of_scenario(field_), field_.precision);
    return *of_scenario_;
  }

  const Layout& layout_;
  const Field& field_;
  mutable std::unique_ptr<const estimator::Estimator> of_scenario_;
};

class StatedCosts final : public ResidentCosts {
 public:
  using ResidentCosts::ResidentCosts;

  double markers(uint32_t runs) const override { return of_all_series(runs, &Promise::peak_bytes); }
  double overflow(uint32_t runs) const override {
    return of_all_series(runs, &Promise::retry_bytes);
  }
  double cpu_seconds_per_value() const override { return 100e-9; }

 private:
  using Promise = estimator::stated::Promise;

  double logged_of_series(uint32_t runs) const override {
    return Promise(layout().spec_of_scenario(field()))
        .log_bytes(value_bytes(field().precision), runs);
  }

  template <class Member>
  double of_all_series(uint32_t runs, Member bytes) const {
    const Promise promise(layout().spec_of(field()));
    return series_in(layout(), field()) * layout().scenarios.count() *
           double((promise.*bytes)(value_bytes(field().precision), layout().scenarios.draws(runs)));
  }
};

// Without a sample, the figures are for values that are spread at random over the whole range, in
// every wet series that a run reaches.
class BinnedCosts final : public FieldCosts {
 public:
  BinnedCosts(const Layout& layout, const Field& field, const FieldSpec& spec, double reach)
      : layout_(layout),
        field_(field),
        error_(field.error.value()),
        units_(spec.units),
        sample_(spec.sample),
        wet_share_(sample_ ? sample_->ever_wet_share() : spec.wet_share),
        reach_(reach),
        is_range_given_(spec.expected_range.has_value()),
        range_(spec.expected_range.value_or(
            ValueRange{0, std::min(kErrorsInRange * error_.absolute, DBL_MAX)})) {}

  double resident(uint32_t) const override { return 0; }

  double only_on_disk(uint32_t runs) const override {
    const size_t inputs = field_.inputs.size();
    const auto sums =
        double(inputs > 0 ? estimator::moments::bytes_per_series(field_.precision, inputs) : 0);
    double bytes = 0;
    for (const uint32_t own : layout_.scenarios.shares(runs)) {
      bytes += sample_
                   ? sample_->bytes_of_histogram(error_, own, reach_) + wet_share_ * sums
                   : wet_share_ * std::min(reach_ * own, 1.0) * (histogram(reach_ * own) + sums);
    }
    return (1 + estimator::kSampleShare) * series_in(layout_, field_) * bytes;
  }

  // The busiest strip may be wet in every run, whatever the mean.
  double largest_summary(uint32_t runs) const override {
    const uint32_t own = std::ranges::max(layout_.scenarios.shares(runs));
    return std::min(layout_.places[field_.place].shard_cells, estimator::binned::kStripCells) *
           std::max(histogram(own), sample_ ? sample_->bytes_of_histogram(error_, own, 1) : 0);
  }

  // A block of 32 codes has a base, and offsets that are wide enough for any bin.
  double sent() const override {
    if (sample_) return series_in(layout_, field_) * sample_->bytes_of_run(error_);
    return reach_ * wet_series() *
           std::min(std::ceil(std::log2(bins())) / 8 + kBaseBytes, widest_code());
  }
  double most_sent() const override { return series_in(layout_, field_) * widest_code(); }
  double logged_as_sent() const override { return sent(); }
  double logged(uint32_t runs) const override { return sent() * runs; }

  double cpu_seconds_per_value() const override { return 20e-9; }

  uint32_t max_runs() const override { return kMostRuns; }
  double section_bytes_per_cell(uint32_t) const override {
    return std::min(field_.steps, estimator::binned::kChainSteps) * widest_code();
  }

  std::string assumption() const override {
    if (sample_) return "";
    return fmt::format("{} lies from {:g} to {}{}, which is about {:.0f} bins, in {}", field_.name,
                       range_.low, with_units(range_.high, units_),
                       is_range_given_ ? "" : " (a guess, since it has no expected_range)", bins(),
                       wet_share_ < 1
                           ? fmt::format("{:g}% of its cells and steps", 100 * wet_share_)
                           : "every cell and step");
  }

 private:
  static constexpr double kErrorsInRange = 1000;  // as for 10 m at 1 cm
  static constexpr double kBaseBytes = 0.16;
  static constexpr double kBytesOfSeries = 16;

  double wet_series() const { return wet_share_ * series_in(layout_, field_); }
  double widest_code() const { return double(value_bytes(field_.precision)) + kBaseBytes; }

  double bins() const {
    const estimator::binned::Scale<double> scale({error_, estimator::Precision::kFloat64});
    const auto bin = [&](double value) { return double(scale.place_of(estimator::to_key(value))); };
    return std::max(bin(range_.high) - bin(range_.low), 2.0);
  }

  // Of one series. Each block of 32 counts has a byte for their width, which allows for a count of
  // 32 times the mean. If the runs are fewer than the bins, each takes about as much as its value.
  double histogram(double runs) const {
    const double packed = bins() / 32 + bins() / 8 * (1 + std::log2(1 + 32.0 * runs / bins()));
    return std::fmin(packed, kBytesOfSeries + runs * widest_code());
  }

  const Layout& layout_;
  const Field& field_;
  estimator::ErrorInUnits error_;
  std::string units_;
  std::shared_ptr<const FieldSample> sample_;
  double wet_share_;
  double reach_;
  bool is_range_given_;
  ValueRange range_;
};

}  // namespace

double footprint_share(const Study& study, const Layout& layout, const Field& field) {
  if (!is_dry_outside_footprints(layout, field)) return 1;
  return study.runs.footprint_share.value_or(kGuessedFootprintShare);
}

double run_wet_share(const Study& study, const Layout& layout, const FieldSpec& field) {
  return field.sample ? field.sample->run_wet_share()
                      : field.wet_share * footprint_share(study, layout, field);
}

std::string footprint_assumption(const Study& study, const Layout& layout) {
  for (const FieldSpec& field : study.fields) {
    const double share = footprint_share(study, layout, field);
    if (share == 1 || field.sample || !(field.error || field.keep_values)) continue;
    return fmt::format("An average run is taken to attach {:g}% of the cells{}.", 100 * share,
                       study.runs.footprint_share
                           ? ""
                           : ". That is a guess, so give runs.footprint_share if you know better");
  }
  return "";
}

std::unique_ptr<const FieldCosts> costs_of(const Layout& layout, const Field& field,
                                           const Study* study) {
  if (field.error) {
    if (!study) return std::make_unique<BinnedCosts>(layout, field, FieldSpec(), 1);
    const auto spec = std::ranges::find(study->fields, field.name, &Field::name);
    QUORRA_CHECK(spec != study->fields.end());
    return std::make_unique<BinnedCosts>(layout, field, *spec,
                                         footprint_share(*study, layout, field));
  }
  if (layout.estimator.kind == estimator::EstimatorKind::kStated)
    return std::make_unique<StatedCosts>(layout, field);
  return std::make_unique<ResidentCosts>(layout, field);
}

}  // namespace quorra::study
