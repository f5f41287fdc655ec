#include "api/export/window.h"

#include <fmt/format.h>

#include <ranges>

#include "platform/base/errors.h"

namespace quorra::api {
namespace {

Window cut_down(study::PlaceSpec& place, const std::vector<double>& bounds) {
  study::MeshSpec& grid = place.mesh.value();
  const study::MeshSpec whole = grid;
  const std::vector<uint64_t> shape = whole.value_shape();
  Window window{.columns = shape[0]};
  for (const size_t axis : {0, 1}) {
    const auto at = [&](uint32_t index) {
      return whole.centre(index * (axis ? shape[0] : 1), axis);
    };
    const auto indices = std::views::iota(0u, uint32_t(shape[axis]));
    auto first = indices.end(), end = indices.end();
    for (const double turn : {-360, 0, 360}) {
      if (turn != 0 && (axis == 1 || !whole.in_degrees())) continue;
      const auto from = std::ranges::lower_bound(indices, bounds[axis] + turn, {}, at);
      const auto to = std::ranges::upper_bound(indices, bounds[axis + 2] + turn, {}, at);
      if (from == to) continue;
      if (first != end && from > end) {
        throw UserError(fmt::format(
            "--window takes in both ends of the grid of \"{}\", which meet at longitude {:.12g}, "
            "so nothing was exported.\n  Export a window on each side.",
            place.name, whole.origin[0]));
      }
      first = std::min(first, from), end = to;
    }
    if (end - first <= whole.at_nodes) {
      throw UserError(fmt::format(
          "--window has no {0} of \"{1}\" in it, so nothing was exported.\n  Its {2} is from "
          "{3:.12g} to {4:.12g}, and the grid's is from {5:.12g} to {6:.12g}.",
          whole.at_nodes ? "whole cell" : "cell's centre", place.name, "xy"[axis], bounds[axis],
          bounds[axis + 2], whole.origin[axis],
          whole.origin[axis] + double(whole.shape[axis]) * whole.spacing[axis]));
    }
    window.first[axis] = *first, window.size[axis] = uint64_t(end - first);
    grid.origin[axis] += *first * grid.spacing[axis];
    grid.shape[axis] = window.size[axis] - grid.at_nodes;
  }
  place.cells = window.size[0] * window.size[1];
  return window;
}

}  // namespace

std::string Window::box_of(uint64_t first_cell, uint64_t cells) const {
  QUORRA_CHECK(first_cell % size[0] == 0 && cells % size[0] == 0);
  const uint64_t row = first[1] + first_cell / size[0];
  return fmt::format("{}:{},{}:{}", first[0], first[0] + size[0], row, row + cells / size[0]);
}

WindowedStudy cut_down_to_window(const study::Study& study,
                                 const std::vector<study::FieldSpec>& fields,
                                 const std::vector<double>& bounds) {
  WindowedStudy part{study, std::vector<std::optional<Window>>(study.places.size())};
  if (bounds.empty()) return part;
  for (const study::FieldSpec& field : fields) {
    study::PlaceSpec& place = part.study.places[field.place];
    if (!part.windows[field.place] && place.mesh && place.mesh->shape.size() == 2)
      part.windows[field.place] = cut_down(place, bounds);
  }
  if (std::ranges::any_of(part.windows, &std::optional<Window>::has_value)) return part;
  throw UserError(
      "--window is for fields on a grid of two axes, so nothing was exported.\n  On a mesh from a "
      "file, leave it out, or use quorra.window in Python.");
}

}  // namespace quorra::api
