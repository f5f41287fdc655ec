// The per-cell quantile estimators, behind one interface. Pure arithmetic: no I/O, no clock. In
// this folder a rank is always a position in sorted order, never a process.
#pragma once

#include <any>
#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "estimator/confidence.h"
#include "estimator/moments/regression.h"
#include "estimator/scenarios.h"
#include "estimator/slab_state.h"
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

using QuantileOfRun = std::function<Quantile(uint32_t run_id)>;

// All that shapes a field's state, apart from its precision. Fixed for the life of a study.
struct EstimatorSpec {
  // kStated, which `error` turns on, fixes every cell's error in advance; without it Lockgate's
  // worst bound was 25 points, in 0.1.0. Off because a float32 series takes up to 290 bytes for
  // 128, with error = 2 and 4,000 runs. Turn it on if a bound is needed beforehand, and `quorra
  // plan` shows that it fits. See journal/stated-error.md. kCompact takes 40 bytes for 128. Off
  // because it guarantees nothing, and its mean error was up to 2.8 points, against 0.19. Choose it
  // only if nothing else fits. See journal/step-size.md.
  EstimatorKind kind = EstimatorKind::kBracketed;
  std::vector<double> percentiles = {1, 5, 50, 95, 99};  // ascending, each in (0, 100)
  uint32_t planned_runs = 0;                             // of a scenario, when the study began
  uint64_t seed = 0;                                     // picks the sample that keeps its values
  // Gauges have exact percentiles; there is no other gain to measure. None by default, since each
  // keeps every run's values in memory. List the few cells that matter most. No journal entry is
  // about them.
  std::vector<uint64_t> gauges;  // ascending cells that keep their values
  StatedError stated;            // only for kStated, as is the next
  // An exceedance is then exact, and not an interval; the gain was not measured. None by default,
  // since they need `error`, and must be known before the study. List heights such as a wall's. No
  // journal entry is about them.
  std::vector<double> thresholds;  // ascending; their exceedance is counted exactly
  QUORRA_FIELDS(kind, percentiles, planned_runs, seed, gauges, stated, thresholds)
  // These are a field's alone, and are not encoded. Sensitivity to any inputs needs moments.
  bool moments = false;
  std::vector<QuantileOfRun> inputs;
  std::optional<double> dry_mark;        // see study/dry_value.h
  Scenarios scenarios;                   // the study's, which are encoded apart
  uint64_t longest_period = UINT64_MAX;  // the sample has at least one series in so many
  // Makes a stated error behave as format 8 did, so that tests have studies to convert. It gains
  // nothing, and no study should have it. See journal/converting-to-packed.md.
  bool stays_slotted = false;

  bool packs() const { return kind == EstimatorKind::kStated && !stays_slotted; }
};

constexpr uint32_t kTileCells = 16;

// Consecutive cells of one field at one step. Each cell is one series of values, one for each run.
// `first_cell` is a multiple of kTileCells. No answer depends on how a mesh is cut into slabs.
//
// A bundle is given as one slab, in which the same cells lie once for each of its layers. Each
// layer begins a tile, and any cells between two layers have the value 0.
struct Slab {
  uint64_t first_cell = 0;
  uint32_t cells = 0;
  uint32_t step = 0;                      // which decides its rounds
  std::span<const uint32_t> layer_steps;  // empty, unless it is a bundle

  // So many of this one as there are `steps`, which must outlive the result.
  Slab layered(std::span<const uint32_t> steps) const {
    return {first_cell, start_of(steps.size() - 1) + cells, step, steps};
  }
  uint32_t layers() const { return layer_steps.empty() ? 1 : layer_steps.size(); }
  // Counted from the slab's first cell.
  uint32_t start_of(uint32_t layer) const {
    return layer == 0 ? 0 : (cells + kTileCells - 1) / kTileCells / layers() * kTileCells * layer;
  }
  // As it would be by itself.
  Slab layer(uint32_t index) const {
    if (layer_steps.empty()) return *this;
    return {first_cell, cells - start_of(layers() - 1), layer_steps[index]};
  }
};

