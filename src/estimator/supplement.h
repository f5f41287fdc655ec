// A supplement is a further statistic of a slab, which the percentiles' codes cannot give. It has
// a state and codes of its own, which are logged, replayed and checkpointed beside theirs.
#pragma once

#include <memory>

#include "estimator/estimator.h"

namespace quorra::estimator {

// Immutable, so any number of threads may share it. Its state is settled exactly when that is due,
// and so every byte of it is a function of the runs' ids, their values and their order.
class Supplement {
 public:
  virtual ~Supplement() = default;

  // The most that a checkpoint takes, but for escapes.
  virtual size_t state_bytes(const Slab& slab, uint32_t runs) const = 0;

  // What the next run adds to the log and to the backlog. `state` is not due.
  virtual Buffer code(const Slab& slab, const SlabState& state, uint32_t run_id,
                      const std::byte* values) const = 0;
  // Depends on nothing but the slab and the state's two run counts.
  virtual bool is_due(const Slab& slab, const SlabState& state) const = 0;
  // Of a state that is due. It may use only the keys and the counts.
  virtual Settled settle(const Slab& slab, const SlabState& state) const = 0;

  // These throw CorruptData unless the other methods can safely read it.
  virtual void check(const Slab& slab, const Settled& settled) const = 0;
  virtual void check(const Slab& slab, ByteView coded) const = 0;

  virtual bool gives(const Statistic& statistic) const = 0;
  // As Estimator::answer(), for statistics that it gives. `state` may be due.
  virtual void answer(const Slab& slab, const SlabState& state, const MapQuestion& question,
                      Bytes& out) const = 0;
};

std::unique_ptr<const Estimator> supplemented(std::unique_ptr<const Estimator> percentiles,
                                              std::unique_ptr<const Supplement> supplement);

}  // namespace quorra::estimator
