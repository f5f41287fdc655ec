// What a read of one slab must give, worked out from the values that the solvers sent.
#pragma once

#include <map>

#include "sim/cluster.h"

namespace quorra::simulated {

// The runs that a read is about.
struct Sample {
  struct Run {
    RunId id;
    Token token;
    size_t weight;  // at least 1
  };
  std::vector<Run> runs;            // in the manifest's order
  std::map<RunId, Token> baseline;  // unless it is empty, the read is of the changes from these
  bool weighted = false;            // the read has a weighting, even if an even one
  uint32_t slotted_runs = 0;
};

struct RightAnswer {
  // Both ends are NaN if the figure must be.
  struct Range {
    double least, most;
  };

  // The question's statistics are in this order: those that need no option, the moments, and then
  // sensitivity.
  static RightAnswer of(const Cluster& cluster, const Sample& sample, SlabIndex slab,
                        const estimator::MapQuestion& question);
  bool accepts(ByteView answer) const;

  size_t value_bytes = 0;
  Bytes bytes;
  // By offset, the figures that need not have those very bits. They are the weighted moments,
  // whose sums are rounded.
  std::map<size_t, Range> ranges;
  // Whether those bytes keep a binned field's promise, as judged by sorting the values.
  bool keeps_its_error = true;
};

}  // namespace quorra::simulated
