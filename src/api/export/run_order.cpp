#include "api/export/run_order.h"

#include <algorithm>
#include <numeric>

namespace quorra::api {

RunOrder::RunOrder(std::span<const RunId> manifest)
    : places_(manifest.size()), rows_(manifest.size()) {
  std::iota(places_.begin(), places_.end(), 0);
  std::ranges::sort(places_, {}, [&](uint32_t place) { return manifest[place]; });
  for (const uint32_t place : places_) {
    rows_[place] = ids_.size();
    ids_.push_back(manifest[place]);
  }
}

void RunOrder::write_in_rows(size_t first, size_t runs, ByteView values, const Write& write) const {
  const auto given = std::span(rows_).subspan(first, runs);
  std::vector<uint32_t> rows(given.begin(), given.end());
  std::ranges::sort(rows);
  Bytes stretch;
  for (size_t start = 0, i = 0; i < runs; ++i) {
    const size_t each = values.size() / runs;
    const ByteView run = values.subspan((places_[rows[i]] - first) * each, each);
    stretch.insert(stretch.end(), run.begin(), run.end());
    if (i + 1 < runs && rows[i + 1] == rows[i] + 1) continue;
    write(rows[start], i + 1 - start, stretch.data());
    stretch.clear();
    start = i + 1;
  }
}

}  // namespace quorra::api
