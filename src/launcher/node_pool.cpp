#include "launcher/node_pool.h"

#include <algorithm>

#include "platform/base/errors.h"

namespace quorra::launcher {

NodePool::NodePool(const std::vector<NodeCores>& nodes, uint32_t ranks_per_run,
                   uint32_t cores_per_rank)
    : ranks_per_run_(ranks_per_run) {
  for (const auto& [name, cores] : nodes) nodes_[name].size = cores / cores_per_rank;
}

size_t NodePool::slots(const Names& avoided) const {
  size_t ranks = 0;
  for (const auto& [name, node] : nodes_) ranks += avoided.contains(name) ? 0 : node.size;
  return ranks / ranks_per_run_;
}

size_t NodePool::room(const Names& avoided) const {
  size_t ranks = 0;
  for (const auto& [name, node] : nodes_) ranks += avoided.contains(name) ? 0 : node.free();
  return ranks / ranks_per_run_;
}

// The emptiest nodes, until the rest of the run fits on one; and then the fullest that it fits on,
// which leaves whole nodes for other runs.
NodePool::Placement NodePool::choose(const Names& avoided) const {
  std::multimap<uint32_t, std::string> by_room;
  for (const auto& [name, node] : nodes_) {
    if (node.free() > 0 && !avoided.contains(name)) by_room.emplace(node.free(), name);
  }
  Placement placement;
  for (uint32_t left = ranks_per_run_; left > 0;) {
    QUORRA_CHECK(!by_room.empty());
    auto node = by_room.lower_bound(left);
    if (node == by_room.end()) --node;
    left -= placement[node->second] = std::min(left, node->first);
    by_room.erase(node);
  }
  return placement;
}

bool NodePool::fills_its_nodes(const Placement& placement) const {
  return std::ranges::all_of(
      placement, [this](const auto& part) { return part.second == nodes_.at(part.first).size; });
}

void NodePool::take(const Placement& placement) {
  for (const auto& [name, ranks] : placement) nodes_[name].taken += ranks;
}

void NodePool::give_back(const Placement& placement) {
  for (const auto& [name, ranks] : placement) {
    QUORRA_CHECK(nodes_.at(name).taken >= ranks);
    nodes_.at(name).taken -= ranks;
  }
}

}  // namespace quorra::launcher
