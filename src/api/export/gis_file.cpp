// NetCDF as a GIS reads it: a CF raster for a grid, and UGRID for a mesh of flat cells. The names
// of the time axis and of the reference system are those that QGIS's mesh reader, MDAL, looks for.
#include <fmt/format.h>

#include <map>

#include "api/export/flat_maps.h"
#include "api/export/netcdf_writer.h"
#include "study/config/geometry.h"
#include "study/time_units.h"

namespace quorra::api {
namespace {

constexpr char kCrs[] = "projected_coordinate_system";
constexpr size_t kFacesAtOnce = 1 << 16;

struct DatedUnits {
  std::string text;
  double factor = 1;  // by which times in the study's units are multiplied
};

// CF knows no time without a date. MDAL knows only these four names, and takes all else for hours.
DatedUnits dated(const std::string& text) {
  static const std::map<double, std::string> kNames = {
      {1, "seconds"}, {60, "minutes"}, {3600, "hours"}, {86'400, "days"}};
  const study::TimeUnits units(text);
  if (!units.seconds) {
    fmt::print(stderr,
               "warning: the time's units, \"{}\", are no known length of time, so a GIS will call "
               "them hours.\n",
               text);
    return {text};
  }
  const double unit = kNames.contains(*units.seconds) ? *units.seconds : 1;
  return {fmt::format("{} since {}", kNames.at(unit),
                      units.since.empty() ? "1970-01-01 00:00:00" : units.since),
          *units.seconds / unit};
}

bool is_flat(study::CellType type) {
  return type == study::kTriangle || type == study::kQuad || type == study::kPolygon;
}

// Seen from above.
bool is_clockwise(const study::Mesh& mesh, std::span<const uint32_t> face) {
  const auto along = [&](size_t corner, size_t axis) {
    return mesh.points[size_t{3} * face[corner] + axis] - mesh.points[size_t{3} * face[0] + axis];
  };
  double area = 0;
  for (size_t i = 2; i < face.size(); ++i)
    area += along(i - 1, 0) * along(i, 1) - along(i - 1, 1) * along(i, 0);
  return area < 0;
}

class GisFile final : public NetcdfWriter {
 public:
  GisFile(const std::filesystem::path& path, const Contents& contents)
      : NetcdfWriter(path, Storage::kPlain),
        contents_(contents),
        spec_(*place_in(contents).mesh),
        system_(system_of(place_in(contents))),
        raster_(Raster::of(place_in(contents))) {}

  void describe() {
    put_provenance(contents_, raster_ ? "CF-1.9" : "CF-1.9 UGRID-1.0");
    put_crs();
    raster_ ? put_raster() : put_mesh(*contents_.meshes[contents_.fields.front().place]);
    if (const study::FieldSpec& field = longest_field(contents_); field.steps > 1) {
      const study::TimeSpec time = field.time.value_or(study::TimeSpec());
      study::check_date(time, "nothing was exported");
      const DatedUnits units = dated(time.units);
      const int axis = define_axis("time", field.steps, NC_DOUBLE,
                                   field.time ? "simulated time" : "timestep", units.text);
      put_text(axis, "standard_name", "time");
      fill(axis, field.steps, [&](size_t step) { return units.factor * time.at(step); });
    }
    for (const FlatMap& map : flat_maps(contents_)) define_map(map);
    for (const Arrows& arrows : arrows_in(contents_)) {
      for (const size_t axis : {0, 1}) {  // MDAL joins the two, and drops these words
        put_text(maps_.at(arrows.parts[axis]), "long_name",
                 raster_ ? fmt::format("{}-component of {}", "uv"[axis], arrows.name)
                         : fmt::format("{}, {}-component", arrows.name, "xy"[axis]));
      }
    }
    for (const study::FieldSpec& field : contents_.fields) {
      put_gauges(contents_, field, field.steps > 1 ? "time" : "");
    }
  }

  size_t chunk_cells(size_t all_cells) const override {
    return raster_ ? raster_->cells_in_write() : std::min(all_cells, kCellsInWrite);
  }

  void write(const Block& block, const Variable& variable, size_t index,
             const std::byte* values) override {
    const int map = maps_.at(flat_name(contents_, block.field, variable, index));
    if (!block.field.never) return put_block(map, block, values);
    std::vector<double> numbers = as_doubles(block.field, values, block.steps * block.cells);
    hide_never(block.field, numbers);
    if (type_of(block.field) == NC_DOUBLE) return put_block(map, block, numbers.data());
    // NetCDF would refuse to narrow an infinity.
    put_block(map, block, std::vector<float>(numbers.begin(), numbers.end()).data());
  }

 private:
  // `values` have the map's type. A call of NetCDF's costs as much as writing 10 kB does.
  void put_block(int map, const Block& block, const void* values) {
    const auto put = [&](std::array<size_t, 3> start, std::array<size_t, 3> count, size_t offset) {
      const size_t untimed = block.field.steps == 1;
      const size_t skipped = offset * estimator::value_bytes(block.field.precision);
      check(nc_put_vara(id(), map, &start[untimed], &count[untimed],
                        static_cast<const std::byte*>(values) + skipped));
    };
    if (!raster_) return put({block.first_step, block.first_cell}, {block.steps, block.cells}, 0);
    const size_t width = raster_->size[0];
    if (width > 1 && block.first_cell % width == 0 && block.cells % width == 0) {
      return put({block.first_step, block.first_cell / width, 0},
                 {block.steps, block.cells / width, width}, 0);
    }
    raster_->for_each_stretch(block, [&](Raster::Stretch part) {
      for (size_t i = 0; i < part.rows; ++i) {
        put({part.step, in_file(1, part.row + i), part.column}, {1, 1, part.columns},
            part.offset + i * part.columns);
      }
    });
  }

  // GDAL ignores the coordinates of a single column, and takes its first row for the northmost.
  size_t in_file(size_t axis, size_t index) const {
    return axis == 1 && raster_->size[0] == 1 ? raster_->size[1] - 1 - index : index;
  }

  // GDAL cannot tell the spacing from the coordinates of one row or column. It needs a transform,
  // which it reads only beside a system.
  bool is_thin() const { return raster_ && std::ranges::min(raster_->size) == 1; }

  void put_crs() {
    if (!system_ && !is_thin()) return;
    const int crs = put_grid_mapping(kCrs, system_ ? system_->wkt : R"(LOCAL_CS["unknown"])");
    if (is_thin()) {
      const auto& [size, corner, spacing] = *raster_;
      put_text(crs, "GeoTransform",
               fmt::format("{} {} 0 {} 0 {}", corner[0], spacing[0],
                           corner[1] + size[1] * spacing[1], -spacing[1]));
    }
    if (!system_) return;
    put_text(crs, "grid_mapping_name", system_->grid_mapping.name);
    for (const auto& [name, values] : system_->grid_mapping.parameters)
      check(nc_put_att_double(id(), crs, name.c_str(), NC_DOUBLE, values.size(), values.data()));
    if (system_->epsg == 0) return put_text(crs, "wkt", system_->wkt);
    check(nc_put_att_int(id(), crs, "epsg", NC_INT, 1, &system_->epsg));
    put_text(crs, "EPSG_code", fmt::format("EPSG:{}", system_->epsg));
  }

  int define_coordinate(const std::string& name, const std::string& dimension, size_t axis) {
    constexpr const char* kInDegrees[] = {"degrees_east", "degrees_north"};
    const bool degrees = system_ ? system_->units == "degrees" : spec_.in_degrees();
    const std::string& units = system_ ? system_->units : spec_.units;
    const int variable = define(name, NC_DOUBLE, {dimension}, std::string(1, "xy"[axis]),
                                degrees ? kInDegrees[axis] : units);
    put_text(variable, "standard_name", study::standard_name_of_axis(axis, degrees));
    return variable;
  }

  void put_raster() {
    for (const size_t axis : {1, 0}) {
      const std::string name(1, "xy"[axis]);
      define_dimension(name, raster_->size[axis]);
      fill(define_coordinate(name, name, axis), raster_->size[axis], [&](size_t i) {
        return raster_->corner[axis] + (in_file(axis, i) + 0.5) * raster_->spacing[axis];
      });
      dimensions_.push_back(name);
    }
  }

  void put_mesh(const study::Mesh& mesh) {
    const int topology = define("mesh2d", NC_INT, {}, "topology of the mesh");
    const int two = 2;
    check(nc_put_var_int(id(), topology, &two));
    check(nc_put_att_int(id(), topology, "topology_dimension", NC_INT, 1, &two));
    put_text(topology, "cf_role", "mesh_topology");
    put_text(topology, "node_coordinates", "mesh2d_node_x mesh2d_node_y");
    put_text(topology, "face_node_connectivity", "mesh2d_face_nodes");
    put_text(topology, "face_dimension", "face");

    const size_t nodes = mesh.points.size() / 3;
    define_dimension("node", nodes);
    for (const size_t axis : {0, 1, 2}) {
      const std::string name = fmt::format("mesh2d_node_{}", "xyz"[axis]);
      const int variable =
          axis < 2 ? define_coordinate(name, "node", axis) : define(name, NC_DOUBLE, {"node"}, "z");
      const double scale = axis < 2 && system_ ? system_->scale : 1;
      if (axis < 2 && system_) put_text(variable, "grid_mapping", kCrs);
      fill(variable, nodes, [&](size_t node) { return scale * mesh.points[3 * node + axis]; });
    }
    put_faces(mesh);
    dimensions_ = {spec_.at_nodes ? "node" : "face"};
  }

  void put_faces(const study::Mesh& mesh) {
    const size_t faces = mesh.types.size();
    size_t corners = 0;
    for (size_t face = 0; face < faces; ++face) corners = std::max(corners, mesh.cell(face).size());
    define_dimension("face", faces);
    define_dimension("corner", corners);
    const int variable =
        define("mesh2d_face_nodes", NC_INT, {"face", "corner"}, "each face's nodes, anticlockwise");
    const int none = -1, zero = 0;
    put_text(variable, "cf_role", "face_node_connectivity");
    check(nc_put_att_int(id(), variable, "_FillValue", NC_INT, 1, &none));
    check(nc_put_att_int(id(), variable, "start_index", NC_INT, 1, &zero));
    for (size_t first = 0; first < faces; first += kFacesAtOnce) {
      const size_t start[] = {first, 0}, count[] = {std::min(kFacesAtOnce, faces - first), corners};
      std::vector<int> rows(count[0] * corners, none);
      for (size_t i = 0; i < count[0]; ++i) {
        const std::span<const uint32_t> face = mesh.cell(first + i);
        const auto end = std::ranges::copy(face, rows.begin() + i * corners).out;
        if (is_clockwise(mesh, face)) std::reverse(end - face.size(), end);
      }
      check(nc_put_vara_int(id(), variable, start, count, rows.data()));
    }
  }

  // MDAL shows the long name, and merges the variables that share one. On a mesh, it also takes one
  // with certain words, such as "direction", for half of a vector, and then reads none of the file.
  // Without a long name, it shows the variable's own, and reads nothing into it.
  void define_map(const FlatMap& map) {
    std::vector<std::string> dimensions = dimensions_;
    if (map.field.steps > 1) dimensions.insert(dimensions.begin(), "time");
    const nc_type type = type_of(map.field);
    const int variable = maps_[map.name] =
        define(map.name, type, dimensions, raster_ ? map.name : "", map.variable.units(map.field));
    const double no_data = NAN;
    check(nc_def_var_chunking(id(), variable, NC_CONTIGUOUS, nullptr));
    check(nc_put_att_double(id(), variable, "_FillValue", type, 1, &no_data));
    put_text(variable, "comment", map.meaning + (map.field.never ? "; no data means never" : ""));
    if (system_ || is_thin()) put_text(variable, "grid_mapping", kCrs);
    if (raster_) return;
    put_text(variable, "mesh", "mesh2d");
    put_text(variable, "location", dimensions_[0]);
  }

  const Contents& contents_;
  const study::MeshSpec& spec_;
  const std::optional<study::ReferenceSystem> system_;
  const std::optional<Raster> raster_;
  std::vector<std::string> dimensions_;  // of one map
  std::map<std::string, int> maps_;
};

}  // namespace

std::unique_ptr<MapFile> create_gis_netcdf(const std::filesystem::path& path,
                                           const Contents& contents) {
  const study::FieldSpec& field = contents.fields.front();
  const std::optional<study::Mesh>& mesh = contents.meshes[field.place];
  if (!Raster::of(place_in(contents)) &&
      !(mesh && !mesh->types.empty() && std::ranges::all_of(mesh->types, is_flat))) {
    refuse_mesh_for_gis(contents);
  }
  auto file = std::make_unique<GisFile>(path, contents);
  file->describe();
  return file;
}

}  // namespace quorra::api
