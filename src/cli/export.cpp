#include <fmt/core.h>

#include "cli/command.h"
#include "cli/operate/original.h"
#include "cli/operate/results.h"
#include "cli/start/started_study.h"
#include "platform/base/readable.h"
#include "study/config/study_file.h"
#include "study/directory/trust.h"

namespace quorra::cli {
namespace {

// Whether the study's maps.nc will do: it is current, or it is all that can be had.
bool keeps_maps_file(const study::StudyDirectory& directory) {
  if (maps_file_is_current(directory)) return true;
  const bool may_be_copy = study::examine_origin(directory.path()) == study::Origin::kMaybeCopy;
  const std::filesystem::path file = api::maps_file(directory);
  if ((!may_be_copy && study::is_owner(directory.path())) || !exists(file)) return false;
  fmt::print(
      stderr, "warning: {} may lack the study's newest runs. It was left as it is, since {}.\n",
      file.string(),
      may_be_copy ? "this may be a copy of the study" : "only the study's owner can write it");
  return true;
}

int export_study(const std::string& path, api::ExportOptions options, bool if_stale) {
  if (if_stale && keeps_maps_file(study::StudyDirectory(path))) return 0;
  const study::StudyDirectory directory = open_original(path);
  if (options.file.empty()) options.file = api::maps_file(directory);
  const auto servers = start_if_stopped(directory);
  const api::Exported done = export_with_progress(directory, study::read_study(directory), options);
  fmt::print("{} holds epoch {}, with {} runs, in {}.\n", options.file.string(), done.epoch,
             done.runs, readable_bytes(done.bytes));
  if (!done.warning.empty()) fmt::print(stderr, "warning: {}\n", done.warning);
  return done.verdict.outside > 0 && !if_stale ? Command::kOutsideStatedError : 0;
}

Command::Action define(CLI::App& app) {
  const auto directory = add_directory_option(app);
  const auto options = std::make_shared<api::ExportOptions>();
  const auto if_stale = std::make_shared<bool>();
  CLI::Option* const file = app.add_option("file", options->file,
                                           "NAME.nc for NetCDF, NAME.tif for GeoTIFF, or NAME.xmf "
                                           "for ParaView (default: the study's maps.nc)");
  CLI::Option* const choices[] = {
      file,
      app.add_flag("--gis", options->for_gis, "Lay NAME.nc out for a GIS: as a raster, or as UGRID")
          ->needs(file),
      app.add_option("--step", options->step, "Only this step, counting from 0")->needs(file),
      app.add_option("--field", options->fields, "Only these fields")
          ->delimiter(',')
          ->allow_extra_args(false),
      app.add_option("--percentile", options->percentiles,
                     "Any percentiles, in place of the study's")
          ->delimiter(',')
          ->allow_extra_args(false),
      app.add_flag("--sampling-error", options->sampling_error,
                   "Also the 95% confidence interval for each true percentile"),
      app.add_flag("--without-values", options->without_values,
                   "Leave out each run's values (keep_values)")
          ->needs(file),
      app.add_option("--exceed", options->thresholds,
                     "Also the probability of exceeding these values")
          ->delimiter(',')
          ->allow_extra_args(false)};
  CLI::Option* const stale =
      app.add_flag("--if-stale", *if_stale, "Do nothing if the study's maps.nc is up to date");
  for (CLI::Option* choice : choices) stale->excludes(choice);
  return [=] { return export_study(*directory, *options, *if_stale); };
}

const Command kExport("export", "Write the newest maps to a file, during or after a study", define);

}  // namespace
}  // namespace quorra::cli
