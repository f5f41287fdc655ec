#pragma once

#include <string>
#include <vector>

namespace quorra::launcher {

// The Slurm allocation that this process is in.
struct Allocation {
  std::vector<std::string> nodes;
  std::string this_node;  // empty if we are on none of them, as under salloc on a login node
};

// Throws UserError if there is none.
Allocation present_allocation();

}  // namespace quorra::launcher
