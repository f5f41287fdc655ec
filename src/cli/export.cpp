#include <fmt/core.h>

#include "cli/command.h"
#include "cli/operate/results.h"
#include "platform/base/readable.h"
#include "study/config/study_file.h"

namespace quorra::cli {
namespace {

int export_study(study::StudyDirectory directory, api::ExportOptions options, bool if_stale) {
  if (if_stale && maps_file_is_current(directory)) return 0;
  if (options.file.empty()) options.file = api::maps_file(directory);
  const auto servers = start_if_stopped(directory);
  const api::Exported done = export_with_progress(directory, study::read_study(directory), options);
  fmt::print("{} holds epoch {}, with {} runs, in {}.\n", options.file.string(), done.epoch,
             done.runs, readable_bytes(done.bytes));
  if (!done.warning.empty()) fmt::print(stderr, "warning: {}\n", done.warning);
  return 0;
}

Command::Action define(CLI::App& app) {
  const auto directory = add_directory_option(app);
  const auto options = std::make_shared<api::ExportOptions>();
  const auto if_stale = std::make_shared<bool>();
  CLI::Option* const choices[] = {
      app.add_option("file", options->file,
                     "NAME.nc for NetCDF, or NAME.xmf for ParaView (default: the study's maps.nc)"),
      app.add_option("--field", options->fields, "Only these fields")
          ->delimiter(',')
          ->allow_extra_args(false),
      app.add_option("--percentile", options->percentiles,
                     "Any percentiles, in place of the study's")
          ->delimiter(',')
          ->allow_extra_args(false),
      app.add_option("--exceed", options->thresholds,
                     "Also the probability of exceeding these values")
          ->delimiter(',')
          ->allow_extra_args(false)};
  CLI::Option* const stale =
      app.add_flag("--if-stale", *if_stale, "Do nothing if the study's maps.nc is up to date");
  for (CLI::Option* choice : choices) stale->excludes(choice);
  return [=] { return export_study(study::StudyDirectory(*directory), *options, *if_stale); };
}

const Command kExport("export", "Write the newest maps to a file, during or after a study", define);

}  // namespace
}  // namespace quorra::cli
