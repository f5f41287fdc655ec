// Outlines as a GeoPackage, which is an SQLite database: a table for each map, with a row for each
// polygon of each step and level.
#include <fmt/format.h>
#include <sqlite3.h>

#include "api/export/destination.h"
#include "api/export/draft_vfs.h"
#include "api/export/outlines.h"
#include "api/export/whole_maps.h"
#include "platform/base/errors.h"
#include "platform/os/held_folder.h"
#include "study/dry_value.h"
#include "study/mesh/measuring.h"

namespace quorra::api {
namespace {

constexpr int32_t kNoSystem = -1, kOwnSystem = 100'000;

// The application's id spells GPKG. The standard requires the first three tables, and their rows.
constexpr char kTables[] = R"(
PRAGMA journal_mode = OFF;
PRAGMA application_id = 0x47504B47;
PRAGMA user_version = 10200;
BEGIN;
CREATE TABLE gpkg_spatial_ref_sys (
  srs_name TEXT NOT NULL, srs_id INTEGER NOT NULL PRIMARY KEY, organization TEXT NOT NULL,
  organization_coordsys_id INTEGER NOT NULL, definition TEXT NOT NULL, description TEXT);
CREATE TABLE gpkg_contents (
  table_name TEXT NOT NULL PRIMARY KEY, data_type TEXT NOT NULL, identifier TEXT UNIQUE,
  description TEXT DEFAULT '',
  last_change DATETIME NOT NULL DEFAULT (strftime('%Y-%m-%dT%H:%M:%fZ','now')),
  min_x DOUBLE, min_y DOUBLE, max_x DOUBLE, max_y DOUBLE,
  srs_id INTEGER REFERENCES gpkg_spatial_ref_sys (srs_id));
CREATE TABLE gpkg_geometry_columns (
  table_name TEXT NOT NULL UNIQUE REFERENCES gpkg_contents (table_name), column_name TEXT NOT NULL,
  geometry_type_name TEXT NOT NULL, srs_id INTEGER NOT NULL REFERENCES gpkg_spatial_ref_sys (srs_id),
  z TINYINT NOT NULL, m TINYINT NOT NULL, PRIMARY KEY (table_name, column_name));
INSERT INTO gpkg_spatial_ref_sys VALUES
  ('Undefined Cartesian SRS', -1, 'NONE', -1, 'undefined', NULL),
  ('Undefined geographic SRS', 0, 'NONE', 0, 'undefined', NULL);
CREATE TABLE study (fid INTEGER PRIMARY KEY AUTOINCREMENT NOT NULL, name TEXT, value TEXT);
INSERT INTO gpkg_contents (table_name, data_type, identifier) VALUES ('study', 'attributes', 'study');
)";

constexpr char kLayerColumns[] =
    "(fid INTEGER PRIMARY KEY AUTOINCREMENT NOT NULL, geom POLYGON, above DOUBLE, step MEDIUMINT, "
    "time DOUBLE, area DOUBLE";

class Database {
 public:
  explicit Database(const std::filesystem::path& draft) {
    sqlite3* opened = nullptr;
    const int status = sqlite3_open_v2(draft.c_str(), &opened, SQLITE_OPEN_READWRITE, draft_vfs());
    database_.reset(opened);
    check(status);
  }

  void run_all(const char* sql) {
    check(sqlite3_exec(database_.get(), sql, nullptr, nullptr, nullptr));
  }

  // One statement, with a value for each question mark.
  void run(const std::string& sql, const auto&... values) {
    if (sql != last_sql_) {
      sqlite3_stmt* prepared = nullptr;
      check(sqlite3_prepare_v2(database_.get(), sql.c_str(), -1, &prepared, nullptr));
      last_.reset(prepared);
      last_sql_ = sql;
    }
    int index = 0;
    (check(bind(++index, values)), ...);
    sqlite3_step(last_.get());
    check(sqlite3_reset(last_.get()));
  }

