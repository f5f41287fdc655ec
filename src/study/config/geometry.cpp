#include "study/config/geometry.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <numeric>

#include "platform/base/errors.h"
#include "study/config/reference_system.h"
#include "study/time_units.h"

namespace quorra::study {
namespace {

constexpr int64_t kMostCells = int64_t{1} << 40;
constexpr size_t kLongestWkt = 30'000;  // that a GeoTIFF is sure to hold
constexpr char kOwnPlace[] = "mesh";

void check_grid(const TomlTable& table, const MeshSpec& grid, uint64_t cells) {
  const size_t axes = grid.shape.size();
  if (axes < 1 || axes > 3) {
    table.refuse("shape",
                 "must list the cells along one, two or three axes, x first.\n"
                 "  For an unstructured mesh, give mesh.file instead.");
  }
  const std::vector<uint64_t> counts = grid.value_shape();
  if (std::reduce(counts.begin(), counts.end(), 1.0, std::multiplies<double>()) != cells) {
    table.refuse(
        "shape",
        fmt::format("is {}, which does not make the study's {} {}.", fmt::join(grid.shape, " x "),
                    cells, grid.at_nodes ? "nodes.\n  It counts the cells between them" : "cells"));
  }
  const auto finite = [](double x) { return std::isfinite(x); };
  const auto positive = [](double x) { return std::isfinite(x) && x > 0; };
  if (grid.origin.size() != axes || !std::ranges::all_of(grid.origin, finite)) {
    table.refuse("origin", fmt::format("must have {} numbers, like mesh.shape.", axes));
  }
  if (grid.spacing.size() != axes || !std::ranges::all_of(grid.spacing, positive)) {
    table.refuse("spacing", fmt::format("must have {} positive numbers, like mesh.shape.", axes));
  }
}

MeshSpec read_mesh_table(TomlTable table, const Study& study, uint64_t cells, bool at_nodes) {
  MeshSpec mesh{.at_nodes = at_nodes};
  table.get("units", mesh.units);
  table.get("crs", mesh.crs);
  if (mesh.crs.size() >= kLongestWkt) table.refuse("crs", "is too long for a .prj file's text.");
  if (!table.has("units")) mesh.units = units_of_system(mesh.crs).value_or(mesh.units);
  if (table.has("file")) {
    std::string file;
    table.get("file", file);
    mesh.file = study.home / file;
    table.get("part", mesh.part);
    table.get("ids", mesh.ids);
    table.finish();
    return mesh;
  }
  table.get("shape", mesh.shape);
  mesh.origin.assign(mesh.shape.size(), 0);
  mesh.spacing.assign(mesh.shape.size(), 1);
  table.get("origin", mesh.origin);
  table.get("spacing", mesh.spacing);
  table.finish();
  check_grid(table, mesh, cells);
  return mesh;
}

// Nodes with no mesh of their own are those of the study's.
PlaceSpec read_place(const std::string& name, TomlTable& table, TomlTable& top,
                     const Study& study) {
  PlaceSpec place{name};
  const bool at_nodes = table.has("nodes");
  if (table.has("cells") && at_nodes) {
    table.refuse("nodes",
                 "cannot be given together with `cells`.\n  For values on both, put one of them "
                 "under [places].");
  }
  table.get(at_nodes ? "nodes" : "cells", place.cells, 1, kMostCells);
  TomlTable& owner = table.has("mesh") || !at_nodes ? table : top;
  if (owner.has("mesh") && place.cells > 0) {
    place.mesh = read_mesh_table(owner.subtable("mesh"), study, place.cells, at_nodes);
  }
  return place;
}

}  // namespace

std::vector<PlaceSpec> read_places(TomlTable& top, const Study& study) {
  std::vector<PlaceSpec> places = {read_place(kOwnPlace, top, top, study)};
  TomlTable others = top.subtable("places");
  for (const std::string& name : others.keys()) {
    check_name(others, name);
    if (name == kOwnPlace)
      others.refuse(name, "is the name of the study's own place.\n  Choose another.");
    TomlTable table = others.subtable(name);
    places.push_back(read_place(name, table, top, study));
    table.finish({table.has("nodes") ? "nodes" : "cells"});
  }
  return places;
}

TimeSpec read_time_table(TomlTable table, uint32_t steps) {
  TimeSpec time;
  table.get("units", time.units);
  time.units = TimeUnits(time.units).standard;
  if (table.has("times")) {
    table.get("times", time.times);
    table.finish();
    if (time.times.size() != steps) {
      table.refuse("times", fmt::format("lists {} times for {} steps.", time.times.size(), steps));
    }
    const auto finite = [](double x) { return std::isfinite(x); };
    if (!std::ranges::all_of(time.times, finite) ||
        std::ranges::adjacent_find(time.times, std::greater_equal()) != time.times.end()) {
      table.refuse("times", "must be finite, and each later than the one before.");
    }
    time.start = time.times.front();
    return time;
  }
  table.get("start", time.start);
  table.get("step", time.step);
  table.finish({"step"});
  if (time.step <= 0) table.refuse("step", "must be positive.");
  return time;
}

void check_date(const TimeSpec& time, const std::string& file) {
  const std::string date = TimeUnits(time.units).unclear_date;
  if (date.empty()) return;
  throw UserError(fmt::format(
      "{}: time.units counts from \"{}\", which is no date that all programs read alike.\n  The "
      "maps could be shown at the wrong time. Write it as year-month-day, with any zone in\n  "
      "figures: \"hours since 2020-03-31\", or \"hours since 2020-03-31 18:00 +01:00\".",
      file, date));
}

void check_places_and_times(const Study& study, const std::string& file) {
  if (study.time) check_date(*study.time, file);
  for (const std::optional<TimeSpec>& time : study.source_times.of_sources) {
    if (time) check_date(*time, file);
  }
  for (const FieldSpec& field : study.fields) {
    if (!field.derived || !field.derived->is_time()) continue;
    const TimeUnits named(field.units);
    const auto& time = study.source_times.of_sources.at(field.derived->source);
    if (!time || !named.seconds) continue;
    if (const TimeUnits own(time->units); own.seconds && own.seconds != named.seconds) {
      throw UserError(fmt::format(
          "{}: fields.{}.units is \"{}\", but its values are in {}, the units of its source's "
          "[time].\n  Remove it, or give [time] in the units that you want.",
          file, field.name, field.units, own.plain));
    }
  }
  for (const PlaceSpec& place : study.places) {
    if (place.mesh) reference_system(*place.mesh, file);
  }
}

void check_name(const TomlTable& table, const std::string& name) {
  const auto allowed = [](unsigned char c) { return std::isalnum(c) || c == '_' || c == '.'; };
  if (name.empty() || !std::isalpha(static_cast<unsigned char>(name[0])) ||
      !std::ranges::all_of(name, allowed)) {
    table.refuse(name, "is not a usable name.\n  Use a letter, then letters, digits, _ or .");
  }
}

}  // namespace quorra::study
