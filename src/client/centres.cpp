#include "client/centres.h"

#include <fmt/core.h>

#include <algorithm>
#include <numeric>

#include "client/convert.h"
#include "client/measures.h"

namespace quorra::client {
namespace {

// One rank's share.
struct Part {
  study::Fingerprinter fingerprinter;
  uint64_t axes = 0;
};

Part own_part(const quorra_options& options, std::span<const int64_t> cell_ids, int rank) {
  Part part{.axes = options.axes};
  if (cell_ids.empty() || (!options.centres && options.axes == 0)) return part;
  if (!options.centres || options.axes == 0 || options.axes > study::Fingerprinter::kMostAxes) {
    throw UserError(fmt::format(
        "rank {} gave no usable centres. Give one, two or three coordinates for each cell id",
        rank));
  }
  const DefaultArithmetic arithmetic;
  for (size_t index = 0; index < cell_ids.size(); ++index) {
    if (cell_ids[index] < 0) continue;
    const std::span centre(options.centres + index * options.axes, options.axes);
    if (!std::ranges::all_of(centre, fits<float>)) {
      throw UserError(
          fmt::format("the centre of cell {}, on rank {}, is NaN or huge. Check the mesh",
                      cell_ids[index], rank));
    }
    part.fingerprinter.add(cell_ids[index], centre);
  }
  return part;
}

study::MeshFingerprint join(std::vector<Part> parts, uint64_t cells) {
  std::erase_if(parts, [](const Part& part) { return part.fingerprinter.cells() == 0; });
  const DefaultArithmetic arithmetic;
  study::Fingerprinter whole;
  for (const Part& part : parts) {
    if (part.axes == parts.front().axes) whole.add(part.fingerprinter);
  }
  if (whole.cells() == cells) return whole.finish(parts.front().axes);
  throw UserError(
      "its ranks differ in their centres. Give them on every rank that has cells, with the same "
      "number of coordinates");
}

[[noreturn]] void refuse_as_misplaced(double distance) {
  throw UserError(fmt::format(
      "its mesh is not the study's: its cells lie about {:.2g} from where [mesh] has the same ids, "
      "so its values would be misplaced. If the run renumbers or moves its cells, as with "
      "renumberMesh, make [mesh] from the result, in the solver's units, and start the study again",
      distance));
}

// How far one rank's centres are from the study's.
struct Offsets {
  std::array<double, study::Fingerprinter::kMostAxes> squares{};
  uint64_t cells = 0;
};

void check_offsets(std::span<const Offsets> parts, const study::MeshFingerprint& studys) {
  const DefaultArithmetic arithmetic;
  bool match = true;
  double squared_distance = 0;
  for (size_t axis = 0; axis < studys.axes.size(); ++axis) {
    double squares = 0, cells = 0;
    for (const Offsets& part : parts) squares += part.squares[axis], cells += double(part.cells);
    match = match && std::sqrt(squares / cells) <= studys.axes[axis].tolerance;
    squared_distance += squares / cells;
  }
  if (!match) refuse_as_misplaced(std::sqrt(squared_distance));
}

}  // namespace

std::optional<study::MeshFingerprint> fingerprint_centres(SolverGroup& group,
                                                          const quorra_options& options,
                                                          std::span<const int64_t> cell_ids,
                                                          uint64_t cells) {
  Part part;
  const auto failure = failure_of([&] { part = own_part(options, cell_ids, group.rank()); });
  const bool none_given = group.agree(failure, 0, part.fingerprinter.cells() == 0).ready;
  if (none_given) return std::nullopt;
  const std::vector<Part> parts = group.gather(part);
  std::optional<study::MeshFingerprint> mesh;
  group.agree(failure_of([&] {
    if (group.rank() == 0) mesh = join(parts, cells);
  }));
  return mesh;
}

void check_against_study(const study::MeshFingerprint& mesh, uint32_t place,
                         const study::StudyDirectory& directory) {
  const DefaultArithmetic arithmetic;
  const std::optional<study::MeshFingerprint> studys = directory.mesh_fingerprints()[place];
  const std::optional<double> distance =
      studys ? study::mesh_mismatch(mesh, *studys) : std::nullopt;
  if (distance) refuse_as_misplaced(*distance);
}

std::optional<study::MeshFingerprint> check_footprint_against_study(
    SolverGroup& group, const quorra_options& options, std::span<const int64_t> cell_ids,
    const std::optional<study::MeshFingerprint>& mesh, uint32_t place,
    const std::function<const study::StudyDirectory&()>& directory) {
  std::optional<study::MeshFingerprint> studys;
  group.agree(failure_of([&] {
    if (!mesh) return;
    studys = directory().mesh_fingerprints()[place];
    if (!studys) {
      throw UserError(
          "it gave the centres of a footprint, and the study has no mesh to check them against. "
          "Give the study its mesh, or leave the centres out");
    }
    studys->axes.resize(std::min(studys->axes.size(), mesh->axes.size()));
  }));
  uint64_t axes = studys ? studys->axes.size() : 0;
  group.broadcast(axes);
  if (axes == 0) return std::nullopt;

  Offsets own;
  own.cells = std::ranges::count_if(cell_ids, [](int64_t id) { return id >= 0; });
  for (size_t axis = 0; axis < axes; ++axis) {
    study::CellMeasure whole;
    group.agree(failure_of([&] {
      if (studys) whole = study::read_measure(directory(), place, study::kCellMeasures[axis]);
    }));
    const std::vector<double> expected = own_share(group, whole, cell_ids);
    const DefaultArithmetic arithmetic;
    for (size_t i = 0; i < cell_ids.size(); ++i) {
      if (cell_ids[i] >= 0)
        own.squares[axis] += std::pow(options.centres[i * options.axes + axis] - expected[i], 2);
    }
  }
  const std::vector<Offsets> parts = group.gather(own);
  group.agree(failure_of([&] { studys ? check_offsets(parts, *studys) : void(); }));
  return studys;
}

void check_centres(const study::StudyDirectory& directory, std::string_view place,
                   const double* centres, size_t count, size_t axes) {
  const std::vector<study::Place>& places = directory.layout().places;
  const auto found = std::ranges::find(places, place, &study::Place::name);
  if (found == places.end() || found->cells != count) {
    throw UserError(fmt::format("the study has no place \"{}\" of {} cells", place, count));
  }
  std::vector<int64_t> ids(count);
  std::iota(ids.begin(), ids.end(), 0);
  check_against_study(join({own_part({.centres = centres, .axes = axes}, ids, 0)}, count),
                      found - places.begin(), directory);
}

}  // namespace quorra::client
