// Each map of each step is a dataset of its own, because ParaView's readers mishandle hyperslabs.
#include <fmt/format.h>
#include <hdf5.h>

#include <cstring>
#include <map>
#include <pugixml.hpp>
#include <sstream>

#include "api/export/map_file.h"

namespace quorra::api {
namespace {

// An HDF5 object, open for as long as this lives.
class Handle {
 public:
  Handle(hid_t id) : id_(check(id)) {}
  Handle(const Handle&) = delete;
  ~Handle() {
    if (id_ >= 0) H5Idec_ref(id_);
  }

  static hid_t check(hid_t result) {
    if (result < 0) throw std::runtime_error(errno ? std::strerror(errno) : "HDF5 failed");
    return result;
  }
  operator hid_t() const { return id_; }
  hid_t release() { return std::exchange(id_, -1); }

 private:
  hid_t id_;
};

// Such as depth_p95_lower, or depth_2.5_exceedance.
std::string map_name(const Contents& contents, const study::FieldSpec& field,
                     const Variable& variable, size_t index) {
  if (!variable.axis()) return field.name + variable.suffix;
  const char* prefix = variable.kind == estimator::Statistic::Kind::kPercentile ? "p" : "";
  return fmt::format("{}_{}{}{}", field.name, prefix,
                     contents.arguments(field, variable.kind)[index], variable.suffix);
}

void for_each_map(const Contents& contents,
                  const std::function<void(const std::string&, const study::FieldSpec&,
                                           const Variable&)>& visit) {
  for (const study::FieldSpec& field : contents.fields) {
    for (const Variable& variable : kVariables) {
      for (size_t i = 0; i < contents.count(field, variable.kind); ++i) {
        visit(map_name(contents, field, variable, i), field, variable);
      }
    }
  }
}

// Always three axes, z first. A flat grid is one cell thick, and a study with no mesh is a row.
struct Grid {
  explicit Grid(const study::Study& study) {
    cells[2] = study.places[0].cells;
    if (!study.places[0].mesh || !study.places[0].mesh->is_grid()) return;
    spacing.fill(std::ranges::min(study.places[0].mesh->spacing));
    for (size_t axis = 0; axis < study.places[0].mesh->shape.size(); ++axis) {
      cells[2 - axis] = study.places[0].mesh->shape[axis];
      origin[2 - axis] = study.places[0].mesh->origin[axis];
      spacing[2 - axis] = study.places[0].mesh->spacing[axis];
    }
  }

  std::array<hsize_t, 3> cells = {1, 1, 1};
  std::array<double, 3> origin = {0, 0, 0};
  std::array<double, 3> spacing = {1, 1, 1};
};

std::vector<hsize_t> map_shape(const Contents& contents) {
  if (contents.meshes[0]) return {contents.study.places[0].cells};
  const Grid grid(contents.study);
  return {grid.cells.begin(), grid.cells.end()};
}

// XDMF's "Mixed" topology.
std::vector<int64_t> topology_of(const study::Mesh& mesh) {
  static const std::map<study::CellType, int> kXdmfTypes = {
      {study::kVertex, 1},     {study::kLine, 2},  {study::kPolygon, 3},
      {study::kTriangle, 4},   {study::kQuad, 5},  {study::kTetrahedron, 6},
      {study::kPyramid, 7},    {study::kWedge, 8}, {study::kHexahedron, 9},
      {study::kPolyhedron, 16}};
  std::vector<int64_t> topology;
  for (size_t id = 0; id < mesh.types.size(); ++id) {
    const study::CellType type = mesh.types[id];
    topology.push_back(kXdmfTypes.at(type));
    if (type == study::kVertex || type == study::kLine || type == study::kPolygon)
      topology.push_back(mesh.cell(id).size());
    topology.insert(topology.end(), mesh.cell(id).begin(), mesh.cell(id).end());
  }
  return topology;
}

hid_t type_of(const study::FieldSpec& field) {
  return field.precision == estimator::Precision::kFloat64 ? H5T_NATIVE_DOUBLE : H5T_NATIVE_FLOAT;
}

// Adds consecutive cells to the selection in a space of any shape, as a few boxes.
void select_cells(hid_t space, const std::vector<hsize_t>& shape, hsize_t first, hsize_t end) {
  Handle::check(H5Sselect_none(space));
  while (first < end) {
    std::vector<hsize_t> start(shape.size());
    std::vector<hsize_t> count(shape.size(), 1);
    hsize_t taken = 1;
    hsize_t pitch = 1;
    for (size_t axis = shape.size(); axis-- > 0; pitch *= shape[axis]) {
      start[axis] = first / pitch % shape[axis];
      if (taken < pitch || end - first < pitch) continue;
      count[axis] = std::min(shape[axis] - start[axis], (end - first) / pitch);
      taken = count[axis] * pitch;
    }
    Handle::check(
        H5Sselect_hyperslab(space, H5S_SELECT_OR, start.data(), nullptr, count.data(), nullptr));
    first += taken;
  }
}

class XdmfArrays final : public MapFile {
 public:
  XdmfArrays(const std::filesystem::path& path, const Contents& contents)
      : contents_(contents),
        shape_(map_shape(contents)),
        file_(H5Fcreate(path.c_str(), H5F_ACC_TRUNC, H5P_DEFAULT, H5P_DEFAULT)) {
    Handle::check(H5Pset_create_intermediate_group(with_groups_, true));
    put("planned_runs", H5T_NATIVE_UINT32, {}, &contents.planned_runs);
    put_runs("", contents.manifest, contents.parameters);
    put_runs("failed_", contents.failed, contents.failed_parameters);
    if (const auto& mesh = contents.meshes[0]) {
      const std::vector<int64_t> topology = topology_of(*mesh);
      put("mesh/topology", H5T_NATIVE_INT64, {topology.size()}, topology.data());
      put("mesh/points", H5T_NATIVE_DOUBLE, {mesh->points.size() / 3, 3}, mesh->points.data());
    }
    for_each_map(contents,
                 [&](const std::string& name, const study::FieldSpec& field, const Variable&) {
                   for (uint32_t step = 0; step < contents.study.steps; ++step) {
                     put(fmt::format("maps/{}/{}", name, step), type_of(field), shape_, nullptr);
                   }
                 });
  }

