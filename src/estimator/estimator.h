// The per-cell quantile estimators, behind one interface. Pure arithmetic: no I/O, no clock. In
// this folder a rank is always a position in sorted order, never a process.
#pragma once

#include <cstdint>
#include <memory>
#include <span>
#include <vector>

#include "estimator/statistic.h"
#include "platform/base/bytes.h"
#include "platform/base/codec.h"
#include "platform/base/errors.h"

namespace quorra::estimator {

enum class Precision : uint8_t { kFloat32, kFloat64 };
constexpr size_t value_bytes(Precision precision) {
  return precision == Precision::kFloat64 ? 8 : 4;
}
constexpr const char* name_of(Precision precision) {
  return precision == Precision::kFloat64 ? "float64" : "float32";
}

enum class EstimatorKind : uint8_t {
  kBracketed,      // 128 bytes a series in float32, with a guaranteed interval
  kBracketedWide,  // 256 bytes, with tighter intervals
  kCompact,        // 40 bytes, one iterate for each percentile, no guarantee
};
constexpr const char* name_of(EstimatorKind kind) {
  constexpr const char* kNames[] = {"bracketed", "bracketed-wide", "compact"};
  return kNames[static_cast<size_t>(kind)];
}

// All that shapes the state, apart from the field. Fixed for the life of a study.
struct EstimatorSpec {
  EstimatorKind kind = EstimatorKind::kBracketed;
  std::vector<double> percentiles = {1, 5, 50, 95, 99};  // ascending, each in (0, 100)
  uint32_t planned_runs = 0;                             // the run count when the study began
  uint64_t seed = 0;                                     // picks the sample that keeps its values
  std::vector<uint64_t> gauges;                          // ascending cells that keep their values
  QUORRA_FIELDS(kind, percentiles, planned_runs, seed, gauges)
};

// Consecutive cells of one field at one step. Each cell is one series of values, one for each run.
// `first_cell` is a multiple of kTileCells. No answer depends on how a mesh is cut into slabs.
struct Slab {
  uint64_t first_cell = 0;
  uint32_t cells = 0;
  uint32_t step = 0;
};
constexpr uint32_t kTileCells = 16;

// The four figures that can be read for any statistic: its estimate, the interval that holds the
// exact value, and a bound on the rank error.
enum class Plane : uint8_t { kEstimate, kLower, kUpper, kRankErrorBound };

// Answered with values in the field's precision, laid out as [statistic][plane][cell], for the
// slab's cells in [first_cell, end_cell) that are a multiple of `stride` from first_cell.
struct MapQuestion {
  std::vector<Statistic> statistics;
  std::vector<Plane> planes;
  uint64_t first_cell = 0;
  uint64_t end_cell = 0;
  uint32_t stride = 1;
  bool rounded = false;  // narrow() has changed some of the field's values
  QUORRA_FIELDS(statistics, planes, first_cell, end_cell, stride, rounded)
};

// Answered with an encoded AccuracySummary: bounds from every `stride`-th tile, and the real error
// of the series that keep their values.
struct AccuracyQuestion {
  uint32_t stride = 1;
  bool rounded = false;  // as in MapQuestion
  QUORRA_FIELDS(stride, rounded)
};

// Answered with an encoded std::vector<KeptSeries>, of those in [first_cell, end_cell).
struct KeptQuestion {
  uint64_t first_cell = 0;
  uint64_t end_cell = 0;
  QUORRA_FIELDS(first_cell, end_cell)
};
struct KeptSeries {
  uint64_t cell = 0;
  std::vector<double> values;  // in manifest order
  QUORRA_FIELDS(cell, values)
};

using Question = std::variant<MapQuestion, AccuracyQuestion, KeptQuestion>;

// What one fold() wrote.
struct CodedBatch {
  uint32_t runs = 0;
  ByteView codes;
};

struct CorruptBatch : CorruptData {
  CorruptBatch(size_t which, const char* fault) : CorruptData(fault), index(which) {}
  size_t index;  // among those given to replay()
};

// One field's estimator. Immutable, so any number of threads may share it.
//
// A slab's state after n runs is state_bytes(slab, n) bytes, aligned to 64. Every byte of it is a
// function of the runs' values and their order, whatever the batching or the processor. The state
// before the first run has no bytes.
class Estimator {
 public:
  virtual ~Estimator() = default;

  virtual uint32_t max_runs() const = 0;
  // A multiple of 64.
  virtual size_t state_bytes(const Slab& slab, uint32_t runs) const = 0;

  // Builds `after` from `before`, the state after `runs_before` runs, and the next runs' finite
  // values (slab.cells each, in the field's precision, aligned only to a value). Appends to `codes`
  // what replay() needs to do the same without the values.
  virtual void fold(const Slab& slab, uint32_t runs_before, ByteView before,
                    std::span<const std::byte* const> values, MutableBytes after,
                    Bytes& codes) const = 0;

  // Takes the state through all of `batches` in one pass, which costs little more than one of them
  // if they are small. Throws CorruptBatch if fold() cannot have written one.
  virtual void replay(const Slab& slab, uint32_t runs_before, ByteView before,
                      std::span<const CodedBatch> batches, MutableBytes after) const = 0;

  // Appends the answer to `out`. Throws UserError if the question makes no sense.
  virtual void answer(const Slab& slab, uint32_t runs, ByteView state, const Question& question,
                      Bytes& out) const = 0;
};

std::unique_ptr<const Estimator> make_estimator(const EstimatorSpec& spec, Precision precision);

}  // namespace quorra::estimator
