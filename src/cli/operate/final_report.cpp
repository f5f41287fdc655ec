#include "cli/operate/final_report.h"

#include <fmt/format.h>

#include "cli/operate/how_far_off.h"
#include "cli/operate/pilot.h"
#include "cli/operate/which_runs.h"
#include "cli/report/summary.h"
#include "cli/report/table.h"
#include "launcher/ending.h"
#include "launcher/files/model_guard.h"
#include "platform/os/files.h"
#include "study/directory/spare.h"

namespace quorra::cli {
namespace {

using nlohmann::json;

constexpr size_t kMostFailuresPrinted = 20;

std::string failures(json failed, size_t most) {
  if (failed.empty()) return "";
  const size_t count = failed.size();
  if (count > most) failed.erase(failed.begin() + most, failed.end());
  return fmt::format(
      "{} failed on every attempt. The maps leave them out, which biases the percentiles if\n"
      "failure depends on the parameters. Their logs are in runs/; --retry-failed tries again.\n"
      "{}{}\n",
      count == 1 ? "1 run" : fmt::format("{} runs", count), readable_runs(failed, "  "),
      count > most ? "  ... report.txt lists them all.\n" : "");
}

std::string unchecked_meshes(const json& counts) {
  if (counts.value("without_centres", 0) == 0) return "";
  return fmt::format(
      "The order of the cells was not checked for {} of the {} counted runs, because they gave no "
      "centres of the study's mesh.",
      shown(counts["without_centres"]), shown(counts["committed"]));
}

// Also keeps the samples from which they follow, so that the study can serve as a pilot.
std::string warnings_of_samples(api::ApiClient& api, const study::StudyDirectory& directory) try {
  const json status = api.get("/v1/status");
  if (status["serving"] != true || status["committed"] == 0) return "";
  const FieldSamples samples = sample_fields(directory, status, false);
  keep_samples(directory, samples);
  return readable_warnings(outlook_of(api, directory.layout(), status, samples));
} catch (const api::ApiError&) {
  return "";  // advice is not worth the loss of the report
}

std::string last_line(const api::MapsIdentity& maps) {
  return fmt::format("This describes the maps with bookmark {} and made_from {}.\n", maps.bookmark,
                     maps.made_from);
}

bool report_says(const study::StudyDirectory& directory, std::string_view words) {
  const std::optional<std::string> report = try_read_file(directory.path() / study::Entry::kReport);
  return report && report->find(words) != std::string::npos;
}

}  // namespace

bool has_report(const study::StudyDirectory& directory) {
  return report_says(directory, " runs counted, ") ||
         is_there(outdated(directory, study::Entry::kReport));
}

bool has_stale_report(const study::StudyDirectory& directory, const api::MapsIdentity& maps) {
  return has_report(directory) && !report_says(directory, last_line(maps));
}

std::string write_report(api::ApiClient& api, const study::StudyDirectory& directory,
                         const api::Exported& exported) {
  const std::optional<launcher::Ending> ending = launcher::read_ending(directory.path());
  const api::Verdict& verdict = exported.verdict;
  const bool kept = verdict.outside == 0;
  const json failed = api.get("/v1/runs?state=failed")["runs"];
  const json counts = api.get("/v1/attempts")["runs"];
  const json model = api.get("/v1/model");
  launcher::note_model(directory.path(), model);
  std::string tolerances = exported.tolerance_verdict;
  using enum launcher::Ending::Outcome;
  if (counts["total"] < exported.runs_in_file && counts["committed"] > 0 && ending &&
      (ending->outcome == kComplete || ending->outcome == kSomeFailed)) {
    tolerances +=
        fmt::format(" So the study stopped at {} of its {} runs. To go on, lower a tolerance.",
                    shown(counts["total"]), exported.runs_in_file);
  }
  const std::string accuracy =
      counts["committed"] == 0
          ? ""
          : paragraph(verdict.statement) + paragraph(kept ? verdict.text : "") +
                paragraph(unchecked_meshes(counts)) + readable_accuracy(exported.accuracy);
  const std::string errors = how_far_off(exported.errors) + which_runs(exported.notable_runs) +
                             warnings_of_samples(api, directory);
  const std::string caveats =
      exported.accuracy.is_object() ? exported.accuracy.value("warning", "") : "";
  const std::string warnings = paragraph(kept ? "" : "WARNING: " + verdict.text) +
                               paragraph(caveats.empty() ? "" : "WARNING: " + caveats);
  const auto report = [&](size_t most_failures) {
    return fmt::format(
        "{}{}: {} of {} runs counted, {} resubmitted, {} failed.\n\n{}{}{}{}{}{}", warnings,
        directory.identity().name, shown(counts["committed"]), shown(counts["total"]),
        shown(counts["resubmitted"]), failed.size(), errors, failures(failed, most_failures),
        paragraph(tolerances), paragraph(model.at("statement").get<std::string>()),
        ending ? paragraph(ending->remarks) + paragraph(ending->core_time) : "", accuracy);
  };
  replace_file(directory.path() / study::Entry::kReport,
               report(SIZE_MAX) + "\n" + last_line(exported.identity),
               study::mode_within(directory.path()));
  return report(kMostFailuresPrinted);
}

}  // namespace quorra::cli
