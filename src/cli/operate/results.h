// Gets at a study's maps, whether or not it is running. Everything here throws UserError.
#pragma once

#include <nlohmann/json_fwd.hpp>

#include "api/export/export.h"
#include "cluster/roster/node_lock.h"

namespace quorra::cli {

// Whether the ranks' own files prove that writing a stopped study's results would change nothing.
bool results_are_current(const study::StudyDirectory& directory);

// The study by the newest definition that can be had here, without starting its servers.
study::Study newest_study(const study::StudyDirectory& directory);

// Likewise, its model, as /v1/model gives it. Nothing unless a run has counted.
std::optional<nlohmann::json> newest_model(const study::StudyDirectory& directory);

// Likewise, its number of runs, which `quorra extend` may have raised.
uint32_t newest_run_count(const study::StudyDirectory& directory);

struct Results {
  api::Exported maps;
  std::string report;  // for printing; empty if none was written
};

// export_maps(), with a progress bar, and giving up at Ctrl-C. The study's own maps.nc takes its
// report with it, if there is one, or if this is `at_end` of the runs.
Results write_results(const study::StudyDirectory& directory, api::ExportOptions options,
                      bool at_end = false);

// Whether it has a maps.nc, or had one until an edit made that untrue.
bool has_had_maps(const study::StudyDirectory& directory);

// Renames maps.nc and its report, if an edit has made them untrue. Returns whether they are still
// to be written again.
bool set_untrue_results_aside(const study::StudyDirectory& directory);

// While a command holds this lock, the supervisors leave the results of an edit to it.
constexpr char kResultsLock[] = "results";
std::unique_ptr<cluster::NodeLock> take_charge_of_results(const study::StudyDirectory& directory);

}  // namespace quorra::cli