  void write(const Block& block, const Variable& variable, size_t index,
             const std::byte* values) override {
    const std::string name = map_name(contents_, block.field, variable, index);
    const hsize_t cells = block.cells;
    const Handle in_memory = H5Screate_simple(1, &cells, nullptr);
    const Handle in_file = H5Screate_simple(shape_.size(), shape_.data(), nullptr);
    select_cells(in_file, shape_, block.first_cell, block.first_cell + cells);
    for (size_t i = 0; i < block.steps; ++i) {
      const std::string path = fmt::format("maps/{}/{}", name, block.first_step + i);
      Handle dataset = H5Dopen2(file_, path.c_str(), H5P_DEFAULT);
      Handle::check(H5Dwrite(dataset, type_of(block.field), in_memory, in_file, H5P_DEFAULT,
                             values + i * cells * estimator::value_bytes(block.field.precision)));
      Handle::check(H5Dclose(dataset.release()));
    }
  }

  void close() override { Handle::check(H5Fclose(file_.release())); }

 private:
  void put(const std::string& name, hid_t type, const std::vector<hsize_t>& shape,
           const void* values) {
    const Handle space = H5Screate_simple(shape.size(), shape.data(), nullptr);
    Handle dataset =
        H5Dcreate2(file_, name.c_str(), type, space, with_groups_, H5P_DEFAULT, H5P_DEFAULT);
    if (values) Handle::check(H5Dwrite(dataset, type, H5S_ALL, H5S_ALL, H5P_DEFAULT, values));
    Handle::check(H5Dclose(dataset.release()));
  }

  void put_runs(const std::string& prefix, const std::vector<RunId>& ids,
                const study::ParameterTable& table) {
    put(prefix + "run", H5T_NATIVE_UINT32, {ids.size()}, ids.data());
    const Handle text_type = H5Tcopy(H5T_C_S1);
    Handle::check(H5Tset_size(text_type, H5T_VARIABLE));
    for (size_t column = 0; column < table.names.size(); ++column) {
      const std::string name = prefix + "parameter_" + table.names[column];
      if (const auto numbers = table.numbers(column)) {
        put(name, H5T_NATIVE_DOUBLE, {numbers->size()}, numbers->data());
      } else {
        std::vector<const char*> texts;
        for (const auto& row : table.rows) texts.push_back(row[column].c_str());
        put(name, text_type, {texts.size()}, texts.data());
      }
    }
  }

