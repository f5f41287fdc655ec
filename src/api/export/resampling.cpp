#include "api/export/resampling.h"

#include "platform/base/errors.h"
#include "study/statement.h"

namespace quorra::api {
namespace {

constexpr uint32_t kNoFace = UINT32_MAX;
constexpr double kMostPixelsAcross = 1 << 22;
// Of a pixel's width. A raster's file may have its coordinates as float32.
constexpr double kLatticeTolerance = 0.02;
// Of the pixels. Cells whose curved sides have been made straight overlap a little.
constexpr double kMostOverlap = 0.01;

// The raster of which each face is one pixel.
std::optional<Raster> lattice_of(const PlanView& view) {
  const auto [low, high] = view.bounds(view.corners);
  const auto [from, to] = view.bounds(view.face(0));
  Raster raster{};
  for (const size_t axis : {0, 1}) {
    const double cells = std::round((high[axis] - low[axis]) / (to[axis] - from[axis]));
    if (cells > kMostPixelsAcross) return std::nullopt;
    const double spacing = raster.spacing[axis] = (high[axis] - low[axis]) / cells;
    raster.size[axis] = size_t(cells);
    raster.corner[axis] = low[axis];
    for (size_t face = 0; face < view.faces(); ++face) {
      const auto [least, most] = view.bounds(view.face(face));
      if (std::round((most[axis] - least[axis]) / spacing) != 1) return std::nullopt;
      if (view.face(face).size() != 4) return std::nullopt;
      for (const uint32_t corner : view.face(face)) {
        const double off = std::remainder((view.points[corner][axis] - low[axis]) / spacing, 1);
        if (std::abs(off) > kLatticeTolerance) return std::nullopt;
      }
    }
  }
  return raster;
}

// Linear within the triangle, if its values can be blended. Otherwise the nearest corner decides.
double between_nodes(const PlanView& view, std::span<const uint32_t> nodes,
                     std::span<const double> values, const Blending& blending, const Point& at) {
  const Point &a = view.points[nodes[0]], &b = view.points[nodes[1]], &c = view.points[nodes[2]];
  const std::array weights = {turn(at, b, c), turn(at, c, a), turn(at, a, b)};
  const auto value_at = [&](size_t corner) { return values[view.node(nodes[corner])]; };
  const double u = value_at(0), v = value_at(1), w = value_at(2);
  const double value = u + (weights[1] * (v - u) + weights[2] * (w - u)) / turn(a, b, c);
  if (blending.allows(u, v) && blending.allows(u, w))
    return std::clamp(value, std::min({u, v, w}), std::max({u, v, w}));
  return value_at(std::ranges::max_element(weights) - weights.begin());
}

}  // namespace

Raster raster_over(const PlanView& view, std::optional<double> resolution) {
  auto [low, high] = view.bounds(view.corners);
  if (view.west) low[0] = *view.west, high[0] = *view.west + 360;
  const double width = high[0] - low[0], height = high[1] - low[1];
  const std::string remedy = fmt::format(
      "\n  Nothing was exported. The mesh measures {:.6g} by {:.6g}, so try --resolution {:g}.",
      width, height, study::rounded_up(std::sqrt(width * height / double(view.faces())) / 2, 1));
  if (!resolution) {
    if (const std::optional<Raster> lattice = lattice_of(view)) return *lattice;
    throw UserError("a GeoTIFF needs a grid of two axes, or else the width of its pixels." +
                    remedy);
  }
  Raster raster{.spacing = {*resolution, *resolution}};
  for (const size_t axis : {0, 1}) {
    const double first = std::floor(low[axis] / *resolution);
    const double pixels = std::ceil(high[axis] / *resolution) - first;
    if (!(pixels <= kMostPixelsAcross))
      throw UserError(fmt::format("--resolution {} makes too many pixels.{}", *resolution, remedy));
    raster.corner[axis] = first * *resolution;
    raster.size[axis] = std::max<size_t>(1, size_t(pixels));
  }
  return raster;
}

Panel::Panel(const PlanView& view, const Raster& raster, size_t first_row, size_t rows)
    : view_(view),
      raster_(raster),
      first_row_(first_row),
      end_row_(first_row + rows),
      faces_(rows * raster.size[0], kNoFace) {
  size_t twice = 0;
  std::vector<double> crossings;
  for (uint32_t face = 0; face < view.faces(); ++face) twice += paint(face, 0, crossings);
  for (uint32_t face = 0; view.west && face < view.faces(); ++face) {
    for (const double turn : {-360, 360}) paint(face, turn, crossings);
  }
  covered_ = faces_.size() - std::ranges::count(faces_, kNoFace);
  if (double(twice) > kMostOverlap * double(covered_)) refuse_overlap();
}

double Panel::y_of(size_t row) const {
  return raster_.corner[1] + (double(raster_.size[1] - row) - 0.5) * raster_.spacing[1];
}

// Both faces of a side find the same crossing, to the bit, so no pixel falls between them.
size_t Panel::paint(uint32_t face, double shift, std::vector<double>& crossings) {
  const std::span<const uint32_t> corners = view_.face(face);
  const auto row_at = [&](double y, double more) {
    const double row = double(raster_.size[1]) - (y - raster_.corner[1]) / raster_.spacing[1];
    return size_t(std::clamp(row + more, double(first_row_), double(end_row_)));
  };
  const auto column_from = [&](double x) {
    const double column = std::ceil((x + shift - raster_.corner[0]) / raster_.spacing[0] - 0.5);
    return size_t(std::clamp(column, 0.0, double(raster_.size[0])));
  };
  const auto [low, high] = view_.bounds(corners);
  if (column_from(low[0]) == column_from(high[0]) && shift != 0) return 0;
  size_t taken = 0;
  for (size_t row = row_at(high[1], 0), end = row_at(low[1], 1); row < end; ++row) {
    const double y = y_of(row);
    crossings.clear();
    for (uint32_t before = corners.back(); const uint32_t corner : corners) {
      Point a = view_.points[std::exchange(before, corner)], b = view_.points[corner];
      if (a[1] > b[1]) std::swap(a, b);
      if (a[1] <= y && y < b[1])
        crossings.push_back(a[0] + (y - a[1]) / (b[1] - a[1]) * (b[0] - a[0]));
    }
    std::ranges::sort(crossings);
    uint32_t* const line = &faces_[(row - first_row_) * raster_.size[0]];
    for (size_t i = 1; i < crossings.size(); i += 2) {
      for (size_t at = column_from(crossings[i - 1]), stop = column_from(crossings[i]); at < stop;
           ++at)
        taken += std::exchange(line[at], face) != kNoFace;
    }
  }
  return taken;
}

void Panel::sample(std::span<const double> values, const Blending& blending, size_t row,
                   std::span<double> pixels) const {
  QUORRA_CHECK(row >= first_row_ && row < end_row_ && pixels.size() == raster_.size[0]);
  const uint32_t* const line = &faces_[(row - first_row_) * pixels.size()];
  const double y = y_of(row);
  for (size_t column = 0; column < pixels.size(); ++column) {
    const uint32_t face = line[column];
    double x = raster_.corner[0] + (double(column) + 0.5) * raster_.spacing[0];
    if (view_.west && view_.at_nodes && face != kNoFace) {
      const auto [low, high] = view_.bounds(view_.face(face));
      x -= 360 * std::round((x - (low[0] + high[0]) / 2) / 360);
    }
    pixels[column] = face == kNoFace ? NAN
                     : view_.at_nodes
                         ? between_nodes(view_, view_.face(face), values, blending, {x, y})
                         : values[view_.cells[face]];
  }
}

}  // namespace quorra::api
