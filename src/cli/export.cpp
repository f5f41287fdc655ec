#include <fmt/core.h>

#include "api/client/access.h"
#include "api/client/definition.h"
#include "api/export/file_seal.h"
#include "cli/command.h"
#include "cli/operate/original.h"
#include "cli/operate/results.h"
#include "cli/start/started_study.h"
#include "cluster/roster/assignment.h"
#include "launcher/ending.h"
#include "platform/base/readable.h"
#include "platform/os/files.h"
#include "study/config/study_file.h"
#include "study/directory/trust.h"

namespace quorra::cli {
namespace {

// Whether half of the hosts, or more, keep their ranks' data where this machine cannot see it.
bool ranks_are_out_of_reach(const study::StudyDirectory& directory) {
  const cluster::Roster roster(directory);
  std::set<std::string> hosts, seen;
  for (const cluster::NodeSpec& rank : cluster::active(roster, cluster::Role::kRank)) {
    hosts.insert(rank.host_config.host);
    if (is_there(roster.data_dir(rank))) seen.insert(rank.host_config.host);
  }
  return 2 * seen.size() <= hosts.size() && !is_running(directory);
}

// Whether its maps were written at its end, and it was stopped, since it was last started from
// here. A host that was left behind must not pass its old maps off as the study's.
bool has_finished(const study::StudyDirectory& directory) {
  return launcher::has_final_maps(directory.path()) &&
         cluster::Roster(directory).mode().kind == cluster::ServerMode::Kind::kDown;
}

// Empty if it can be.
std::string why_maps_cannot_be_written(const study::StudyDirectory& directory) {
  if (study::examine_origin(directory.path()) == study::Origin::kMaybeCopy)
    return "this may be a copy of the study";
  if (!study::is_owner(directory.path())) return "only the study's owner can write it";
  return has_finished(directory) && ranks_are_out_of_reach(directory)
             ? "the ranks' disks cannot be read from here"
             : "";
}

// Whether the study's maps.nc will do: it is current, or it is all that can be had.
bool keeps_maps_file(const study::StudyDirectory& directory) {
  if (maps_file_is_current(directory)) return true;
  const std::filesystem::path file = api::maps_file(directory);
  const std::string why = is_there(file) ? why_maps_cannot_be_written(directory) : "";
  if (why.empty()) return false;
  if (!api::has_sound_seal(file)) {
    throw UserError(
        fmt::format("{} is damaged or has been changed, and cannot be written again, since {}.\n  "
                    "Put it back from a "
                    "backup, or let the study's owner give `quorra export` where the study ran.",
                    file.string(), why));
  }
  fmt::print(stderr,
             "warning: {} may lack the study's newest runs. It was left as it is, since {}.\n",
             file.string(), why);
  return true;
}

bool has_unread_weights(const study::StudyDirectory& directory, const study::Study& study) try {
  return !study.weights.sets.empty() &&
         study::parse_study(study.text, directory.study_file(), study.home, std::nullopt,
                            study::locate_as_recorded(directory.layout()))
                 .weights.digest != study.weights.digest;
} catch (const UserError&) {
  return false;  // a study does not need its tables' files
}

int export_study(const std::string& path, api::ExportOptions options, bool if_stale) {
  if (if_stale && keeps_maps_file(study::StudyDirectory(path))) return 0;
  const study::StudyDirectory directory = open_original(path);
  const bool is_the_studys = options.file.empty();
  if (is_the_studys) options.file = api::maps_file(directory);
  api::check_options(options);
  const auto servers = start_if_stopped(directory);
  api::ApiClient api(api::api_access(directory));
  const study::Study study = api::published_study(api, directory);
  const api::Exported done = export_with_progress(directory, study, options);
  if (has_unread_weights(directory, study)) {
    fmt::print(stderr,
               "warning: the table in {} has other weights than the study, and than these maps.\n  "
               "To use them, give the study's file to `quorra reweight`, and export again.\n",
               study.home.string());
  }
  if (is_the_studys && done.is_final) launcher::note_final_maps(directory.path());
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
                                           "NAME.nc for NetCDF, NAME.tif for GeoTIFF, NAME.gpkg "
                                           "for outlines, NAME.csv for the gauges, or NAME.xmf "
                                           "for ParaView (default: the study's maps.nc)");
  CLI::Option* const choices[] = {
      file,
      app.add_flag("--gis", options->for_gis, "Lay NAME.nc out for a GIS: as a raster, or as UGRID")
          ->needs(file),
      app.add_option("--resolution", options->resolution,
                     "The width of NAME.tif's pixels, in the units of the mesh's crs"),
      app.add_option("--above", options->levels, "Outline where each --map is above these values")
          ->delimiter(',')
          ->allow_extra_args(false),
      // Gives every run's hydrograph; there is no gain to measure. Off because the file then grows
      // with the runs. Turn it on to plot or check single runs. No journal entry is about this
      // option; journal/solvers-meshes-and-gauges.md is about gauges.
      app.add_flag("--each-run", options->each_run,
                   "In NAME.csv, each run's values in place of the percentiles"),
      app.add_option("--step", options->step, "Only this step, counting from 0")->needs(file),
      app.add_option("--field", options->fields, "Only these fields")
          ->delimiter(',')
          ->allow_extra_args(false),
      app.add_option("--map", options->maps,
                     "Only the maps of these names, such as peak_p99 or 'peak_p*_upper'")
          ->delimiter(',')
          ->allow_extra_args(false)
          ->needs(file),
      app.add_option("--percentile", options->percentiles,
                     "Any percentiles, in place of the study's")
          ->delimiter(',')
          ->allow_extra_args(false),
      app.add_flag("--sampling-error", options->sampling_error,
                   "Also the 95% confidence interval for each true percentile"),
      app.add_flag("--without-values", options->without_values,
                   "Leave out each run's values (keep_values and gauges)")
          ->needs(file),
      app.add_option("--exceed", options->thresholds,
                     "Also the probability of exceeding these values")
          ->delimiter(',')
          ->allow_extra_args(false)};
  CLI::Option* const stale =
      app.add_flag("--if-stale", *if_stale, "Do nothing if the study's maps.nc is up to date");
  for (CLI::Option* choice : choices) stale->excludes(choice);
  const auto only_check = std::make_shared<bool>();
  app.add_flag("--only-check", *only_check)->group("");  // for a dataset that outlives its study
  return [=] {
    if (!*only_check) return export_study(*directory, *options, *if_stale);
    const std::filesystem::path maps = api::maps_file(study::StudyDirectory(*directory));
    if (api::has_sound_seal(maps)) return 0;
    throw UserError(fmt::format(
        "{} is damaged or has been changed.\n  Open the study again, which writes it afresh.",
        maps.string()));
  };
}

const Command kExport("export", "Write the newest maps to a file, during or after a study", define);

}  // namespace
}  // namespace quorra::cli
