#pragma once

#include <map>
#include <set>
#include <string>
#include <vector>

#include "launcher/allocation.h"

namespace quorra::launcher {

// Which nodes of an allocation have room for a run. It counts in ranks, each of so many cores.
class NodePool {
 public:
  // How many of one run's ranks each node has.
  using Placement = std::map<std::string, uint32_t>;
  using Names = std::set<std::string>;

  NodePool(const std::vector<NodeCores>& nodes, uint32_t ranks_per_run, uint32_t cores_per_rank);

  // How many runs would fit if none were running, and how many more fit now.
  size_t slots(const Names& avoided) const;
  size_t room(const Names& avoided) const;
  // On as few nodes as it can. There must be room.
  Placement choose(const Names& avoided) const;
  // Whether such a run has all of its nodes' cores.
  bool fills_its_nodes(const Placement& placement) const;

  // A node may be overbooked: a new launcher cannot tell which of its jobs had given way.
  void take(const Placement& placement);
  void give_back(const Placement& placement);

 private:
  struct Node {
    uint32_t size = 0;
    uint32_t taken = 0;
    uint32_t free() const { return size - std::min(size, taken); }
  };

  uint32_t ranks_per_run_;
  std::map<std::string, Node> nodes_;
};

}  // namespace quorra::launcher
