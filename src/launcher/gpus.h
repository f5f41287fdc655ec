#pragma once

#include "launcher/allocation.h"
#include "study/study.h"

namespace quorra::launcher {

// Shares a machine's GPUs among its slots. Every machine is taken to have as many as this one.
class Gpus {
 public:
  Gpus() = default;  // for runs that need none
  // `environment` and `devices`, which is /dev, tell which GPUs this process may use.
  Gpus(const study::RunsSpec& runs, const Environment& environment,
       const std::filesystem::path& devices = "/dev");

  // How many runs a machine has GPUs for. At least 1, so that a run is tried, and refused.
  size_t slots() const;
  // Leaves each node only the cores of the ranks that it has GPUs for. A run that needs more than
  // one node's is spread evenly over whole nodes.
  std::vector<NodeCores> fit(std::vector<NodeCores> nodes, const study::PackedSpec& packed);
  // The variables that show a slot only its own. Throws StartRefused if it has too few.
  Environment variables_of(uint32_t slot) const;

 private:
  uint32_t per_slot_ = 0;
  std::vector<std::string> names_;
};

}  // namespace quorra::launcher
