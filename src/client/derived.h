#pragma once

#include <span>
#include <vector>

#include "client/step_order.h"
#include "study/decimal_scale.h"

namespace quorra::client {

// One MPI rank's values of a derived field, which it works out from its own cells as the source's
// steps go by. docs/guide/fields.md defines each kind. Its encoding is its running state.
class Derived {
 public:
  // `layout` must outlive this object.
  Derived(const study::Layout& layout, uint32_t field);

  // Takes the source's sends in order. `leading` is the field whose peak matters, which is `values`
  // but for kAtPeak. Both include ghost cells, whose results mean nothing. Throws UserError for a
  // time that could not be told from never.
  // `outside`, if given, is one more cell's value in both.
  void add(When when, study::CellValues values, study::CellValues leading,
           std::optional<double> outside = {});

  // After the last add(). Never is infinity.
  std::vector<double> take_result();

 private:
  template <class Value, class Leading>
  void add(When when, double now, size_t first, std::span<const Value> values,
           const Leading* leading);
  double time_of(When when) const;

  const study::Field& field_;
  study::Derivation how_;
  study::DryMark mark_;  // of the field whose values are compared
  std::span<const double> times_;
  study::DecimalScale scale_;  // in which the durations of steps are summed
  std::vector<double> result_;
  std::vector<double> beside_;  // the peak; or whether the cell was above at `last_time_`
  std::optional<double> last_time_;

 public:
  QUORRA_FIELDS(result_, beside_, last_time_)
};

// Copies `values` to `filled`, which may be the same, with what the source says that NaN and its
// fill value stand for.
void fill_missing(const study::Source& source, study::CellValues values, std::span<double> filled);

}  // namespace quorra::client
