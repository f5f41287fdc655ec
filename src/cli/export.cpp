#include <fmt/core.h>
#include <unistd.h>

#include "api/export/file_seal.h"
#include "api/service/basis.h"
#include "cli/command.h"
#include "cli/operate/original.h"
#include "cli/operate/results.h"
#include "cli/operate/which_runs.h"
#include "cli/report/progress.h"
#include "cli/start/started_study.h"
#include "cluster/roster/assignment.h"
#include "cluster/supervisor/processes.h"
#include "launcher/ending.h"
#include "platform/base/readable.h"
#include "platform/os/files.h"
#include "rank/store/ledger_file.h"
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
    if (is_there(roster.data_dir(rank) / rank::LedgerFile::kName))
      seen.insert(rank.host_config.host);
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
  if (::access(directory.path().c_str(), W_OK) != 0) return "its directory is read-only";
  return has_finished(directory) && ranks_are_out_of_reach(directory)
             ? "the ranks' disks cannot be read from here"
             : "";
}

// For a maps.nc that may be out of date, but is all that can be had.
void make_do_with_maps_file(const study::StudyDirectory& directory, const std::string& why) {
  const std::filesystem::path file = api::maps_file(directory);
  if (!api::has_sound_seal(file)) {
    throw UserError(
        fmt::format("{} is damaged or has been changed, and cannot be written again, since {}.\n  "
                    "Put it back from a "
                    "backup, or let the study's owner give `quorra export` where the study ran.",
                    file.string(), why));
  }
  fmt::print(stderr,
             "warning: {} may lack the study's newest runs or edits. {}It was left as it is, since "
             "{}.\n",
             file.string(),
             api::maps_file_is_of_another_release(directory)
                 ? "Another release of Quorra wrote it, so see the changelog for maps that it got "
                   "wrong. "
                 : "",
             why);
}

void warn_of_unread_weights(const study::StudyDirectory& directory) try {
  const study::Study study = newest_study(directory);
  if (study.weights.sets.empty() ||
      study::parse_study(study.text, directory.study_file(), study.home, std::nullopt,
                         study::locate_as_recorded(directory.layout()))
              .weights.digest == study.weights.digest)
    return;
  fmt::print(stderr,
             "warning: the table in {} has other weights than the study, and than these maps.\n  "
             "To use them, give the study's file to `quorra reweight`, and export again.\n",
             study.home.string());
} catch (const UserError&) {
  // A study does not need its tables' files.
}

int say_what_it_holds(const api::ExportOptions& options, const api::Exported& done) {
  fmt::print("{} holds epoch {}, with {} runs, in {}.\n", options.file.string(), done.epoch,
             done.runs, readable_bytes(done.bytes));
  if (!done.nearest.runs.empty())
    fmt::print("{}", nearest_runs(options.question.nearest, done.nearest));
  if (!done.warning.empty()) fmt::print(stderr, "warning: {}\n", done.warning);
  return done.verdict.outside > 0 ? Command::kOutsideStatedError : 0;
}

api::Exported export_from_archive(const std::filesystem::path& archive,
                                  api::ExportOptions options) {
  api::check_options(options);
  const std::atomic<bool>& stop_requested = cluster::catch_stop_signals();
  Progress progress;
  options.progress = [&](double share) {
    if (stop_requested) throw UserError("interrupted.");
    progress.update(
        share, fmt::format("Writing {}: {:.0f}%", options.file.filename().string(), 100 * share));
  };
  return api::export_archive(archive, options);
}

int export_study(const std::string& path, api::ExportOptions options) {
  const study::StudyDirectory directory = open_original(path);
  if (options.file.empty()) options.file = api::maps_file(directory);
  api::check_options(options);
  const auto servers = start_if_stopped(directory);
  const api::Exported done = write_results(directory, options).maps;
  warn_of_unread_weights(directory);
  return say_what_it_holds(options, done);
}

