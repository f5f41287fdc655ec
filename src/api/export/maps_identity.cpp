// Tells whether the study's maps.nc is still up to date. export.h declares these functions.
#include <fmt/format.h>

#include "api/export/export.h"
#include "api/export/file_seal.h"
#include "api/export/hdf5.h"
#include "api/export/map_file.h"
#include "api/service/basis.h"
#include "platform/os/files.h"
#include "study/config/revision.h"

namespace quorra::api {
namespace {

// Raise it whenever the same study would be exported with other values, variables or labels. Every
// older maps.nc is then out of date.
constexpr std::string_view kContentsVersion = "v6-";

// Empty unless the file is sound and whole.
MapsIdentity identity_in_maps_file(const study::StudyDirectory& directory) {
  guard_against_strangers();
  calm_hdf5();
  const std::filesystem::path file = maps_file(directory);
  return has_sound_seal(file) ? netcdf_identity(file) : MapsIdentity();
}

// How `made_from` begins: with all of the study that an edit can make untrue in its maps.
std::string meaning_of(const study::Study& study) {
  Bytes meaning = encode(study.source_times);
  Encoder(meaning).put(basis_of(study).dump());
  for (const study::FieldSpec& field : study.fields) Encoder(meaning).put(field.units);
  return fmt::format("{}{:016x}-", kContentsVersion, checksum(meaning));
}

}  // namespace

bool is_maps_file(const std::filesystem::path& file, const study::StudyDirectory& directory) {
  return std::filesystem::weakly_canonical(file) ==
         std::filesystem::weakly_canonical(maps_file(directory));
}

MapsIdentity identity_of_maps(const study::StudyDirectory& directory, const study::Study& study,
                              const RunSummary& summary, const std::string& bookmark) {
  Bytes sources = encode(summary);
  for (const std::string& text : {directory.id(), study::digest_of(study)})
    Encoder(sources).put(text);
  for (const study::PlaceSpec& place : study.places) {  // a damaged copy gives no positions
    if (place.mesh && !place.mesh->is_grid())
      Encoder(sources).put(checksum(bytes_of(try_read_file(place.mesh->file).value_or(""))));
  }
  return {bookmark, fmt::format("{}{:016x}", meaning_of(study), checksum(sources))};
}

bool maps_file_is(const study::StudyDirectory& directory, const MapsIdentity& identity) {
  return identity_in_maps_file(directory) == identity;
}

bool maps_file_predates(const study::StudyDirectory& directory, const study::Study& study) {
  const std::string made_from = identity_in_maps_file(directory).made_from;
  return made_from.starts_with(kContentsVersion) && !made_from.starts_with(meaning_of(study));
}

bool maps_file_is_of_another_release(const study::StudyDirectory& directory) {
  const std::string made_from = identity_in_maps_file(directory).made_from;
  return !made_from.empty() && !made_from.starts_with(kContentsVersion);
}

}  // namespace quorra::api