// The four figures that can be read for any statistic: its estimate, the interval that holds the
// exact value, and a bound on the rank error, or for moments and sensitivity the margin. An
// estimator cannot be asked for the last two, the interval for the true value: readers derive them,
// with confidence.h.
enum class Plane : uint8_t {
  kEstimate,
  kLower,
  kUpper,
  kRankErrorBound,
  kConfidenceLower,
  kConfidenceUpper,
};
constexpr bool is_confidence(Plane plane) { return plane >= Plane::kConfidenceLower; }

// Answered with values in the field's precision, laid out as [statistic][plane][cell], for the
// slab's cells in [first_cell, end_cell) that are a multiple of `stride` from first_cell.
struct MapQuestion {
  std::vector<Statistic> statistics;
  std::vector<Plane> planes;
  uint64_t first_cell = 0;
  uint64_t end_cell = 0;
  uint32_t stride = 1;
  bool rounded = false;   // narrow() has changed some of the field's values
  Regression regression;  // of the state's runs, if a statistic needs sensitivity
  QUORRA_FIELDS(statistics, planes, first_cell, end_cell, stride, rounded, regression)
  uint32_t layer = 0;  // every kind of question is about one layer of a bundle
};

// Those of one slab. The stride is not 0.
struct CellsAsked {
  size_t first = 0;  // from the slab's own first
  size_t count = 0;
};
CellsAsked cells_asked(const MapQuestion& question, const Slab& slab);

// Answered with an encoded AccuracySummary: bounds from every `stride`-th tile, and the real error
// of the series that keep their values.
struct AccuracyQuestion {
  uint32_t stride = 1;
  bool rounded = false;  // as in MapQuestion
  QUORRA_FIELDS(stride, rounded)
  uint32_t layer = 0;
};

// Answered with an encoded std::vector<KeptSeries>, of those in [first_cell, end_cell).
struct KeptQuestion {
  uint64_t first_cell = 0;
  uint64_t end_cell = 0;
  QUORRA_FIELDS(first_cell, end_cell)
  uint32_t layer = 0;
};
struct KeptSeries {
  uint64_t cell = 0;
  std::vector<double> values;  // in manifest order
  QUORRA_FIELDS(cell, values)

  void leave_out(std::span<const uint32_t> ascending_places);
};

// Answered with an encoded std::vector<Confidence>, as [series][percentile of the study], for the
// series of the random sample that vary.
struct ConfidenceQuestion {
  std::vector<ConfidenceRanks> ranks;  // for each percentile
  bool rounded = false;                // as in MapQuestion
  // For a kept field, whose maps are exact: the places of the runs that they leave out, ascending.
  std::optional<std::vector<uint32_t>> left_out;
  QUORRA_FIELDS(ranks, rounded, left_out)
  uint32_t layer = 0;
};
struct Confidence {
  double lower = 0;     // the value of that rank, or infinite
  double estimate = 0;  // as in the map
  double upper = 0;
  QUORRA_FIELDS(lower, estimate, upper)
};

using Question = std::variant<MapQuestion, AccuracyQuestion, KeptQuestion, ConfidenceQuestion>;

// The runs of one fold(), in manifest order, and after them any that are likely to follow.
class RunSource {
 public:
  virtual ~RunSource() = default;

  virtual size_t folded() const = 0;
  virtual size_t size() const = 0;
  // The same id always stands for the same values.
  virtual uint64_t id(size_t run) const = 0;
  // The study's number for a run, which all attempts at it share.
  virtual uint32_t run_id(size_t run) const { return static_cast<uint32_t>(id(run)); }
  // Whether format 7 or 8 committed the folded runs, as it may have without a late shard. Another
  // copy may then have their record in that form.
  virtual bool is_slotted() const { return false; }
  // The slab's finite values, in the field's precision and aligned only to a value. They may be put
  // in `scratch`. Null only for a run that is not folded, if they have not arrived.
  virtual const std::byte* values(size_t run, Bytes& scratch) const = 0;
};

// Runs whose values are all at hand, and are all folded.
class RunList final : public RunSource {
 public:
  explicit RunList(std::span<const std::byte* const> values, uint64_t first_id = 0)
      : values_(values), first_id_(first_id) {}

  size_t folded() const override { return values_.size(); }
  size_t size() const override { return values_.size(); }
  uint64_t id(size_t run) const override { return first_id_ + run; }
  const std::byte* values(size_t run, Bytes&) const override { return values_[run]; }

