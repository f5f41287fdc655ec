// The part of an estimator that differs between kinds. Estimator adds the kept series, batches the
// runs, decides when to settle, checks its callers and shapes the answers.
#pragma once

#include <algorithm>
#include <array>
#include <functional>
#include <memory>
#include <span>

#include "estimator/statistic_plan.h"

namespace quorra::estimator {

// One statistic of one tile, indexed by Plane and then by cell.
template <class Real>
using TileReading = std::array<std::array<Real, kTileCells>, kPlanes>;

constexpr uint32_t tiles_in(const Slab& slab) { return (slab.cells + kTileCells - 1) / kTileCells; }

// The most runs that a sketch is asked to classify at once, and that a backlog can hold.
constexpr size_t kMostClassified = 32;
constexpr size_t kLongestBacklog = 240;

// Thrown for codes that classify() and confirm() cannot have written.
struct CorruptRun : CorruptData {
  CorruptRun(size_t which, const char* fault) : CorruptData(fault), index(which) {}
  size_t index;  // in the backlog
};

// A coded run is its size, which counts itself, the values of the kept series, and then the
// sketch's codes.
using RunSize = uint32_t;
template <class Real>
constexpr size_t prefix_bytes(size_t kept) {
  return sizeof(RunSize) + kept * sizeof(Real);
}

// A state, with only the sketch's own part of each run in the backlog.
class SketchState {
 public:
  SketchState(const Slab& whose, const SlabState& state, size_t skipped_bytes)
      : slab(whose), settled(state.settled()), state_(state), skipped_bytes_(skipped_bytes) {}

  uint32_t runs() const { return state_.runs(); }
  std::vector<ByteView> backlog() const {
    std::vector<ByteView> runs = state_.backlog();
    for (ByteView& coded : runs) coded = coded.subspan(skipped_bytes_);
    return runs;
  }

  const Slab slab;
  const Settled& settled;

 private:
  const SlabState& state_;
  size_t skipped_bytes_;
};

// Reads one state, which must outlive it, on one thread. It is quickest for ascending cells.
template <class Real>
class SketchReader {
 public:
  virtual ~SketchReader() = default;

  // Fills one reading for each plan. Its first `count` lanes, at most kTileCells, are for the
  // slab's cells first, first + stride and so on.
  virtual void read(size_t first, size_t stride, size_t count,
                    std::span<const StatisticPlan<Real>> plans, TileReading<Real>* readings) = 0;
};

// How a sketch classifies ahead.
struct Outlook {
  size_t runs;  // to classify for the places that are uncertain
  // Classifying voids all earlier codes that have not been confirmed. It is given those, and may
  // keep whatever in them depends only on the keys.
  bool afresh;
};

// Immutable. No series' bits may depend on where its slab begins or ends, on which runs were
// classified together, or on when a backlog was settled.
template <class Real>
class Sketch {
 public:
  virtual ~Sketch() = default;

  virtual uint32_t max_runs() const = 0;
  // Of a typical series that is not constant.
  virtual size_t bytes_per_series() const = 0;
  // The same, which may be more after more runs than were planned.
  virtual size_t bytes_per_series_after(uint32_t /*runs*/) const { return bytes_per_series(); }
  size_t usual_bytes(const Slab& slab) const {
    return size_t{tiles_in(slab)} * kTileCells * bytes_per_series();
  }
  // What the sample of kept series is sized by. A state can be converted only if this is the same.
  virtual size_t bytes_for_sampling() const { return bytes_per_series(); }
  // The first run count above `runs` that ends with a round, for the slabs of this step. Until the
  // first round, codes hold whole values, and nothing is classified ahead.
  virtual uint32_t next_round(uint32_t step, uint32_t runs) const = 0;

  // So many places before the next round may go to any run. Runs seldom finish in just the order
  // foreseen, so it takes more.
  virtual Outlook outlook(size_t uncertain) const { return {2 * uncertain + 2, false}; }

  // Appends to codes[i] the codes of values[i]: slab.cells finite values, aligned only to a value.
  // They must hold for any run up to the next round, so they may depend only on settled.keys.
  // No round is due. `notes` are the sketch's own: they start empty, last until the keys change or
  // a record is replayed, and may have seen runs that never count. So they must decide no bit.
  // voided[i] is what an earlier call gave for values[i], or is empty: see Outlook::afresh.
  virtual void classify(const SketchState& state, std::span<const std::byte* const> values,
                        std::span<const ByteView> voided, std::span<Bytes> codes,
                        std::any& notes) const = 0;

  // The run that classify() gave `codes` is next in the manifest. If exact counts call for more
  // escapes, this amends them in place. Returns how many of their bytes are to be logged.
  virtual size_t confirm(const SketchState& /*state*/, MutableBytes codes,
                         std::any& /*notes*/) const {
    return codes.size();
  }

  // Takes in the backlog, which is not empty, and then holds the round if one is due. It leaves
  // `runs` and `kept` to its caller, and returns the same `keys` if they have not changed.
  virtual Settled settle(const SketchState& state) const = 0;
  // Throws CorruptData unless this, from a checkpoint, is safe to settle and to read.
  virtual void check(const Slab& slab, const Settled& settled) const = 0;

  // The state has at least one run, and no round is due.
  virtual std::unique_ptr<SketchReader<Real>> reader(const SketchState& state) const = 0;
};

// Each uses the processor's widest vectors, and gives the bits of reference.h.
template <class Real>
std::unique_ptr<const Sketch<Real>> make_tiled_sketch(const EstimatorSpec& spec);

}  // namespace quorra::estimator
