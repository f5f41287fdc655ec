// What the formats that are drawn on one mesh have in common: XDMF, and those for a GIS.
// Their readers know no axis but time, so each place on the other axes is a map with its own name.
#pragma once

#include "api/export/map_file.h"
#include "study/config/reference_system.h"

namespace quorra::api {

// Nothing lies between two inputs' indices or runs' ids, or between a number and dry, never or
// unknown.
struct Blending {
  bool of_indices = false;
  std::optional<double> dry_mark;

  bool allows(double a, double b) const {
    return !of_indices && std::isfinite(a - b) && a != dry_mark && b != dry_mark;
  }
};

struct FlatMap {
  std::string name;
  std::string meaning;
  const study::FieldSpec& field;
  const Variable& variable;
  Blending blending;
  size_t index = 0;  // among the variable's maps
};

// Such as depth_p95_lower, or depth_2.5_exceedance.
std::string flat_name(const Contents& contents, const study::FieldSpec& field,
                      const Variable& variable, size_t index);
// Those that are chosen.
std::vector<FlatMap> flat_maps(const Contents& contents);

// Two of those that are the components of the study's `vector`.
struct Arrows {
  std::string name;                  // such as u_v_p50
  std::array<std::string, 2> parts;  // the maps' names
  const study::FieldSpec& field;     // the first
};
// Only medians and means are joined. Two 95th percentiles point north-east wherever the water goes.
std::vector<Arrows> arrows_in(const Contents& contents);

// Leaves only the maps whose names match one of these shell patterns, if there are any, and their
// fields. Throws UserError if a pattern matches none, or two maps have one name.
void choose_maps(Contents& contents, const std::vector<std::string>& patterns);
bool matches_any(const std::vector<std::string>& patterns,
                 const std::string& name);  // or none is given
bool is_chosen(const Contents& contents, const std::string& name);

// Leaves only the fields that can share a file with the first one on the study's own place, or else
// with the first: those on its place, with either one step or the same steps. If the fields were
// `named` by the user, it throws UserError rather than leave one out.
void keep_fields_that_share_axes(Contents& contents, bool named);

// The rest are for contents that have been through that.

inline const study::PlaceSpec& place_in(const Contents& contents) {
  return contents.study.place_of(contents.fields.front());
}
// One that has the file's steps.
const study::FieldSpec& longest_field(const Contents& contents);

// facts_about(), and the lists of runs.
Facts facts_with_runs(const Contents& contents);

[[noreturn]] void refuse_mesh_for_gis(const Contents& contents);
// For a GIS. Throws UserError if the study was stored with one that cannot place its mesh.
std::optional<study::ReferenceSystem> system_of(const study::PlaceSpec& place);

// So many cells of a map are worth a write of their own. For fewer, HDF5 reads and rewrites 64 KiB.
inline constexpr size_t kCellsInWrite = 16 << 10;

// A grid of two axes, as pixels, in its reference system's unit. A node is at its pixel's middle.
struct Raster {
  // Nothing for any other place.
  static std::optional<Raster> of(const study::PlaceSpec& place);

  // Calls `visit` with each part of the block, at one step, that is whole rows or lies in one row.
  struct Stretch {
    size_t step, row, rows, column, columns;
    size_t offset;  // in the block's values
  };
  void for_each_stretch(const Block& block, const std::function<void(Stretch)>& visit) const;
  // For MapFile::chunk_cells(): whole rows, unless they are very long.
  size_t cells_in_write() const;

  std::array<size_t, 2> size;    // x first
  std::array<double, 2> corner;  // the lowest
  std::array<double, 2> spacing;
};

// As both SQL and CSV quote a text.
std::string in_quotes(const std::string& text);

std::vector<double> as_doubles(const study::Field& field, const std::byte* values, size_t count);
// Puts NaN for never. A bound with no limit stays infinite, or the worst case would look dry.
void hide_never(const study::Field& field, std::span<double> numbers);

}  // namespace quorra::api
