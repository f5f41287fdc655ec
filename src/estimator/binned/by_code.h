// Remembers something for each code that was lately asked about. A strip's cells have few codes
// between them, and finding a bin takes two divisions. Not thread-safe.
#pragma once

#include "estimator/binned/scale.h"

namespace quorra::estimator::binned {

template <class Fact, size_t kSlots>
class ByCode {
 public:
  explicit ByCode(std::function<Fact(Code)> find)
      : find_(std::move(find)), slots_(kSlots, {kDry, find_(kDry)}) {}

  // The result lasts until the next call.
  const Fact& operator[](Code code) {
    Slot& slot = slots_[static_cast<size_t>(code) % kSlots];
    if (slot.code != code) [[unlikely]] {
      slot = {code, find_(code)};
    }
    return slot.fact;
  }

 private:
  struct Slot {
    Code code;
    Fact fact;
  };

  std::function<Fact(Code)> find_;
  std::vector<Slot> slots_;
};

}  // namespace quorra::estimator::binned
