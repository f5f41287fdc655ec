// Tells whether two meshes have the same cells under the same ids, from a few hundred bytes of
// each.
//
// A fingerprint holds sums of the cells' centres, in which each id has pseudo-random signs. Sums do
// not care who adds which cell. And the differences between two meshes' sums estimate how far the
// cells have moved, so that round-off can be told from renumbering, as a hash would not allow.
#pragma once

#include <array>
#include <optional>
#include <span>
#include <string_view>
#include <vector>

#include "platform/base/codec.h"

namespace quorra::study {

struct MeshFingerprint {
  struct Axis {
    std::vector<double> sums;  // each divided by the root of the number of cells
    double tolerance = 0;      // how far the centres may be off, as a root mean square
    bool operator==(const Axis&) const = default;
    QUORRA_FIELDS(sums, tolerance)
  };

  std::vector<Axis> axes;  // x first
  bool operator==(const MeshFingerprint&) const = default;
  QUORRA_FIELDS(axes)
};

// By place. A place with no mesh has none.
using MeshFingerprints = std::vector<std::optional<MeshFingerprint>>;

// Nothing if the meshes match, along the axes that both have. Otherwise about how far a cell is
// from the other mesh's cell of the same id, as a root mean square.
std::optional<double> mesh_mismatch(const MeshFingerprint& one, const MeshFingerprint& other);

// A run's words for the order of some of its values are compared as a place is. With this before
// it, their subject stands where a place's name would.
constexpr std::string_view kOrderOf = "order of ";
MeshFingerprint fingerprint_of_order(std::string_view words);

// The part of each axis's tolerance that is for the digits of a file. The arguments are the cells'
// mean squared distances from the origin and from their middle.
double round_off_of_mesh(double from_origin, double from_middle);

// Makes a fingerprint from cells that come in any order, and in any number of parts. It may be
// copied as bytes.
class Fingerprinter {
 public:
  static constexpr size_t kMostAxes = 3;

  // `widths` is for a cell whose centre others may define otherwise, as a centroid or as the mean
  // of its corners. Any point inside the cell will then match.
  void add(uint64_t id, std::span<const double> centre, std::span<const double> widths = {});
  void add(const Fingerprinter& part);

  uint64_t cells() const { return cells_; }
  // Needs at least one cell.
  MeshFingerprint finish(size_t axes) const;

 private:
  static constexpr size_t kSums = 16;

  struct Totals {
    std::array<double, kSums> signed_sums{};
    double sum = 0;
    double squares = 0;
    double squared_widths = 0;
  };

  double round_off() const;

  uint64_t cells_ = 0;
  std::array<Totals, kMostAxes> totals_;
};

}  // namespace quorra::study
