#pragma once

#include <string_view>
#include <utility>

#include "study/layout.h"

namespace quorra::client {

// One step of one of the layout's sources.
struct Send {
  uint32_t source = 0;
  uint32_t step = 0;
};

// Which steps a run has sent, and which it may send next.
class StepOrder {
 public:
  // `layout` must outlive this object.
  explicit StepOrder(const study::Layout& layout)
      : layout_(layout), next_step_(layout.sources.size()), follower_(layout.sources.size()) {}

  // Throws UserError unless this is the next step of a source of the study.
  Send check_next(std::string_view field, int64_t step) const;
  void note_sent(Send send) {
    ++next_step_[send.source];
    follower_[std::exchange(last_, send.source)] = send.source;
  }
  // Throws UserError unless every step has been sent.
  void check_complete() const;

  // Such as: step 3 of "depth".
  std::string describe(Send send) const;

 private:
  const study::Layout& layout_;
  std::vector<uint32_t> next_step_;
  // A solver keeps to an order, so the source that followed the last one before is tried first.
  std::vector<uint32_t> follower_;
  uint32_t last_ = 0;
};

}  // namespace quorra::client
