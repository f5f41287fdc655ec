// The C entry points behind tests/support/reference.py.
#include "estimator/narrow.h"
#include "estimator/reference.h"
#include "estimator/stated/promise.h"

namespace quorra {

// Mirrored by _Request in reference.py.
struct Request {
  uint32_t kind;
  uint32_t precision;
  uint32_t planned_runs;
  uint32_t runs;
  uint64_t seed;
  uint32_t rounded;
  uint16_t runs_per_pass, most_escapes;  // 0 for those of a study that begins now
  uint64_t series;
  uint64_t percentile_count;
  uint64_t statistic_count;
  uint64_t run_count_count;
  uint64_t threshold_count;
  uint64_t slotted_runs;
  const double* percentiles;
  const double* errors;  // one for each percentile
  const uint32_t* run_counts;
  const double* thresholds;
  const uint8_t* statistic_kinds;
  const double* statistic_arguments;
  const uint64_t* cells;
  const uint32_t* steps;
  const double* values;  // [series][run], as the solver sent them
  void* readings;        // [series][statistic][plane], in the field's precision
};

namespace {

estimator::EstimatorSpec spec_of(const Request& request) {
  estimator::EstimatorSpec spec{
      .kind = static_cast<estimator::EstimatorKind>(request.kind),
      .percentiles = {request.percentiles, request.percentiles + request.percentile_count},
      .planned_runs = request.planned_runs,
      .seed = request.seed,
      .stated = {.errors = {request.errors, request.errors + request.percentile_count},
                 .run_counts = {request.run_counts, request.run_counts + request.run_count_count}},
      .thresholds = {request.thresholds, request.thresholds + request.threshold_count},
      .schedule = {request.runs_per_pass, request.most_escapes}};
  if (spec.packs() && request.runs_per_pass == 0) spec.schedule = estimator::fresh_schedule(spec);
  return spec;
}

std::vector<estimator::Statistic> statistics_of(const Request& request) {
  std::vector<estimator::Statistic> statistics;
  for (size_t i = 0; i < request.statistic_count; ++i) {
    statistics.push_back({static_cast<estimator::Statistic::Kind>(request.statistic_kinds[i]),
                          request.statistic_arguments[i]});
  }
  return statistics;
}

template <class Real>
void read_each_series(const Request& request) {
  const estimator::Reference<Real> reference(spec_of(request), request.slotted_runs);
  const std::vector<estimator::Statistic> statistics = statistics_of(request);
  auto* out = static_cast<estimator::Reading<Real>*>(request.readings);
  std::vector<Real> values(request.runs);
  for (size_t series = 0; series < request.series; ++series) {
    for (size_t run = 0; run < request.runs; ++run) {
      const double sent = request.values[series * request.runs + run];
      values[run] = sizeof(Real) == 4 ? estimator::narrow(sent) : sent;
    }
    const auto readings =
        reference.read(request.steps[series], values, statistics, request.rounded);
    out = std::copy(readings.begin(), readings.end(), out);
  }
}

}  // namespace

extern "C" [[gnu::visibility("default")]] void quorra_reference(const Request* request) {
  static_cast<estimator::Precision>(request->precision) == estimator::Precision::kFloat64
      ? read_each_series<double>(*request)
      : read_each_series<float>(*request);
}

}  // namespace quorra
