// The codes of one shard's cells at one step, as the solver's library makes them.
//
// Such a part lists the strips (shape.h) that are not all dry, in ascending order. Each has the
// number of strips passed over and the size of its codes, both LEB128, and then those codes. So a
// part that is all dry is empty. A strip's codes are never empty, and begin with a byte that names
// their encoding. They include the exact values of the strip's gauges and sampled series.
#pragma once

#include <functional>
#include <memory>

#include "estimator/binned/shape.h"
#include "estimator/binned/spec.h"
#include "platform/base/leb128.h"

namespace quorra::estimator::binned {

// Calls visit(strip, codes) for each strip that is listed. Throws CorruptData if the list is cut
// short.
void for_each_strip(ByteView part, auto visit) {
  Leb128Cursor cursor(part);
  for (uint64_t strip = 0; !cursor.ended(); ++strip) {
    strip += cursor.number();
    visit(strip, cursor.take(cursor.number()));
  }
}

// Consecutive cells of a shard, counted from its first.
struct CellSpan {
  uint32_t first = 0;
  uint32_t count = 0;
};

// Some of the values that an encoder has asked for.
struct Supply {
  const std::byte* values;
  // What the supplier will read next. The encoder fetches it into the cache while it computes.
  ByteView soon = {};
};
// Gives the next `count` values, which are a strip's at most. It may write them to `room`.
using Supplier = std::function<Supply(uint32_t count, std::byte* room)>;

// Codes one run's steps for one shard. It remembers the last step's bins, but only for the strips
// that were wet, and only if `has_later_steps`. Not thread-safe.
class PartEncoder {
 public:
  virtual ~PartEncoder() = default;

  // Appends the part to `out`. The values are finite, and in the field's precision. They are those
  // of the cells of `present`, which ascend and do not overlap. The slab's other cells are dry, and
  // cost no time. Steps may come in any order: changes are used only after the step before, and
  // only where they are shorter.
  virtual void encode(const Slab& slab, std::span<const CellSpan> present, const Supplier& supplier,
                      Bytes& out) = 0;
  // The same, for values that lie end to end.
  virtual void encode(const Slab& slab, std::span<const CellSpan> present, const std::byte* values,
                      Bytes& out) = 0;
};

// Immutable, so any number of threads may share it. Every processor gives the same bytes.
class PartCodec {
 public:
  virtual ~PartCodec() = default;

  // This object must outlive the result.
  virtual std::unique_ptr<PartEncoder> encoder(bool has_later_steps) const = 0;
  // Whatever the values and the step. check() refuses a longer one.
  virtual size_t most_bytes(const Slab& slab) const = 0;
  // Throws CorruptData unless summaries.h can safely use this part, after any parts for the steps
  // before that have passed too. It reads no byte beyond the part.
  virtual void check(const Slab& slab, ByteView part) const = 0;
};

std::unique_ptr<const PartCodec> make_part_codec(const Spec& spec);

}  // namespace quorra::estimator::binned
