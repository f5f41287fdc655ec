#pragma once

#include <span>
#include <vector>

#include "study/decimal_scale.h"
#include "study/layout.h"

namespace quorra::client {

// One MPI rank's values of a derived field, which it works out from its own cells as the source's
// steps go by. docs/reference/study-file.md defines each kind.
class Derived {
 public:
  // `layout` must outlive this object. `count` includes ghost cells, whose results mean nothing.
  Derived(const study::Layout& layout, uint32_t field, size_t count);

  // Takes the source's steps in order.
  template <class Value>
  void add(uint32_t step, const Value* values);

  uint32_t field() const { return field_; }
  // After the last step.
  const double* result() const { return result_.data(); }

 private:
  uint32_t field_;
  study::Derivation how_;
  std::span<const double> times_;
  study::DecimalScale scale_;  // in which durations are summed
  std::vector<double> result_;
  std::vector<double> peak_;  // for the time of the peak
};

// Copies `values`, with what the source says that NaN and its fill value stand for.
template <class Value>
void fill_missing(const study::Source& source, std::span<const Value> values,
                  std::vector<double>& filled);

}  // namespace quorra::client
