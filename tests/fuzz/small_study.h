// What the targets of the HTTP API share.
#pragma once

#include "api/service/study_info.h"
#include "study/config/study_file.h"

namespace quorra {

// A study on a grid, with shards that end in the middle of its rows.
inline const api::StudyInfo& small_study() {
  static const api::StudyInfo study_info = [] {
    const study::Study study = study::parse_study(R"(
        name = "small"
        cells = 1050
        steps = 3
        gauges = [7, 900]
        fields.depth = {keep_values = true, tolerance = 0.1}
        mesh.shape = [21, 10, 5]
        parameters.inflow = {distribution = "uniform", min = 1, max = 2}
        runs = {count = 6, concurrency = 3, max_attempts = 2}
        server.ranks = 3)",
                                                  "study.toml", "/");
    return api::StudyInfo(study, study.fresh_layout());
  }();
  return study_info;
}

}  // namespace quorra