  const Contents& contents_;
  const std::vector<hsize_t> shape_;
  Handle file_;
  const Handle with_groups_ = H5Pcreate(H5P_LINK_CREATE);
};

pugi::xml_node add(pugi::xml_node parent, const char* element,
                   const std::vector<std::pair<const char*, std::string>>& attributes,
                   const std::string& text = {}) {
  pugi::xml_node node = parent.append_child(element);
  for (const auto& [name, value] : attributes) node.append_attribute(name) = value.c_str();
  if (!text.empty()) node.text() = text.c_str();
  return node;
}

std::string spaced(const auto& numbers) { return fmt::to_string(fmt::join(numbers, " ")); }

void add_array(pugi::xml_node parent, const std::string& source, const std::vector<hsize_t>& shape,
               const char* type, size_t bytes) {
  add(parent, "DataItem",
      {{"Format", "HDF"},
       {"Dimensions", spaced(shape)},
       {"NumberType", type},
       {"Precision", std::to_string(bytes)}},
      source);
}

void add_mesh(pugi::xml_node grid, const study::Mesh& mesh, const std::string& file) {
  add_array(
      add(grid, "Topology",
          {{"TopologyType", "Mixed"}, {"NumberOfElements", std::to_string(mesh.types.size())}}),
      file + ":/mesh/topology", {topology_of(mesh).size()}, "Int", 8);
  add_array(add(grid, "Geometry", {{"GeometryType", "XYZ"}}), file + ":/mesh/points",
            {mesh.points.size() / 3, 3}, "Float", 8);
}

void add_grid(pugi::xml_node node, const Grid& grid) {
  const auto [nz, ny, nx] = grid.cells;
  add(node, "Topology",
      {{"TopologyType", "3DCoRectMesh"},
       {"Dimensions", spaced(std::array{nz + 1, ny + 1, nx + 1})}});
  const pugi::xml_node geometry = add(node, "Geometry", {{"GeometryType", "ORIGIN_DXDYDZ"}});
  for (const auto& numbers : {grid.origin, grid.spacing}) {
    add(geometry, "DataItem",
        {{"Format", "XML"}, {"Dimensions", "3"}, {"NumberType", "Float"}, {"Precision", "8"}},
        spaced(numbers));
  }
}

}  // namespace

std::unique_ptr<MapFile> create_xdmf_arrays(const std::filesystem::path& path,
                                            const Contents& contents) {
  return std::make_unique<XdmfArrays>(path, contents);
}

std::string xdmf_text(const Contents& contents, const std::string& arrays_file) {
  const study::Study& study = contents.study;
  pugi::xml_document document;
  const pugi::xml_node domain = add(add(document, "Xdmf", {{"Version", "3.0"}}), "Domain", {});
  const auto inform = [&](const char* name, const auto& value) {
    add(domain, "Information", {{"Name", name}, {"Value", fmt::to_string(value)}});
  };
  inform("epoch", contents.epoch);
  inform("runs", contents.manifest.size());
  inform("planned_runs", contents.planned_runs);
  if (const std::string warning = warning_about(contents); !warning.empty())
    inform("warning", warning);
  if (!contents.error_statement.empty()) {
    inform("stated_error", contents.error_statement);
    inform("stated_error_verdict", contents.verdict.text);
  }
  pugi::xml_node series =
      add(domain, "Grid",
          {{"Name", study.name}, {"GridType", "Collection"}, {"CollectionType", "Temporal"}});

  pugi::xml_document scratch;
  const pugi::xml_node bare = add(scratch, "Grid", {{"Name", study.name}, {"GridType", "Uniform"}});
  contents.meshes[0] ? add_mesh(bare, *contents.meshes[0], arrays_file)
                     : add_grid(bare, Grid(study));
  for (uint32_t step = 0; step < study.steps; ++step) {
    const pugi::xml_node grid = series.append_copy(bare);
    add(grid, "Time", {{"Value", fmt::to_string(study.time.value_or(study::TimeSpec()).at(step))}});
    for_each_map(contents, [&](const std::string& name, const study::FieldSpec& field,
                               const Variable& variable) {
      const pugi::xml_node map = add(grid, "Attribute", {{"Name", name}, {"Center", "Cell"}});
      add_array(map, fmt::format("{}:/maps/{}/{}", arrays_file, name, step), map_shape(contents),
                "Float", estimator::value_bytes(field.precision));
      add(map, "Information", {{"Name", "units"}, {"Value", variable.units(field)}});
    });
  }
  std::ostringstream text;
  document.save(text, " ");
  return text.str();
}

}  // namespace quorra::api
