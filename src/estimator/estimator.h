// The per-cell quantile estimators, behind one interface. Pure arithmetic: no I/O, no clock. In
// this folder a rank is always a position in sorted order, never a process.
#pragma once

#include <any>
#include <cstdint>
#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "estimator/questions.h"
#include "estimator/slab.h"
#include "estimator/slab_state.h"
#include "estimator/spec.h"
#include "platform/base/bytes.h"
#include "platform/base/errors.h"

namespace quorra::estimator {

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

// For tests of packed tiles: make_estimator()'s for a stated error, which reads no old_formats/.
std::unique_ptr<const Estimator> make_packed_estimator(const EstimatorSpec& spec,
                                                       Precision precision);

// The state after these runs, for those who need no log.
SlabState state_of(const Estimator& estimator, const Slab& slab,
                   std::span<const std::byte* const> values);

}  // namespace quorra::estimator
