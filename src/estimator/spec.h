// What a study chooses about its estimator. Most of Quorra includes this, so keep it small.
#pragma once

#include <cstdint>
#include <functional>
#include <optional>
#include <vector>

#include "estimator/moments/regression.h"
#include "estimator/scenarios.h"
#include "platform/base/codec.h"

namespace quorra::estimator {

enum class Precision : uint8_t { kFloat32, kFloat64 };
constexpr size_t value_bytes(Precision precision) {
  return precision == Precision::kFloat64 ? 8 : 4;
}
constexpr const char* name_of(Precision precision) {
  return precision == Precision::kFloat64 ? "float64" : "float32";
}

enum class EstimatorKind : uint8_t {
  kBracketed,  // 128 bytes a series in float32, with a guaranteed interval
  kCompact,    // 40 bytes, one iterate for each percentile, no guarantee
  kStated,     // keeps to a StatedError, in as many bytes as that takes
};
constexpr const char* name_of(EstimatorKind kind) {
  constexpr const char* kNames[] = {"bracketed", "compact", "stated"};
  return kNames[static_cast<size_t>(kind)];
}

// What every series is to keep to. stated/promise.h works out what follows from it.
struct StatedError {
  std::vector<double> errors;        // in percentile points, one for each percentile
  std::vector<uint32_t> run_counts;  // ascending: those that are planned. It holds at any other.
  uint32_t slots = 0;  // for tests: so few markers are planned, and rounds come that much sooner
  QUORRA_FIELDS(errors, run_counts, slots)
};

// When a stated error's blocks end, and its rounds come early. It decides the bits of every state,
// so a study keeps the schedule with which it began. One whose identity has none has these values.
struct BlockSchedule {
  uint32_t runs_per_pass = 320;  // blocks grow by one pass for every so many runs
  uint32_t most_escapes = 12;    // a series with so many has a round early
  QUORRA_FIELDS(runs_per_pass, most_escapes)
  bool operator==(const BlockSchedule&) const = default;
};

using QuantileOfRun = std::function<Quantile(uint32_t run_id)>;

// All that shapes a field's state, apart from its precision. Fixed for the life of a study.
struct EstimatorSpec {
  // kStated, which `error` turns on, fixes every cell's error in advance; without it, a cell's
  // bound is known only afterwards, and may be wide. Off because a float32 series takes up to 290
  // bytes for 128, with error = 2 and 4,000 runs. Turn it on if a bound is needed beforehand, and
  // `quorra plan` shows that it fits. See journal/stated-error.md. kCompact takes 40 bytes for 128.
  // Off because it guarantees nothing, and its errors can be many times larger. Choose it only if
  // nothing else fits. See journal/step-size.md.
  EstimatorKind kind = EstimatorKind::kBracketed;
  std::vector<double> percentiles = {1, 5, 50, 95, 99};  // ascending, each in (0, 100)
  uint32_t planned_runs = 0;                             // of a scenario, when the study began
  uint64_t seed = 0;                                     // picks the sample that keeps its values
  // A gauge is a cell whose percentiles are exact. There are none by default, since each keeps
  // every run's values in memory. List the few cells that matter most. See
  // journal/plain-options.md.
  std::vector<uint64_t> gauges;  // ascending cells that keep their values
  StatedError stated;            // only for kStated, as is the next
  // The chance of exceeding a listed threshold is exact, and not an interval. There are none by
  // default, since they need `error`, and must be known before the study. List heights such as a
  // wall's. See journal/plain-options.md.
  std::vector<double> thresholds;  // ascending; their exceedance is counted exactly
  QUORRA_FIELDS(kind, percentiles, planned_runs, seed, gauges, stated, thresholds)
  // These are a field's alone, and are not encoded. Sensitivity to any inputs needs moments.
  bool moments = false;
  std::vector<QuantileOfRun> inputs;
  std::optional<double> dry_mark;        // see study/dry_value.h
  Scenarios scenarios;                   // the study's, which are encoded apart
  BlockSchedule schedule;                // likewise
  uint64_t longest_period = UINT64_MAX;  // the sample has at least one series in so many
  // Makes a stated error behave as format 8 did, so that tests have studies to convert. It gains
  // nothing, and no study should have it. See journal/converting-to-packed.md.
  bool stays_slotted = false;

  bool packs() const { return kind == EstimatorKind::kStated && !stays_slotted; }
};

}  // namespace quorra::estimator
