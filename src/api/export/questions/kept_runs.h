// Streams each run's values of kept fields, in blocks of cells. Whatever is worked out from the
// runs after they have counted goes through this (journal/later-questions.md).
#pragma once

#include "api/export/block_source.h"
#include "study/formula.h"

namespace quorra::api {

// What is left of a task for when all earlier tasks have ended. One runs at a time.
using Finish = std::function<void()>;

// Does so many tasks on several threads, which are numbered from 0. Rethrows the first failure.
void work_in_order(size_t tasks, const std::function<Finish(size_t task, size_t thread)>& work);

struct StepRange {
  uint32_t first = 0, count = 1;
};

// Some consecutive cells at some consecutive steps, in every run of the epoch.
struct KeptBlock {
  StepRange steps;
  uint64_t first_cell = 0;
  size_t cells = 0;
  // For each field, as [place in the epoch's manifest][step][cell]. They are as /v1/values gives
  // them: a dry mark is its number, never is infinity, and a withdrawn run has NaN.
  std::vector<study::CellValues> values;
  std::vector<uint32_t> steps_of;  // for each field: those of the block, or its only one

  // Where a run's cells begin among a field's values. `step` is counted from the block's first.
  size_t row(size_t field, uint32_t place, uint32_t step) const {
    return (size_t{place} * steps_of[field] + (steps_of[field] > 1 ? step : 0)) * cells;
  }
};

class KeptRuns {
 public:
  struct Run {
    RunId id;
    uint32_t place;  // in the epoch's manifest, and so in a block
    uint32_t index;  // in chosen()
  };

  // The caller keeps the epoch pinned. `study` is the ledger's, and outlives this.
  KeptRuns(const study::StudyDirectory& directory, const study::Study& study, Epoch epoch,
           std::vector<RunId> manifest, Hurry hurry);

  // Leaves out the runs that fail a condition. At first all are chosen.
  void choose(const std::function<bool(RunId)>& is_chosen);
  // In the order of counting.
  const std::vector<RunId>& chosen() const { return chosen_; }
  // Those of them that have values, since they are not withdrawn.
  const std::vector<Run>& with_values() const { return with_values_; }

  // Calls `work` on several threads, with blocks that together have these `steps` of these `cells`,
  // which ascend, or else of all. Each step's blocks finish in the order of their cells. The fields
  // share a place, and one with a single step goes with any step. Memory is bounded whatever the
  // mesh's size. Throws std::runtime_error, or whatever `work` does.
  void scan(const std::vector<study::FieldSpec>& fields, StepRange steps,
            std::optional<std::span<const uint64_t>> cells,
            const std::function<Finish(const KeptBlock&)>& work);

  // Gets the share of a scan that is done, after each block.
  std::function<void(double)> progress;

 private:
  const study::StudyDirectory& directory_;
  const StudyInfo study_info_;
  const study::Weights weights_;
  const Epoch epoch_;
  const std::vector<RunId> manifest_;
  const Hurry hurry_;
  std::vector<RunId> chosen_;
  std::vector<Run> with_values_;
  std::vector<std::unique_ptr<BlockSource>> sources_;  // for each thread
};

}  // namespace quorra::api
