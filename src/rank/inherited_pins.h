// A new leader knows no pins, so each rank keeps those of earlier leaders until they would have
// ended. See journal/bugs/a-new-leader-ends-a-long-export.md.
#pragma once

#include <vector>

#include "protocol/wire/messages.h"

namespace quorra::rank {

class InheritedPins {
 public:
  // Takes every directive that the rank obeys. The pins stay in the order of their ends, so
  // viewers' brief pins do not displace an inherited snapshot.
  void add_to(wire::Directive& directive, Time now);

 private:
  struct Pin {
    Epoch epoch = 0;
    Time until;
  };
  void inherit(Time now);

  wire::Directive last_;   // its term and its pins, as the leader sent them
  std::vector<Pin> pins_;  // the last to end is first
  wire::EpochSpan further_;
  Time further_until_;
};

}  // namespace quorra::rank
