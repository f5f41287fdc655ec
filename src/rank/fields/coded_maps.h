#pragma once

#include "rank/fields/asked_maps.h"

namespace quorra::rank {

// The weighted maps of a field that keeps codes. An estimate is that of the bins' centres, and its
// bounds hold wherever each value lies in its bin. Blocks, and throws as KeptScan does.
void fill_maps_from_codes(const study::Layout& layout, const wire::Read& read, KeptScan& scan,
                          std::span<const RunId> manifest, const AskedMaps& maps);

}  // namespace quorra::rank
