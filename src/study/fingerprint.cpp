#include "study/fingerprint.h"

#include <algorithm>
#include <cmath>
#include <limits>

namespace quorra::study {
namespace {

// For each byte, -1 where it has a bit and 1 elsewhere. With these, the sums are vectorised.
constexpr size_t kSignsInRow = 8;
constexpr auto kSigns = [] {
  std::array<std::array<double, kSignsInRow>, 1 << kSignsInRow> rows{};
  for (size_t byte = 0; byte < rows.size(); ++byte) {
    for (size_t i = 0; i < kSignsInRow; ++i) rows[byte][i] = byte >> i & 1 ? -1 : 1;
  }
  return rows;
}();

}  // namespace

std::optional<double> mesh_mismatch(const MeshFingerprint& one, const MeshFingerprint& other) {
  bool match = true;
  double squared_distance = 0;
  for (size_t axis = 0; axis < std::min(one.axes.size(), other.axes.size()); ++axis) {
    const MeshFingerprint::Axis &a = one.axes[axis], &b = other.axes[axis];
    const size_t count = std::min(a.sums.size(), b.sums.size());
    double mean_square = 0;
    for (size_t k = 0; k < count; ++k) {
      mean_square += (a.sums[k] - b.sums[k]) * (a.sums[k] - b.sums[k]) / count;
    }
    match = match && std::sqrt(mean_square) <= std::max(a.tolerance, b.tolerance);
    squared_distance += mean_square;
  }
  return match ? std::nullopt : std::optional(std::sqrt(squared_distance));
}

MeshFingerprint fingerprint_of_order(std::string_view words) {
  return {{{.sums = {static_cast<double>(checksum(bytes_of(words)) >> 12)}}}};
}

void Fingerprinter::add(uint64_t id, std::span<const double> centre,
                        std::span<const double> widths) {
  const uint64_t signs = checksum(std::as_bytes(std::span(&id, 1)));
  for (size_t axis = 0; axis < centre.size(); ++axis) {
    Totals& totals = totals_[axis];
    const double x = centre[axis];
    for (size_t k = 0; k < kSums; k += kSignsInRow) {
      const auto& row = kSigns[signs >> k & UINT8_MAX];
      for (size_t i = 0; i < kSignsInRow; ++i) totals.signed_sums[k + i] += row[i] * x;
    }
    totals.sum += x;
    totals.squares += x * x;
    if (!widths.empty()) totals.squared_widths += widths[axis] * widths[axis];
  }
  ++cells_;
}

void Fingerprinter::add(const Fingerprinter& part) {
  for (size_t axis = 0; axis < kMostAxes; ++axis) {
    Totals& totals = totals_[axis];
    const Totals& more = part.totals_[axis];
    for (size_t k = 0; k < kSums; ++k) totals.signed_sums[k] += more.signed_sums[k];
    totals.sum += more.sum;
    totals.squares += more.squares;
    totals.squared_widths += more.squared_widths;
  }
  cells_ += part.cells_;
}

// What a file of six digits can lose. Far from the origin, as in map coordinates, that could be the
// whole mesh. So it is at most a thousandth of the mesh's size, unless a float32 would lose more.
double round_off_of_mesh(double from_origin, double from_middle) {
  return std::max(std::min(1e-5 * std::sqrt(from_origin), 1e-3 * std::sqrt(from_middle)),
                  std::numeric_limits<float>::epsilon() * std::sqrt(from_origin));
}

double Fingerprinter::round_off() const {
  double from_origin = 0, from_middle = 0;  // mean squares
  for (const Totals& totals : totals_) {
    from_origin += totals.squares / cells_;
    from_middle += std::max(0.0, totals.squares / cells_ - std::pow(totals.sum / cells_, 2));
  }
  return round_off_of_mesh(from_origin, from_middle);
}

MeshFingerprint Fingerprinter::finish(size_t axes) const {
  MeshFingerprint fingerprint;
  for (const Totals& totals : std::span(totals_).first(axes)) {
    MeshFingerprint::Axis& axis = fingerprint.axes.emplace_back();
    for (const double sum : totals.signed_sums) axis.sums.push_back(sum / std::sqrt(cells_));
    axis.tolerance = round_off() + std::sqrt(totals.squared_widths / cells_) / 2;
  }
  return fingerprint;
}

}  // namespace quorra::study
