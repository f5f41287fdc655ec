// Counts the codes of a binned field, and answers questions from them.
//
// A summary is what is known of one strip at one step, after some runs: an exact histogram for each
// cell, and the values of the gauges and sampled series. Dry runs are not stored, since they are
// the runs that are left over. So an empty summary says that every run was dry.
#pragma once

#include <array>
#include <bitset>
#include <memory>

#include "estimator/accuracy.h"
#include "estimator/binned/shape.h"
#include "estimator/binned/spec.h"
#include "estimator/questions.h"

namespace quorra::estimator::binned {

// So many bytes must be readable after the end of every summary and of every strip's codes.
constexpr size_t kReadSlack = 128;

// One thing for each step of a chain.
template <class T>
using ByStep = std::array<T, kChainSteps>;
using StepSet = std::bitset<kChainSteps>;

// A thread keeps so much scratch for the summary of each step. A usual one takes a tenth of this.
constexpr size_t kScratchOfSummary = 1 << 20;

struct Strip {
  uint64_t first_cell = 0;  // in the mesh
  uint32_t cells = 0;       // from 1 to kStripCells
  uint32_t first_step = 0;  // of the chain
};

// All that is known of one strip in one chain, for the runs of one scenario, in manifest order.
struct History {
  struct WetRun {
    uint32_t place = 0;      // among the later runs
    ByStep<ByteView> codes;  // from parts that passed their check; empty where the strip is dry
  };

  Strip strip;
  uint32_t counted = 0;                 // the runs that the summaries have
  ByStep<ByteView> summaries;           // needed only for the steps that are asked about
  uint32_t later = 0;                   // the runs since
  std::span<const uint32_t> later_ids;  // their numbers in the study, if needs_run_ids()
  std::span<const WetRun> wet;          // ascending; the other later runs are dry throughout
};

// Immutable, so any number of threads may share it. No answer depends on when runs were counted, on
// how the mesh is cut into strips, or on the processor. A `step` is counted from the chain's
// first.
//
// Whatever is given a History is quick if all is dry, and is safe whatever the bytes. If it cannot
// use a run's codes, it throws CorruptBatch with that run's index in `wet`. If it cannot use a
// summary, it throws a plain CorruptData.
class Summaries {
 public:
  virtual ~Summaries() = default;

  virtual bool needs_run_ids() const = 0;

  // Sets `summaries` to those of all the history's runs, for these steps. The others are left.
  virtual void count(const History& history, StepSet steps, ByStep<Bytes>& summaries) const = 0;

  // Throws UserError if the question makes no sense for so many runs. The rest take only questions
  // that have passed, and do not use their `layer`.
  virtual void check(const Question& question, uint32_t runs) const = 0;

  // Appends [step][statistic][plane][cell] to `out`, in the field's precision. `cells` ascend, are
  // counted from the strip's first, and stand in place of the question's own. Before the first run
  // every figure is NaN.
  virtual void map(const History& history, StepSet steps, const MapQuestion& question,
                   std::span<const uint16_t> cells, Bytes& out) const = 0;

  // The other questions are about few series. If this is false, the strip adds nothing to the
  // answer, and need not be read.
  virtual bool concerns(const Question& question, const Strip& strip, uint32_t step) const = 0;
  // Each adds the strip's share of a shard's answer. Strips are given in ascending order.
  virtual void add(const History& history, uint32_t step, const AccuracyQuestion& question,
                   AccuracySummary& answer) const = 0;
  virtual void add(const History& history, uint32_t step, const KeptQuestion& question,
                   std::vector<KeptSeries>& answer) const = 0;
  virtual void add(const History& history, uint32_t step, const ConfidenceQuestion& question,
                   std::vector<Confidence>& answer) const = 0;
};

std::unique_ptr<const Summaries> make_summaries(const Spec& spec);

}  // namespace quorra::estimator::binned