 private:
  std::span<const std::byte* const> values_;
  uint64_t first_id_;
};

// What one slab's folds remember, to save work: runs that were classified ahead. It decides no bit.
// Start a new one whenever the state has been loaded or replayed.
struct Foresight {
  struct Classified {
    uint64_t id = 0;
    Buffer coded;
  };
  uint32_t round = 0;            // the run count until which the rest holds
  uint32_t next = 0;             // and that of the state for which it does
  std::vector<Classified> runs;  // the likeliest to come next is the last
  std::any notes;                // see Sketch::classify()
  // These hold whatever the state.
  std::optional<uint32_t> kept;      // how many series keep their values
  Buffer spare;                      // for the next runs of the warm-up
  std::vector<Foresight> scenarios;  // in place of all that, if there are several

  // Forgets it too. Empty if the run has not been classified.
  Buffer take(uint64_t id);
  // Folding a run that was classified ahead is mostly a wait for memory, unless these are called
  // two slabs ahead and one slab ahead.
  void prefetch_list() const;
  void prefetch_codes(uint64_t id) const;
};

// What one fold() wrote.
struct CodedBatch {
  uint32_t runs = 0;
  Buffer codes;
};

struct CorruptBatch : CorruptData {
  CorruptBatch(size_t which, const char* fault) : CorruptData(fault), index(which) {}
  size_t index;  // among those given to replay()
};

// A backlog is settled once it takes this share of the state's size, as it soon does if every value
// escapes.
constexpr double kBacklogShare = 0.4;

// One field's estimator. Immutable, so any number of threads may share it.
//
// A slab's keys are frozen between its rounds, so a run can be classified before its turn, and
// folding it only adds its codes to the state's backlog. What save() and answer() give is a
// function of the runs' values and their order, whatever the batching, the settling or the
// processor.
class Estimator {
 public:
  virtual ~Estimator() = default;

  virtual uint32_t max_runs() const = 0;
  // The first count of a scenario's runs above `runs` at which this step's slabs have a round.
  virtual uint32_t next_round(uint32_t step, uint32_t runs) const = 0;
  // About what save() gives if no cell is constant.
  virtual size_t state_bytes(const Slab& slab, uint32_t runs) const = 0;

  // Appends to `codes` what replay() needs to do the same without the values. It settles the state
  // first if that is due, and after that only if it must, as when a round falls between two runs.
  virtual SlabState fold(const Slab& slab, SlabState state, const RunSource& runs,
                         Foresight& foresight, Bytes& codes) const = 0;

  // Whether a round is due, or the backlog has used up its budget.
  virtual bool should_settle(const Slab& slab, const SlabState& state) const = 0;
  // The same state, with nothing due. Without a supplement or scenarios, it has no backlog either.
  virtual SlabState settle(const Slab& slab, const SlabState& state) const = 0;

  // Takes the state through all of `batches`, which costs little more than one of them if they are
  // small, and settles it. Throws CorruptBatch if fold() cannot have written one.
  virtual SlabState replay(const Slab& slab, SlabState state,
                           std::span<const CodedBatch> batches) const = 0;

  // For checkpoints. save() appends to `out`, and load() throws CorruptData.
  virtual void save(const Slab& slab, const SlabState& state, Bytes& out) const = 0;
  virtual SlabState load(const Slab& slab, uint32_t runs, ByteView saved) const = 0;

  // Appends the answers to `out`, and returns where each ends. Throws UserError if a question makes
  // no sense. Asking several at once saves adding up the backlog for each. The state is that of
  // one scenario.
  virtual std::vector<size_t> answer(const Slab& slab, const SlabState& state,
                                     std::span<const Question> questions, Bytes& out) const = 0;
};

std::unique_ptr<const Estimator> make_estimator(const EstimatorSpec& spec, Precision precision);

// For tests of packed tiles: make_estimator()'s for a stated error, without stated/converting.h.
std::unique_ptr<const Estimator> make_packed_estimator(const EstimatorSpec& spec,
                                                       Precision precision);

// The state after these runs, for those who need no log.
SlabState state_of(const Estimator& estimator, const Slab& slab,
                   std::span<const std::byte* const> values);

}  // namespace quorra::estimator
