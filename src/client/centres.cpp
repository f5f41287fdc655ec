#include "client/centres.h"

#include <fmt/core.h>

#include <algorithm>
#include <cfloat>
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
  double squares_from_previous = 0;  // from the cells whose ids are one lower
  uint64_t cells = 0;
};

// Of one coordinate, over the whole mesh.
struct Spread {
  double from_origin = 0, from_middle = 0;  // mean squares
};

Spread spread_of(std::span<const double> values) {
  const DefaultArithmetic arithmetic;
  const auto count = static_cast<double>(values.size());
  const double middle = std::reduce(values.begin(), values.end()) / count;
  Spread spread;
  for (const double value : values) spread.from_middle += std::pow(value - middle, 2) / count;
  spread.from_origin = spread.from_middle + middle * middle;
  return spread;
}

// A fingerprint allows for a file of six digits, which on a large mesh is several cells. Nothing
// else would catch a footprint that is off by those, so it gets half a cell, and a float's
// rounding. Nodes have no width, and neither has a flat mesh along its normal.
void check_offsets(std::span<const Offsets> parts, const study::MeshFingerprint& studys,
                   std::span<const Spread> spreads) {
  const DefaultArithmetic arithmetic;
  Spread whole;
  for (const Spread& one : spreads)
    whole.from_origin += one.from_origin, whole.from_middle += one.from_middle;
  const double round_off = study::round_off_of_mesh(whole.from_origin, whole.from_middle);
  double cells = 0, from_own = 0, from_previous = 0;
  for (const Offsets& part : parts)
    cells += double(part.cells), from_previous += part.squares_from_previous;
  bool match = true;
  for (size_t axis = 0; axis < studys.axes.size(); ++axis) {
    double squares = 0;
    for (const Offsets& part : parts) squares += part.squares[axis];
    const double tolerance = studys.axes[axis].tolerance, half_a_cell = tolerance - round_off;
    const double allowed = half_a_cell > 1e-4 * round_off
                               ? half_a_cell + FLT_EPSILON * std::sqrt(spreads[axis].from_origin)
                               : tolerance;
    match = match && std::sqrt(squares / cells) <= allowed;
    from_own += squares;
  }
  // That shows ids from 1 among nodes too, and where the cells are smaller than most.
  if (4 * from_previous < from_own) {
    throw UserError(
        "its mesh is not the study's: each of its centres is that of the id before. Count the ids "
        "from 0, and not from 1");
  }
  if (!match) refuse_as_misplaced(std::sqrt(from_own / cells));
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
  uint64_t all_axes = 0;  // of the study's mesh
  group.agree(failure_of([&] {
    if (!mesh) return;
    studys = directory().mesh_fingerprints()[place];
    if (!studys) {
      throw UserError(
          "it gave the centres of a footprint, and the study has no mesh to check them against. "
          "Give the study its mesh, or leave the centres out");
    }
    all_axes = studys->axes.size();
    studys->axes.resize(std::min(studys->axes.size(), mesh->axes.size()));
  }));
  uint64_t axes = studys ? studys->axes.size() : 0;
  group.broadcast(axes);
  if (axes == 0) return std::nullopt;

  Offsets own;
  own.cells = std::ranges::count_if(cell_ids, [](int64_t id) { return id >= 0; });
  std::vector<int64_t> previous_ids(cell_ids.begin(), cell_ids.end());
  for (int64_t& id : previous_ids) id -= id > 0;
  std::vector<Spread> spreads;
  const auto read_axis = [&](size_t axis) {
    study::CellMeasure whole = study::read_measure(directory(), place, study::kCellMeasures[axis]);
    spreads.push_back(spread_of(whole.values));
    return whole;
  };
  for (size_t axis = 0; axis < axes; ++axis) {
    study::CellMeasure whole;
    group.agree(failure_of([&] {
      if (studys) whole = read_axis(axis);
    }));
    const std::vector<double> expected = own_share(group, whole, cell_ids);
    const std::vector<double> previous = own_share(group, whole, previous_ids);
    const DefaultArithmetic arithmetic;
    for (size_t i = 0; i < cell_ids.size(); ++i) {
      if (cell_ids[i] < 0) continue;
      const double given = options.centres[i * options.axes + axis];
      own.squares[axis] += std::pow(given - expected[i], 2);
      own.squares_from_previous += std::pow(given - previous[i], 2);
    }
  }
  const std::vector<Offsets> parts = group.gather(own);
  group.agree(failure_of([&] {
    if (!studys) return;
    for (size_t axis = axes; axis < all_axes; ++axis) read_axis(axis);
    check_offsets(parts, *studys, spreads);
  }));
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