 private:
  void check(int status) const {
    if (status == SQLITE_IOERR) throw std::runtime_error(error_text());
    if (status != SQLITE_OK) throw std::runtime_error(sqlite3_errmsg(database_.get()));
  }
  // NaN becomes NULL, and a whole number stays one in a column of those.
  int bind(int index, double number) { return sqlite3_bind_double(last_.get(), index, number); }
  int bind(int index, std::string_view text) {
    return sqlite3_bind_text64(last_.get(), index, text.data(), text.size(), nullptr, SQLITE_UTF8);
  }
  int bind(int index, const Bytes& blob) {
    return sqlite3_bind_blob64(last_.get(), index, blob.data(), blob.size(), nullptr);
  }

  std::unique_ptr<sqlite3, decltype(&sqlite3_close)> database_{nullptr, sqlite3_close};
  std::unique_ptr<sqlite3_stmt, decltype(&sqlite3_finalize)> last_{nullptr, sqlite3_finalize};
  std::string last_sql_;
};

// A GeoPackage's header, and then well-known binary.
Bytes geometry_of(const Polygon& polygon, int32_t system) {
  constexpr uint8_t kVersion = 0, kLittleEndian = 1;
  constexpr uint32_t kPolygon = 3;
  Bytes bytes;
  const auto put = [&](auto... numbers) { (Encoder(bytes).put(numbers), ...); };
  put(uint8_t{'G'}, uint8_t{'P'}, kVersion, kLittleEndian, system);
  put(kLittleEndian, kPolygon, uint32_t(polygon.size()));
  for (const Ring& ring : polygon) {
    put(uint32_t(ring.size() + 1));
    for (const auto& [x, y] : ring) put(x, y);
    put(ring[0][0], ring[0][1]);
  }
  return bytes;
}

class GeopackageFile final : public WholeMaps {
 public:
  GeopackageFile(const std::filesystem::path& path, const Contents& contents)
      : WholeMaps(contents), outliner_(PlanView::of(contents)), database_(path) {
    database_.run_all(kTables);
    add_system(*study::reference_system({.units = "degrees", .crs = "EPSG:4326"}, "PROJ"));
    if (const auto system = system_of(place_in(contents)))
      system_ = add_system(*system), scale_ = system->scale;
  }

  void close() override {
    for (const FlatMap& map : flat_maps(contents())) add_layer(map);
    for (const auto& [name, text] : facts_with_runs(contents()))
      database_.run("INSERT INTO study VALUES (NULL, ?, ?)", name, text);
    const study::MeshSpec& mesh = *place_in(contents()).mesh;
    database_.run("INSERT INTO study VALUES (NULL, 'area_units', ?)",
                  (mesh.in_degrees() ? "m" : mesh.units) + "2");
    database_.run_all("COMMIT");
  }

 private:
  int32_t add_system(const study::ReferenceSystem& system) {
    const int32_t id = system.epsg > 0 ? system.epsg : kOwnSystem;
    database_.run("INSERT OR IGNORE INTO gpkg_spatial_ref_sys VALUES (?, ?, ?, ?, ?, NULL)",
                  system.epsg > 0 ? fmt::format("EPSG:{}", id) : "The study's", id,
                  system.epsg > 0 ? "EPSG" : "NONE", id, system.wkt);
    return id;
  }

  // An empty layer says that nothing is above the level. A moment may be NaN because all is dry.
  static void require_values(const FlatMap& map, const std::vector<double>& values) {
    const estimator::Option needs = about(map.variable.kind).needs;
    if (needs == estimator::Option::kMoments || needs == estimator::Option::kSensitivity ||
        !std::ranges::all_of(values, [](double value) { return std::isnan(value); }))
      return;
    throw UserError(fmt::format(
        "{} has no values, so its outline would show no flood. Nothing was exported.\n  {}",
        map.name,
        needs == estimator::Option::kRates ? "The counted runs' rates add up to too little. Choose "
                                             "a longer period, or wait for more runs."
                                           : "No run that gives it one has counted."));
  }

