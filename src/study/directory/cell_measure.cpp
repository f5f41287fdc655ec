#include "study/directory/cell_measure.h"

#include <fmt/format.h>

#include "platform/os/files.h"
#include "study/directory/checksummed.h"
#include "study/directory/spare.h"
#include "study/footprint.h"

namespace quorra::study {
namespace {

std::filesystem::path file_of(const StudyDirectory& directory, const MeshFingerprint& mesh,
                              std::string_view name) {
  return directory.path() / Entry::kMeshes /
         fmt::format("{:016x}.{}", checksum(encode(mesh)), name);
}

}  // namespace

std::vector<std::string> measures_used(const Layout& layout, uint32_t place) {
  std::vector<std::string> used;
  for (const std::string_view name : kCellMeasures) {
    const auto uses = [&](const Source& source) {
      return source.rule.formula && source.rule.total_over.value_or(source.place) == place &&
             std::ranges::count(source.rule.formula->names, name);
    };
    if (std::ranges::any_of(layout.sources, uses) &&
        !std::ranges::count(layout.sources, name, &Source::name) &&
        !std::ranges::count(layout.fields, name, &Field::name)) {
      used.emplace_back(name);
    }
  }
  return used;
}

std::vector<std::string> measures_needed(const Layout& layout, uint32_t place,
                                         const std::optional<MeshFingerprint>& mesh) {
  std::vector<std::string> names = measures_used(layout, place);
  if (!mesh || !takes_footprints(layout, place)) return names;
  for (const std::string_view name : std::span(kCellMeasures).first(mesh->axes.size())) {
    if (!std::ranges::count(names, name)) names.emplace_back(name);
  }
  return names;
}

void store_measure(const StudyDirectory& directory, const MeshFingerprint& mesh,
                   std::string_view name, const CellMeasure& measure) {
  const std::filesystem::path file = file_of(directory, mesh, name);
  const std::string contents = checksummed(measure);
  if (try_read_file(file) != contents) replace_file(file, contents, mode_within(directory.path()));
}

CellMeasure read_measure(const StudyDirectory& directory, uint32_t place, std::string_view name) {
  const std::filesystem::path file =
      file_of(directory, directory.mesh_fingerprints()[place].value_or(MeshFingerprint()), name);
  const std::optional<std::string> contents = read_file(file);
  if (std::optional<Decoder> decoder = if_sound(contents)) return decoder->next<CellMeasure>();
  throw UserError(fmt::format(
      "{} is missing or damaged, so {} is not known. Start the study again on this host, with its "
      "mesh, or copy meshes/ from the host that started it",
      file.string(), name));
}

}  // namespace quorra::study
