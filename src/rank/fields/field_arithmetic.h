// All that a rank does differently for different fields. The rest of a rank asks a field what it
// needs, and never what kind it is. See journal/field-interface.md.
#pragma once

#include <functional>
#include <optional>

#include "rank/shard_state.h"
#include "rank/staged_run.h"
#include "rank/store/section_writer.h"
#include "rank/store/shard_store.h"

namespace quorra::estimator {
class Estimator;
struct Foresight;
}  // namespace quorra::estimator

namespace quorra::rank {

class BlockWriter;
class PastState;
class WatchedStrips;
struct KeptShape;

// One epoch's runs, for one bundle.
struct BundleRuns {
  ShardId shard;
  BundleIndex bundle;
  std::span<const RunValues> runs;   // in manifest order
  std::span<const RunValues> ahead;  // likely to follow
};

// A checkpoint on its way to the disk. It gives out its sections a few megabytes at a time.
class CheckpointWriter {
 public:
  using Write = std::function<void(std::span<const Buffer>)>;
  CheckpointWriter(std::span<Section> table, Bytes& scratch, Write write)
      : sections_(table, scratch), write_(std::move(write)) {}

  // Append a section's contents to this, and then call end_section().
  Bytes& out() { return sections_.out(); }
  void end_section() {
    constexpr size_t kSavedAtOnce = 2 << 20;
    sections_.end_section();
    if (const auto pieces = sections_.take(kSavedAtOnce); !pieces.empty()) write_(pieces);
  }
  void finish() { write_(sections_.finish()); }

 private:
  SectionWriter sections_;
  Write write_;
};

// What the answer to a read is made from.
struct ReadNeeds {
  bool state = false;                   // the epoch's, in memory or else as a recipe
  bool recipe = false;                  // whatever is in memory
  std::optional<wire::KeptRange> kept;  // the segments with these runs' kept values
  bool manifest = false;
};

// Those things. What was not asked for is empty.
struct ReadSources {
  StatePtr state;
  std::shared_ptr<PastState> past;  // where to keep a state that has to be rebuilt
  Recipe recipe;
  std::shared_ptr<WatchedStrips> watched;  // where to keep what is counted from that
  std::vector<SegmentPtr> kept;
  std::shared_ptr<const std::vector<RunId>> manifest;
};

struct FieldAnswer {
  Buffer payload;
  std::vector<uint32_t> sizes;  // of each step's part of that
  bool replayed = false;        // whether a state had to be rebuilt from the disk
};

// A reader is told to ask for less than this.
constexpr size_t kLargestAnswer = 512 << 20;

// Of a read that is quick even from the disk, such as one cell's series.
constexpr uint64_t kCellsOfQuickRead = 16;

inline bool asks_for_few_cells(const wire::Read& read) {
  const auto* map = std::get_if<estimator::MapQuestion>(&read.question);
  if (!map) return std::holds_alternative<estimator::KeptQuestion>(read.question);
  return (map->end_cell - map->first_cell) / std::max(map->stride, 1u) * read.rows <=
         kCellsOfQuickRead;
}

// For a field that keeps none. Throws UserError.
inline void refuse_if_about_kept_values(const wire::Read& read) {
  if (read.weighting) throw UserError("only kept values can be weighted");
  if (read.values) throw UserError("no such kept values");
}

// Immutable, so any thread may call it. Whatever reads a segment blocks, and throws CorruptData
// having set that segment as damaged.
class FieldArithmetic {
 public:
  virtual ~FieldArithmetic() = default;

  // The estimator whose states a primary must load before it can fold. Null if the files are the
  // field's whole state: it then folds at once, and its checkpoints and answers need the log.
  virtual const estimator::Estimator* resident() const = 0;
  // Whether keep() has anything to do, so that the shard has archives.
  virtual bool keeps_runs() const { return false; }

  // Appends the section of a record for a bundle that has cells, and returns its resident state
  // after those runs.
  virtual estimator::SlabState fold(const BundleRuns& runs, const estimator::SlabState& before,
                                    estimator::Foresight& foresight, Bytes& section) const = 0;
  // Adds what is to outlast the record to the run that `block` is writing.
  virtual void keep(const RunValues&, const KeptShape&, BlockWriter&) const {}
  // Writes the bundle's sections of a checkpoint, from its resident state or else from `files`.
  virtual void save(ShardId shard, BundleIndex bundle, const estimator::SlabState& state,
                    RecipeTables& files, CheckpointWriter& out) const = 0;

  // For an epoch of so many runs. Never blocks. Both throw UserError if the read makes no sense.
  virtual ReadNeeds needs(const wire::Read& read, uint32_t runs) const = 0;
  virtual FieldAnswer answer(const wire::Read& read, const ReadSources& sources) const = 0;
  // A guess that decides only the order of the answers. Never blocks.
  virtual bool is_quick(const wire::Read&, const ReadSources&) const { return true; }
};

}  // namespace quorra::rank