void export_if_stale(const std::string& path) {
  const study::StudyDirectory directory(path);
  if (results_are_current(directory)) return warn_of_unread_weights(directory);
  const bool has_maps = is_there(api::maps_file(directory));
  if (const std::string why = has_maps ? why_maps_cannot_be_written(directory) : ""; !why.empty())
    return make_do_with_maps_file(directory, why);
  const bool had_finished = has_finished(directory);
  try {
    export_study(path, {});
  } catch (const UserError& error) {
    // An upgrade must not put a finished study's maps out of reach.
    if (!had_finished || cluster::catch_stop_signals() ||
        !api::maps_file_is_of_another_release(directory))
      throw;
    make_do_with_maps_file(directory, fmt::format("`quorra export` fails ({})", error.what()));
  }
}

// These have no gain to measure, and no default. See journal/later-questions.md.
void add_question_options(CLI::App& app, api::Question& question, CLI::Option* file) {
  const auto add = [&](const char* name, auto& value, const char* form, const char* meaning) {
    return app.add_option(name, value, meaning)
        ->type_name(form)
        ->allow_extra_args(false)
        ->needs(file)
        ->group("Questions about fields with keep_values");
  };
  add("--where", question.where, "CONDITION",
      "Use only the runs that meet this condition, such as 'width > 100'");
  add("--expression", question.expressions, "NAME=TEXT",
      "A new field, worked out in each run from this expression");
  add("--total", question.totals, "NAME=TEXT",
      "An expression, added up in each run over the mesh, or over each feature of --at");
  add("--data", question.data, "NAME=FILE",
      "Data for expressions, with a value for each cell: a raster, a .npy file, or "
      "FILE.nc:VARIABLE");
  CLI::Option* const at =
      add("--at", question.at, "FILE",
          "Write a row for each feature (point, line or polygon) of this GIS file");
  add("--gauge", question.gauges, "NAME=X,Y", "Write a row for this point")->excludes(at);
  add("--layer", question.layer, "NAME", "The layer of the --at file, if it has several")
      ->needs(at);
  add("--id", question.id, "COLUMN", "The column that names each feature (default: name, or id)")
      ->needs(at);
  add("--add-up", question.add_up, "FIELD", "Add FIELD_sum, each run's sum over all the features")
      ->delimiter(',')
      ->needs(at);
  add("--low-is-worse", question.low_is_worse, "FIELD",
      "This field's lowest values are its worst, as a freeboard's are")
      ->delimiter(',');
  add("--high-is-worse", question.high_is_worse, "FIELD",
      "This field's highest values are its worst, as a depth's are")
      ->delimiter(',');
  add("--nearest", question.nearest, "MAP",
      "Name the run that is nearest to a map, such as peak_p95");
  app.add_flag("--which-run", question.which_run,
               "Add FIELD_min_run and FIELD_max_run, the runs with each cell's extremes")
      ->needs(file)
      ->group("Questions about fields with keep_values");
  add("--annual-maxima", question.annual_maxima, "COLUMN",
      "Use the worst event of each year. This column of design.table gives the year")
      ->excludes("--which-run", "--nearest");
  app.add_flag("--saltelli", question.saltelli,
               "Add total Sobol' indices, if design.table is a Saltelli design")
      ->needs(file)
      ->excludes("--where", "--annual-maxima")
      ->group("Questions about fields with keep_values");
}

