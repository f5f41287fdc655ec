#pragma once

#include <vector>

#include "platform/env/network.h"

namespace quorra::inline platform {

// Where the study's coordinators were last known to be. Outlives processes, in a real cluster.
class Contacts {
 public:
  virtual ~Contacts() = default;
  // The likeliest leader first: calling a host that has gone silent costs seconds.
  virtual std::vector<Address> coordinators() = 0;
  // The leader's word on which coordinators there are now.
  virtual void learn(const std::vector<Address>& coordinators) = 0;
};

}  // namespace quorra::inline platform