  double area_of(Polygon polygon) const {
    double area = 0;
    for (Ring& ring : polygon) {
      for (Point& point : ring)
        point = study::flattened(point[0] / scale_, point[1] / scale_, *place_in(contents()).mesh);
      area += signed_area(ring);
    }
    return area;
  }

  void add_layer(const FlatMap& map) {
    const std::string table = in_quotes(map.name);
    database_.run_all(fmt::format("CREATE TABLE {} {})", table, kLayerColumns).c_str());
    database_.run(
        "INSERT INTO gpkg_contents (table_name, data_type, identifier, description, srs_id) "
        "VALUES (?1, 'features', ?1, ?2, ?3)",
        map.name, map.meaning, system_);
    database_.run("INSERT INTO gpkg_geometry_columns VALUES (?, 'geom', 'POLYGON', ?, 0, 0)",
                  map.name, system_);
    const std::string insert = fmt::format("INSERT INTO {} VALUES (NULL, ?, ?, ?, ?, ?)", table);
    const bool is_single = map.field.precision == estimator::Precision::kFloat32;
    size_t unknown = 0;
    for (uint32_t step = 0; step < map.field.steps; ++step) {
      std::vector<double> values = read(map, step);
      require_values(map, values);
      if (map.variable.of_change || map.blending.dry_mark)
        unknown += std::ranges::count_if(values, [](double value) { return std::isnan(value); });
      if (map.blending.dry_mark && study::Absence(contents().layout, map.field).stored_mark < 0)
        std::ranges::replace(values, *map.blending.dry_mark, -double{INFINITY});
      const double time = map.field.time ? map.field.time->at(step) : NAN;
      for (const double level : contents().options.levels) {
        // A float32's 0.3 is not above 0.3.
        for (const Polygon& polygon :
             outliner_.above(values, map.blending, is_single ? float(level) : level)) {
          database_.run(insert, geometry_of(polygon, system_), level,
                        contents().first_step(map.field) + step, time, area_of(polygon));
        }
      }
    }
    if (unknown == 0) return;
    fmt::print(stderr,
               "warning: the outline of {} leaves out {} values that are unknown, since some runs "
               "are dry there. They may be flooded: outline the depth too.\n",
               map.name, unknown);
  }

  const Outliner outliner_;
  Database database_;
  int32_t system_ = kNoSystem;
  double scale_ = 1;  // by which the outlines' points differ from the mesh's
};

}  // namespace

// A GIS adds tables of its own that hold nothing of the user's, such as indices.
std::optional<ForeignTables> foreign_tables(const std::filesystem::path& file) {
  const std::string query = fmt::format(
      "SELECT name, sql GLOB '* {0},*' FROM sqlite_master WHERE type IN ('table', 'view') "
      "AND name NOT GLOB 'gpkg_*' AND name NOT GLOB 'sqlite_*' AND name NOT GLOB 'rtree_*' "
      "AND sql NOT GLOB '* {0})' "
      "AND sql NOT GLOB 'CREATE TABLE study (fid * NOT NULL, name TEXT, value TEXT)'",
      kLayerColumns);
  ForeignTables tables;
  const auto add = [](void* found, int, char** row, char**) {
    auto& [added, has_added_columns] = *static_cast<ForeignTables*>(found);
    *row[1] == '1' ? void(has_added_columns = true) : added.push_back(row[0]);
    return 0;
  };
  sqlite3* database = nullptr;
  const bool is_read =
      sqlite3_open_v2(reach(file).c_str(), &database, SQLITE_OPEN_READONLY, nullptr) == SQLITE_OK &&
      sqlite3_exec(database, query.c_str(), add, &tables, nullptr) == SQLITE_OK;
  sqlite3_close(database);
  return is_read ? std::optional(tables) : std::nullopt;
}

std::unique_ptr<MapFile> create_geopackage(const std::filesystem::path& path,
                                           const Contents& contents) {
  return std::make_unique<GeopackageFile>(path, contents);
}

}  // namespace quorra::api
