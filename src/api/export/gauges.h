#pragma once

#include "api/client/api_client.h"
#include "api/export/map_file.h"

namespace quorra::api {

// The exact percentiles at a field's gauges, in the contents' epoch: [percentile][step][gauge].
std::vector<double> fetch_gauges(ApiClient& client, const Contents& contents,
                                 const study::FieldSpec& field);
// Gives the file each run's values at every gauge.
void fetch_gauge_values(ApiClient& client, const Contents& contents, MapFile& file);

}  // namespace quorra::api
