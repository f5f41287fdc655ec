// The outline of the ground that each value of a flat mesh stands for, and a tree to find those.
#pragma once

#include <functional>

#include "study/mesh/cutting.h"

namespace quorra::study {

struct Box {
  static Box around(const Path& path);
  static Box around(const std::vector<Path>& paths);
  void add(const Box& other);
  bool meets(const Box& other) const {
    return low[0] <= other.high[0] && other.low[0] <= high[0] && low[1] <= other.high[1] &&
           other.low[1] <= high[1];
  }
  Box widened() const;  // by more than any round-off
  Path corners() const { return {low, {high[0], low[1]}, high, {low[0], high[1]}}; }

  std::array<double, 2> low = {INFINITY, INFINITY}, high = {-INFINITY, -INFINITY};
};

// A cell is one tile. A node of a grid has one too, and a node of a mesh has one in each of its
// cells.
class Tiles {
 public:
  // A rectangle of a grid's values; or along its first axis, a range of a mesh's cells in the tree.
  struct Node {
    std::array<uint64_t, 2> first, end;
    size_t index = 0;  // in a mesh's tree
  };
  using Visit = std::function<void(uint64_t id, const Path& tile)>;

  // The first two outlive it. The tree may lack cells that do not meet `wanted`.
  Tiles(const MeshSpec& spec, const Mesh& mesh, const Box& wanted);

  const Box& extent() const { return extent_; }  // of the whole mesh
  Node root() const;
  Box box_of(const Node& node) const;
  std::optional<std::array<Node, 2>> halves_of(const Node& node) const;  // nothing for a leaf
  void of_leaf(const Node& leaf, const Visit& visit) const;

  // These two are not for a grid. The second adds the cells that may hold the point.
  void of_cell(size_t cell, const Visit& visit) const;
  void add_cells_at(const Node& node, const Path::value_type& point,
                    std::vector<uint32_t>& cells) const;

 private:
  struct Cell {
    Box box;
    uint32_t id;
  };

  void build(const Node& node);

  const MeshSpec& spec_;
  const Mesh& mesh_;
  const std::vector<uint64_t> shape_;  // of a grid's values
  Box extent_;
  std::vector<Cell> cells_;
  std::vector<Box> boxes_;  // of the tree's nodes
};

}  // namespace quorra::study