Command::Action define_export(CLI::App& app) {
  const auto directory = add_directory_option(app);
  app.get_option("--dir")->required(false);
  const auto options = std::make_shared<api::ExportOptions>();
  const auto archive = std::make_shared<std::filesystem::path>();
  const auto if_stale = std::make_shared<bool>();
  CLI::Option* const file = app.add_option(
      "file", options->file,
      "NAME.nc for NetCDF, NAME.tif for GeoTIFF, NAME.gpkg "
      "for outlines, NAME.csv for gauges or --at, NAME.html for a browser, or NAME.xmf "
      "for ParaView (default: the study's maps.nc)");
  CLI::Option* const choices[] = {
      file, app.add_option("--from", *archive, "A maps.nc to export, in place of a study"),
      app.add_flag("--gis", options->for_gis, "Lay NAME.nc out for a GIS: as a raster, or as UGRID")
          ->needs(file),
      app.add_option("--resolution", options->resolution,
                     "The width of NAME.tif's pixels, in the units of the mesh's crs"),
      app.add_option("--above", options->levels,
                     "In NAME.gpkg, outline the areas where each --map is above these values")
          ->delimiter(',')
          ->allow_extra_args(false),
      // Gives every run's hydrograph. Off because the file then grows with the runs. Turn it on to
      // plot or check single runs. See journal/plain-options.md.
      app.add_flag("--each-run", options->each_run,
                   "In NAME.csv, write each run's values in place of the percentiles"),
      app.add_option("--step", options->step, "Only this step, counting from 0")->needs(file),
      app.add_option("--window", options->window,
                     "Only the cells of a grid within XMIN,YMIN,XMAX,YMAX")
          ->needs(file)
          ->delimiter(',')
          ->allow_extra_args(false),
      app.add_option("--field", options->fields, "Only these fields")
          ->needs(file)
          ->delimiter(',')
          ->allow_extra_args(false),
      app.add_option("--map", options->maps,
                     "Only the maps of these names, such as peak_p99 or 'peak_p*_upper'")
          ->delimiter(',')
          ->allow_extra_args(false)
          ->needs(file),
      app.add_option("--percentile", options->percentiles,
                     "Write these percentiles, in place of those that the study lists")
          ->needs(file)
          ->delimiter(',')
          ->allow_extra_args(false),
      app.add_flag("--sampling-error", options->sampling_error,
                   "Add the 95% confidence interval for each true percentile"),
      app.add_flag("--without-values", options->without_values,
                   "Leave out each run's values (keep_values and gauges)")
          ->needs(file),
      app.add_option("--exceed", options->thresholds,
                     "Add the probability of exceeding these values")
          ->delimiter(',')
          ->allow_extra_args(false)};
  add_question_options(app, options->question, file);
  CLI::Option* const stale =
      app.add_flag("--if-stale", *if_stale, "Do nothing if the study's maps.nc is up to date");
  for (CLI::Option* choice : choices) stale->excludes(choice);
  const auto only_check = std::make_shared<bool>();
  app.add_flag("--only-check", *only_check)->group("");  // for a dataset that outlives its study
  return [=] {
    if (!archive->empty() && *only_check) {
      if (api::has_sound_seal(*archive)) return 0;
      throw UserError(
          fmt::format("{} is damaged, has been changed, or is not a study's maps.nc.\n  "
                      "xarray.open_dataset reads it unchecked.",
                      archive->string()));
    }
    if (!archive->empty() && options->file.empty())
      throw UserError(
          "--from needs a file to write.\n  An example is `quorra export --from maps.nc "
          "peak.tif`.");
    if (!archive->empty())
      return say_what_it_holds(*options, export_from_archive(*archive, *options));
    if (directory->empty()) throw UserError("--dir is required.\n  Or give a maps.nc with --from.");
    if (*if_stale) {
      export_if_stale(*directory);
      return 0;
    }
    if (!*only_check) return export_study(*directory, *options);
    const std::filesystem::path maps = api::maps_file(study::StudyDirectory(*directory));
    if (api::has_sound_seal(maps)) return 0;
    throw UserError(fmt::format(
        "{} is damaged or has been changed.\n  Open the study again, which writes it afresh.",
        maps.string()));
  };
}

const Command kExport("export", "Write the newest maps to a file, during or after a study",
                      define_export);

// For the Python package, which cannot read the ledger itself.
const Command kBasis("basis", "", [](CLI::App& app) -> Command::Action {
  return [path = add_directory_option(app)] {
    const study::StudyDirectory directory(*path);
    nlohmann::json basis = api::basis_of(newest_study(directory));
    basis["study"] = fmt::format("{} {}", directory.id(), directory.timeline());
    fmt::print("{}\n", basis.dump());
    return 0;
  };
});

}  // namespace
}  // namespace quorra::cli
