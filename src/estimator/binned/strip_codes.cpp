#include "estimator/binned/strip_codes.h"

#include <cmath>

#include "platform/base/leb128.h"

namespace quorra::estimator::binned {

KeptCells kept_cells_of(const Spec& spec) {
  // It decides which series are sampled, so it is part of the format.
  constexpr size_t kUsualBytesPerSeries = 128;
  return {spec.options, spec.precision, kUsualBytesPerSeries};
}

void check_kept_values(ByteView values, Precision precision) {
  for (size_t at = 0; at < values.size(); at += value_bytes(precision)) {
    const bool is_finite = precision == Precision::kFloat64
                               ? std::isfinite(load<double>(&values[at]))
                               : std::isfinite(load<float>(&values[at]));
    if (!is_finite) throw CorruptData("a gauge or a sampled series has a value that is not finite");
  }
}

StripCodes::StripCodes(ByteView bytes, uint32_t cells, uint32_t step, size_t kept_cells,
                       Precision precision) {
  Leb128Cursor cursor(bytes);
  const auto encoding = load<uint8_t>(cursor.take(1).data());
  const uint8_t flags =
      (step > 0 ? kHasChanges : 0) | (precision == Precision::kFloat64 ? kHasEscapes : 0);
  if ((encoding & ~flags) != kInBlocks)
    throw CorruptData("a strip's encoding is unknown, or is not one for its field and step");
  has_changes = encoding & kHasChanges;
  kept = cursor.take(kept_cells * value_bytes(precision));
  check_kept_values(kept, precision);
  size_t used = 1 + kept.size();
  if (encoding & kHasEscapes) {
    escapes = cursor.take(load<uint16_t>(cursor.take(sizeof(uint16_t)).data()) * kEscapeBytes);
    used += sizeof(uint16_t) + escapes.size();
  }
  for (size_t i = 0, next = 0; i < escape_count(); ++i) {
    const auto [cell, code] = escape(i);
    if (cell < next || cell >= cells || code == static_cast<int32_t>(code))
      throw CorruptData("a strip has an escape that is out of place");
    next = cell + 1;
  }
  blocks = bytes.subspan(used);
}

}  // namespace quorra::estimator::binned
