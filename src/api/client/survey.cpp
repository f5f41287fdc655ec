#include "api/client/survey.h"

#include <fmt/format.h>

#include <cmath>
#include <numbers>
#include <utility>

#include "api/client/api_client.h"
#include "api/client/decoding.h"

namespace quorra::api {
namespace {

constexpr uint64_t kStretches = 64;
constexpr uint64_t kFewestCellsSurveyed = 256;
constexpr uint64_t kSeriesInAnswer = 1 << 16;

struct CellStretch {
  uint64_t first, count;
};

uint64_t parts_needed(uint64_t whole, uint64_t part) { return (whole + part - 1) / part; }

// One in each equal part of the mesh. Their offsets differ, or on a grid they might be one column.
std::vector<CellStretch> stretches_among(uint64_t cells, uint64_t wanted) {
  const uint64_t count = wanted == cells ? parts_needed(cells, kSeriesInAnswer) : kStretches;
  std::vector<CellStretch> stretches;
  for (uint64_t i = 0; i < count; ++i) {
    const uint64_t first = i * cells / count, room = (i + 1) * cells / count - first;
    const uint64_t length = std::min(room, parts_needed(wanted, count));
    const double offset = std::fmod((double(i) + 0.5) * std::numbers::phi, 1);
    stretches.push_back({first + uint64_t(offset * double(room - length + 1)), length});
  }
  return stretches;
}

}  // namespace

nlohmann::json Survey::read(const study::Layout& layout, const study::Field& field,
                            const Source& source, const Visitor& visit) const try {
  const uint64_t cells = layout.places[field.place].cells;
  const uint64_t wanted =
      std::min(std::max(most_series / field.steps, kFewestCellsSurveyed), cells);
  const uint64_t stride =
      std::min<uint64_t>(parts_needed(wanted * field.steps, most_series), field.steps);
  size_t requests = 0;
  const size_t width = estimator::value_bytes(field.precision);
  std::vector<double> figures(statistics.size() * planes.size());
  nlohmann::json header;
  std::vector<CellStretch> stretches = stretches_among(cells, wanted);
  // A small mesh is asked for whole, since each request takes longer than its cells do.
  std::vector<bool> is_passed_over;
  if (cells * parts_needed(field.steps, stride) <= kSeriesInAnswer) {
    is_passed_over.assign(cells, true);
    for (const auto [first, count] : std::exchange(stretches, {{0, cells}}))
      std::fill_n(is_passed_over.begin() + ptrdiff_t(first), count, false);
  }
  for (const auto [first, count] : stretches) {
    const uint64_t span = stride * parts_needed(kSeriesInAnswer, count);
    for (uint64_t step = stride / 2; step < field.steps; step += span) {
      const uint64_t end = std::min<uint64_t>(step + span, field.steps);
      if (requests++ % parts != part) continue;
      const uint64_t steps = parts_needed(end - step, stride);
      const std::string body = source(fmt::format(
          "/v1/maps/{}?manifest=digest&statistics={}&planes={}&steps={}:{}:{}&cells={}:{}{}",
          field.name, fmt::join(statistics, ","), fmt::join(planes, ","), step, end, stride, first,
          first + count, query));
      const ByteView values =
          read_map(bytes_of(body), {{"dtype", estimator::name_of(field.precision)},
                                    {"shape", {statistics.size(), planes.size(), steps, count}}});
      header = nlohmann::json::parse(Decoder(bytes_of(body)).next<std::string>());
      for (uint64_t series = 0; series < steps * count; ++series) {
        if (!is_passed_over.empty() && is_passed_over[series % count]) continue;
        for (size_t layer = 0; layer < figures.size(); ++layer) {
          Decoder value(values.subspan((layer * steps * count + series) * width, width));
          figures[layer] = width == sizeof(float) ? value.next<float>() : value.next<double>();
        }
        visit(first + series % count, uint32_t(step + series / count * stride), figures);
      }
    }
  }
  return header;
} catch (const CorruptData& fault) {
  throw ApiError::bad_answer("/v1/maps", fault.what());
}

}  // namespace quorra::api
