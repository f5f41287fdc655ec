#pragma once

#include "launcher/allocation.h"
#include "study/study.h"

namespace quorra::launcher {

// Shares a machine's GPUs among its slots. Every machine is taken to have as many as this one,
// unless the allocation says how many they have.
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
  std::vector<NodeCores> fit(const Allocation& allocation, const study::PackedSpec& packed);
  // The variables that show a slot only its own. Throws StartRefused if it has too few.
  Environment variables_of(uint32_t slot) const;
  // Lines for the shell that do the same for a rank. If it was started with a list of its node's
  // own, they take the slot's share of that. Spaces occur only between a command's words.
  std::string lines_for_a_rank(uint32_t slot, bool on_this_node) const;

 private:
  std::string share_of(const std::vector<std::string>& names, uint32_t slot) const;

  uint32_t per_slot_ = 0;
  size_t most_per_node_ = SIZE_MAX;
  bool is_narrowed_ = false;  // the user lists only some of those that Slurm gave this process
  bool has_hip_list_ = false;
  bool has_rocr_list_ = false;  // which AMD's runtime numbers afresh, for HIP's list to choose from
  std::vector<std::string> names_;
};

}  // namespace quorra::launcher
