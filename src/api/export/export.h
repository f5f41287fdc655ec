// Writes one epoch's maps to a file, as docs/guide/results.md describes.
#pragma once

#include <filesystem>
#include <functional>
#include <nlohmann/json.hpp>
#include <optional>

#include "api/export/map_errors.h"
#include "api/export/notable_runs.h"
#include "api/export/questions/question.h"
#include "study/directory/directory.h"

namespace quorra::api {

struct ExportOptions {
  // Its ending gives the format. XDMF has an .h5 file beside it.
  std::filesystem::path file;
  // --gis lets GDAL and QGIS read the maps, in about the same time: 2.5 s for 2.2. Off because
  // scripts select by `cell`. Turn it on for a GIS. See journal/gis-files.md.
  bool for_gis = false;              // lays a NetCDF file out as a raster, or as UGRID
  std::optional<uint32_t> step;      // empty: all
  std::optional<double> resolution;  // of a GeoTIFF; empty: each cell is a pixel
  std::vector<double> window;        // the least x and y, and the greatest; empty: all
  std::vector<double> levels;        // of outlines
  std::vector<std::string> fields;   // empty: all
  std::vector<std::string> maps;     // shell patterns for the names of flat maps; empty: all
  std::vector<double> percentiles;   // empty: the study's
  std::vector<double>
      thresholds;  // for maps of the probability of exceeding each, besides the study's
  // --sampling-error: study::FieldSpec::sampling_error has its gain, and why it is off. Turn it on
  // if one export needs the intervals. See journal/sampling-error.md.
  bool sampling_error = false;  // for every field, and not only those that ask for it
  bool without_values = false;  // leaves out those of keep_values and of the gauges
  bool each_run = false;        // in a CSV file, in place of the percentiles
  bool with_errors = false;     // fills Exported::errors and notable_runs, for a report
  bool only_nearest = false;    // fills Exported::nearest, and writes no file
  bool only_report = false;     // fills all that a report needs, and writes no file
  Question question;
  // Gets the share that is done, from one thread at a time. May throw, to give the export up.
  std::function<void(double)> progress;
  // Asked often while an answer is late, from any thread. Gives a reason to stop waiting for good,
  // or an empty string. Must not throw.
  std::function<std::string()> why_give_up = [] { return std::string(); };
};

// The error of one epoch's maps, as /v1/accuracy gives it.
struct Verdict {
  std::string statement;
  std::string text;      // whether they keep it; empty unless it was chosen in advance
  uint64_t outside = 0;  // how many percentiles of cells and steps miss it
};

// What an export says of the runs beyond its manifest. This can change without a new epoch, since
// runs can fail or be added.
struct RunSummary {
  uint32_t planned_runs = 0;
  std::vector<RunId> failed;        // ascending
  std::vector<uint32_t> uncounted;  // how many of each scenario's the intervals allow for
  QUORRA_FIELDS(planned_runs, failed, uncounted)
};

// All that decides what an export of the whole study holds.
struct MapsIdentity {
  // Of the entry that began the epoch. A study that goes back to a backup reaches its number again.
  std::string bookmark;
  std::string made_from;  // the version of an export's contents, and digests of the rest
  bool operator==(const MapsIdentity&) const = default;
};
// `study` must be of the ledger's definition.
MapsIdentity identity_of_maps(const study::StudyDirectory& directory, const study::Study& study,
                              const RunSummary& summary, const std::string& bookmark);

struct Exported {
  MapsIdentity identity;
  std::optional<study::Cache> definition;  // the ledger's
  uint32_t runs_in_file = 0;               // its runs.count
  Epoch epoch = 0;
  size_t runs = 0;
  bool is_final = false;  // it has all of the study, and every run has ended
  uint64_t bytes = 0;
  std::string warning;  // the file's own
  Verdict verdict;
  std::string tolerance_verdict;  // empty if no field has a tolerance
  nlohmann::json accuracy;        // from /v1/accuracy
  std::vector<MapErrors> errors;
  std::vector<NotableRuns> notable_runs;
  NearRuns nearest;  // to the question's map
};

// Throws UserError if the options suit no study. It is quick, and needs no servers.
void check_options(const ExportOptions& options);

// Exports the newest epoch by the ledger's definition, in bounded memory, and begins again if that
// is edited meanwhile. If it throws UserError, it leaves no new file behind, and any old one as it
// was.
Exported export_maps(const study::StudyDirectory& directory, const ExportOptions& options);

// What it throws if the file's disk has too little free to begin.
class NoRoom : public UserError {
  using UserError::UserError;
};

// The room that the study's own maps.nc needs in the end. With footprints, it is the least.
uint64_t maps_file_bytes(const study::Study& study, const study::Layout& layout);

// As export_maps(), from a NetCDF export, such as maps.nc, without its study. Only the file's own
// maps can be had.
Exported export_archive(const std::filesystem::path& archive, const ExportOptions& options);

// Where `quorra run` leaves the maps.
inline std::filesystem::path maps_file(const study::StudyDirectory& directory) {
  return directory.path() / study::Entry::kMaps;
}

// Whether `file` is that, by any name.
bool is_maps_file(const std::filesystem::path& file, const study::StudyDirectory& directory);

// Whether maps_file() is sound, has every field and percentile, and is of this identity.
bool maps_file_is(const study::StudyDirectory& directory, const MapsIdentity& identity);

// Whether it is this release's, and an edit has since changed its numbers, units or times.
bool maps_file_predates(const study::StudyDirectory& directory, const study::Study& study);

// Whether it was written by a release whose exports held something else.
bool maps_file_is_of_another_release(const study::StudyDirectory& directory);

}  // namespace quorra::api
