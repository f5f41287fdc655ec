#include "study/config/gauge_keys.h"

#include <fmt/format.h>

#include "study/config/toml_table.h"
#include "study/directory/directory.h"
#include "study/mesh/locating.h"
#include "study/mesh/study_fingerprint.h"

namespace quorra::study {
namespace {

class Meshes {
 public:
  uint64_t operator()(const PlaceSpec& place, const std::vector<double>& point) {
    if (!place.mesh)
      throw UserError("is a point, which needs a [mesh].\n  Add one, or give the cell's id.");
    if (place.mesh->is_grid()) return locate_in_grid(*place.mesh, point);
    return locate_in_mesh(of(place), *place.mesh, point);
  }

  bool has_that_of(const PlaceSpec& place) try {
    if (place.mesh && !place.mesh->is_grid()) of(place);
    return place.mesh.has_value();
  } catch (const UserError&) {
    return false;
  }

 private:
  const Mesh& of(const PlaceSpec& place) try {
    if (!read_.contains(place.name))
      read_[place.name] = read_checked_mesh(*place.mesh, place.cells);
    return read_[place.name];
  } catch (const UserError& error) {
    throw UserError(fmt::format("cannot be placed: {}", error.what()));
  }

  std::map<std::string, Mesh> read_;
};

void read_named(TomlTable table, const PlaceSpec& place, const Locator& locate,
                std::vector<uint64_t>& ids, GaugeLabels& labels) {
  labels = {};
  std::map<uint64_t, std::string> names;
  for (const std::string& name : table.keys()) {
    if (name.empty() || std::ranges::any_of(name, [](unsigned char c) { return c < ' '; }))
      table.refuse(name, "needs a name of one line.");
    uint64_t id = 0;
    if (table.is_list(name)) {
      std::vector<double> point;
      table.get(name, point);
      try {
        id = locate(place, point);
      } catch (const UserError& error) {
        table.refuse(name, error.what());
      }
      labels.points.push_back({place.name, point, id});
    } else {
      table.get(name, id, 0, int64_t(place.cells) - 1);
    }
    if (names.emplace(id, name).second) continue;
    table.refuse(name, fmt::format("has the same id as \"{}\", {}, so they would have one "
                                   "hydrograph.\n  Keep one of them.",
                                   names[id], id));
  }
  ids.clear();
  for (const auto& [id, name] : names) {
    ids.push_back(id);
    labels.names.push_back(name);
  }
}

void read_key(TomlTable& table, const PlaceSpec& place, const Locator& locate,
              std::vector<uint64_t>& ids, GaugeLabels& labels) {
  if (!table.has("gauges")) return;
  table.is_table("gauges") ? read_named(table.subtable("gauges"), place, locate, ids, labels)
                           : table.get("gauges", ids);
  const std::set<uint64_t> distinct(ids.begin(), ids.end());
  ids.assign(distinct.begin(), distinct.end());
  if (ids.empty()) return;
  if (ids.back() >= place.cells) {
    table.refuse("gauges", fmt::format("names cell {}, but cell ids run from 0 to {}.", ids.back(),
                                       place.cells - 1));
  }
}

}  // namespace

Locator locate_by_meshes() { return Meshes(); }

Locator locate_as_recorded(const Layout& layout) {
  return [known = layout.gauge_points](const PlaceSpec& place, const std::vector<double>& point) {
    for (const GaugePoint& one : known) {
      if (one.place == place.name && one.at == point) return one.id;
    }
    throw UserError(
        "is at none of the points with which the study began, and its gauges are fixed.\n  Undo "
        "the edit, or use another --dir for a new study.");
  };
}

Locator locate_as_recorded_and_check(const std::filesystem::path& directory) {
  return [directory, recorded = Locator(), meshes = Meshes()](
             const PlaceSpec& place, const std::vector<double>& point) mutable {
    if (!recorded) recorded = locate_as_recorded(StudyDirectory(directory).layout());
    const uint64_t id = recorded(place, point);
    try {
      if (!meshes.has_that_of(place) || meshes(place, point) == id) return id;
    } catch (const UserError&) {
      // It is outside the mesh now, which has the same remedy.
    }
    throw UserError(
        fmt::format("has the values of the id {0}, which this mesh no longer has at that point.\n  "
                    "Put the mesh back, or give {0} in place of the point.",
                    id));
  };
}

void read_gauges(TomlTable& top, const Locator& locate, Study& study) {
  read_key(top, study.places[0], locate, study.estimator.gauges, study.gauge_labels);
  TomlTable tables = top.subtable("fields");
  // A field has the gauges of what it is derived from, or else the study's, if that is on its
  // place.
  const std::function<void(const std::string&, FieldSpec&)> read_from = [&](const std::string& name,
                                                                            FieldSpec& field) {
    TomlTable table = tables.subtable(name);
    std::string from;
    table.get("from", from);
    const auto source = std::ranges::find(study.sources, from, &Source::name);
    if (source != study.sources.end() && source->place == field.place) read_from(from, field);
    read_key(table, study.place_of(field), locate, field.gauges, field.gauge_labels);
  };
  for (FieldSpec& field : study.fields) {
    if (field.place == 0) {
      field.gauges = study.estimator.gauges;
      field.gauge_labels = study.gauge_labels;
    }
    read_from(field.name, field);
    for (const std::string& name : {std::string("gauge_id"), field.name + "_gauges_id"}) {
      if (field.gauge_labels.names.empty() || !tables.has(name)) continue;
      tables.refuse(name, "would clash with the gauges' ids in the maps.\n  Rename the field.");
    }
  }
}

}  // namespace quorra::study
