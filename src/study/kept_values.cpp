#include "study/kept_values.h"

#include <fmt/format.h>

#include "platform/base/readable.h"

namespace quorra::study {
namespace {

// A study may go beyond either of these, but not both.
constexpr double kLargestShare = 0.01;
constexpr double kMostBytes = 10e9;

// One copy's.
struct Kept {
  std::string fields;
  double bytes = 0;
  double share = 0;  // of what the solvers send
};

Kept kept_of(const Layout& layout, uint32_t runs) {
  std::vector<std::string> names;
  for (const Field& field : layout.fields) {
    if (field.keep_values) names.push_back(field.name);
  }
  double sent = 0;
  for (const Source& source : layout.sources) {
    if (!source.is_sent()) continue;
    const std::optional<uint32_t> own = layout.kept_as(source);
    const size_t width = own ? value_bytes(layout.fields[*own].precision) : sizeof(float);
    sent += double(layout.places[source.place].cells) * source.steps * double(width);
  }
  const auto run = double(layout.kept_bytes({0, layout.shards()}));
  return {fmt::to_string(fmt::join(names, ", ")), run * runs, run / sent};
}

}  // namespace

std::string kept_values_statement(const Layout& layout, uint32_t runs) {
  const Kept kept = kept_of(layout, runs);
  if (kept.fields.empty()) return "";
  return fmt::format(
      "Every run's values of {} are stored (keep_values): {} of each run, which is {:.3g}% of what "
      "its solver sends. With {} runs, that is {} in each replica, and again in maps.nc.",
      kept.fields, readable_bytes(kept.bytes / runs), 100 * kept.share, runs,
      readable_bytes(kept.bytes));
}

std::string why_too_many_kept_values(const Layout& layout, uint32_t runs) {
  const Kept kept = kept_of(layout, runs);
  if (kept.share <= kLargestShare || kept.bytes <= kMostBytes) return "";
  return fmt::format(
      "with {} runs, keep_values would store {} of {}, which is {:.3g}% of what the solvers send. "
      "Quorra stores at most {:g}% or {}, whichever is more.\n  Keep a smaller field, such as a "
      "peak or a wall, or give this one gauges.",
      runs, readable_bytes(kept.bytes), kept.fields, 100 * kept.share, 100 * kLargestShare,
      readable_bytes(kMostBytes));
}

}  // namespace quorra::study
