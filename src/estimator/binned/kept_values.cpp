#include "estimator/binned/kept_values.h"

#include "estimator/binned/summary_bytes.h"

namespace quorra::estimator::binned {

Bytes kept_values(const History& history, uint32_t step, const StripFormat& format, ByteView dry) {
  const size_t cells = format.kept_in(history.strip, step).size(), run_bytes = cells * dry.size();
  if (cells == 0) return {};
  const ByteView stored = SummaryPieces::of(history.summaries[step]).kept;
  if (stored.size() % run_bytes != 0 || stored.size() / run_bytes > history.counted)
    throw CorruptData("a summary's kept values do not fit it");
  check_kept_values(stored, format.precision);
  Bytes values(stored.begin(), stored.end());
  for (size_t run = 0; run < history.wet.size(); ++run) {
    if (history.wet[run].codes[step].empty()) continue;
    const size_t start = (size_t{history.counted} + history.wet[run].place) * run_bytes;
    while (values.size() < start) values.insert(values.end(), dry.begin(), dry.end());
    const ByteView own = format.codes(history, run, step, cells).kept;
    values.insert(values.end(), own.begin(), own.end());
  }
  return values;
}

std::vector<KeptSeries> kept_series(const History& history, uint32_t step,
                                    const StripFormat& format, ByteView dry, uint64_t first_cell,
                                    uint64_t end_cell) {
  const std::vector<uint32_t> cells = format.kept_in(history.strip, step);
  const Bytes values = kept_values(history, step, format, dry);
  std::vector<KeptSeries> found;
  for (size_t i = 0; i < cells.size(); ++i) {
    const uint64_t cell = history.strip.first_cell + cells[i];
    if (cell < first_cell || cell >= end_cell) continue;
    KeptSeries& series = found.emplace_back(KeptSeries{.cell = cell});
    for (size_t run = 0; run < size_t{history.counted} + history.later; ++run) {
      const size_t at = (run * cells.size() + i) * dry.size();
      const std::byte* const value = at < values.size() ? &values[at] : dry.data();
      series.values.push_back(format.precision == Precision::kFloat64 ? load<double>(value)
                                                                      : load<float>(value));
    }
  }
  return found;
}

}  // namespace quorra::estimator::binned
