#pragma once

#include <string_view>

#include "study/layout.h"

namespace quorra::client {

// Which slabs a run has sent, and which it may send next.
class StepOrder {
 public:
  // `layout` must outlive this object.
  explicit StepOrder(const study::Layout& layout)
      : layout_(layout), next_step_(layout.fields.size()) {}

  // Throws UserError unless this is the next step of a field of the study.
  SlabIndex check_next(std::string_view field, int64_t step) const;
  void note_sent(SlabIndex slab) { ++next_step_[layout_.field_of(slab)]; }
  bool complete() const;
  // Throws UserError unless every slab has been sent.
  void check_complete() const;

  // Such as: step 3 of "depth".
  std::string describe(SlabIndex slab) const;

 private:
  const study::Layout& layout_;
  std::vector<uint32_t> next_step_;
};

}  // namespace quorra::client
