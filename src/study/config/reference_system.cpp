#include "study/config/reference_system.h"

#include <fmt/format.h>
#include <proj.h>
#include <proj_experimental.h>

#include <cmath>
#include <map>
#include <memory>
#include <mutex>
#include <numbers>
#include <regex>

#include "platform/base/errors.h"
#include "platform/os/process.h"

namespace quorra::study {
namespace {

constexpr double kFoot = 0.3048, kSurveyFoot = 1200.0 / 3937, kDegree = std::numbers::pi / 180;

using Object = std::unique_ptr<PJ, decltype(&proj_destroy)>;
Object own(PJ* object) { return {object, proj_destroy}; }

bool is_near(double a, double b, double share = 1e-12) { return std::abs(a / b - 1) < share; }

// "Kilometers" and "kilometre" are alike, and so are "US_survey_feet" and "US survey foot".
std::string spelling_of(std::string name) {
  std::erase_if(name, [](unsigned char letter) { return !std::isalnum(letter); });
  for (char& letter : name) letter = char(std::tolower(letter));
  name = std::regex_replace(name, std::regex("meter"), "metre");
  name = std::regex_replace(name, std::regex("feet"), "foot");
  return name.size() > 3 && name.ends_with('s') ? name.substr(0, name.size() - 1) : name;
}

// A bundle has the database that suits its PROJ, whatever the machine has or PROJ_DATA names.
PJ_CONTEXT* new_context() {
  PJ_CONTEXT* const context = proj_context_create();
  proj_log_level(context, PJ_LOG_NONE);
  if (const std::filesystem::path ours = installed("share/quorra/proj.db"); !ours.empty())
    proj_context_set_database_path(context, ours.c_str(), nullptr, nullptr);
  return context;
}

// CF's names for EPSG's methods of projection, and for their parameters.
struct Projection {
  std::string name;
  std::vector<std::pair<int, std::string>> parameters;
};

const std::map<std::string, Projection>& cf_projections() {
  const std::string meridian = "longitude_of_central_meridian", parallel = "standard_parallel",
                    latitude = "latitude_of_projection_origin",
                    longitude = "longitude_of_projection_origin", east = "false_easting",
                    north = "false_northing";
  const decltype(Projection::parameters) conic = {{8821, latitude}, {8822, meridian},
                                                  {8823, parallel}, {8824, parallel},
                                                  {8826, east},     {8827, north}};
  static const std::map<std::string, Projection> kProjections = {
      {"9807",
       {"transverse_mercator",
        {{8801, latitude},
         {8802, meridian},
         {8805, "scale_factor_at_central_meridian"},
         {8806, east},
         {8807, north}}}},
      {"9802", {"lambert_conformal_conic", conic}},
      {"9822", {"albers_conical_equal_area", conic}},
      {"9820",
       {"lambert_azimuthal_equal_area",
        {{8801, latitude}, {8802, longitude}, {8806, east}, {8807, north}}}}};
  return kProjections;
}

struct Unit {
  std::string name;
  double size = 0;  // in metres, or in radians
};

class System {
 public:
  // Throws std::invalid_argument, with what is wrong.
  explicit System(std::string text) {
    if (text.starts_with("\xEF\xBB\xBF")) text.erase(0, 3);  // as Windows may begin a .prj file
    if (!proj_context_get_database_path(context())) {
      throw std::invalid_argument(
          "mesh.crs cannot be looked up, since PROJ's database, proj.db, was not found.\n  Install "
          "PROJ's data, or set PROJ_DATA to its folder.");
    }
    // PROJ would take other texts for the name that is most like them.
    static const std::regex kCode(R"((\w+):(\w+)(\+\d+)?)");
    std::smatch code;
    const bool is_code = text.size() < 40 && std::regex_match(text, code, kCode);
    if (is_code || text.find('[') != text.npos) whole_ = own(proj_create(context(), text.c_str()));
    const Object plane = horizontal_part();
    const Object axes =
        own(plane ? proj_crs_get_coordinate_system(context(), plane.get()) : nullptr);
    const PJ_TYPE type = plane ? proj_get_type(plane.get()) : PJ_TYPE_UNKNOWN;
    geographic_ = type == PJ_TYPE_GEOGRAPHIC_2D_CRS || type == PJ_TYPE_GEOGRAPHIC_3D_CRS;
    if (!axes ||
        !(geographic_ || type == PJ_TYPE_PROJECTED_CRS || type == PJ_TYPE_ENGINEERING_CRS)) {
      throw std::invalid_argument(
          fmt::format("mesh.crs is \"{:.60}\", which is no known system of map coordinates.\n  It "
                      "must be a code "
                      "like \"EPSG:27700\", or the well-known text of a .prj file.",
                      text));
    }
    const char* unit = "";
    proj_cs_get_axis_info(context(), axes.get(), 0, nullptr, nullptr, nullptr, &unit_.size, &unit,
                          nullptr, nullptr);
    unit_.name = unit;
    if (is_code && spelling_of(code[1]) == "epsg" && proj_get_type(whole_.get()) == type)
      epsg_ = std::atoi(code.str(2).c_str());
  }

  std::string units() const {
    if (geographic_) return is_near(unit_.size, kDegree) ? "degrees" : unit_.name;
    if (is_near(unit_.size, kSurveyFoot)) return "US_survey_foot";
    return unit_.size == 1 ? "m" : is_near(unit_.size, kFoot) ? "ft" : unit_.name;
  }

  ReferenceSystem for_mesh_in(const std::string& mesh_units) const {
    const Unit unit = unit_named(mesh_units);
    ReferenceSystem system = {wkt_of(whole_), epsg_, geographic_, units()};
    system.wkt_in_mesh_units = system.wkt;
    system.grid_mapping = grid_mapping();
    if (is_near(unit.size, unit_.size)) return system;
    system.scale = unit.size / unit_.size;
    const auto alter = geographic_ ? proj_crs_alter_cs_angular_unit : proj_crs_alter_cs_linear_unit;
    Object altered = own(
        alter(context(), horizontal_part().get(), unit.name.c_str(), unit.size, nullptr, nullptr));
    if (const Object bound = horizontal_part(PJ_TYPE_BOUND_CRS); bound && altered) {
      const Object hub = own(proj_get_target_crs(context(), bound.get()));
      const Object shift = own(proj_crs_get_coordoperation(context(), bound.get()));
      altered = own(proj_crs_create_bound_crs(context(), altered.get(), hub.get(), shift.get()));
    }
    system.wkt_in_mesh_units = wkt_of(altered);
    return system;
  }

 private:
  PJ_CONTEXT* context() const { return context_.get(); }

  // Without its heights, and its shift to another datum. Or else the `layer` around that, if any.
  Object horizontal_part(std::optional<PJ_TYPE> layer = std::nullopt) const {
    Object part = own(whole_ ? proj_clone(context(), whole_.get()) : nullptr);
    while (part) {
      const PJ_TYPE type = proj_get_type(part.get());
      if (type == layer) break;
      if (type != PJ_TYPE_COMPOUND_CRS && type != PJ_TYPE_BOUND_CRS)
        return layer ? own(nullptr) : std::move(part);
      part = own(type == PJ_TYPE_BOUND_CRS ? proj_get_source_crs(context(), part.get())
                                           : proj_crs_get_sub_crs(context(), part.get(), 0));
    }
    return part;
  }

  GridMapping grid_mapping() const {
    const Object plane = horizontal_part();
    GridMapping mapping;
    if (geographic_) {
      if (!is_near(unit_.size, kDegree)) return {};
      mapping.name = "latitude_longitude";
    } else {
      const Object conversion = own(proj_crs_get_coordoperation(context(), plane.get()));
      const char* method = nullptr;
      if (conversion)
        proj_coordoperation_get_method_info(context(), conversion.get(), nullptr, nullptr, &method);
      const auto projection = cf_projections().find(method ? method : "");
      if (projection == cf_projections().end()) return {};
      mapping.name = projection->second.name;
      const std::map<int, double> values = parameters_of(conversion);
      for (const auto& [code, name] : projection->second.parameters) {
        if (!values.contains(code)) return {};
        mapping.parameters[name].push_back(values.at(code));
      }
    }
    double major = 0, minor = 0, meridian = 0, radians = 0;
    proj_ellipsoid_get_parameters(context(), own(proj_get_ellipsoid(context(), plane.get())).get(),
                                  &major, &minor, nullptr, nullptr);
    proj_prime_meridian_get_parameters(context(),
                                       own(proj_get_prime_meridian(context(), plane.get())).get(),
                                       &meridian, &radians, nullptr);
    mapping.parameters["semi_major_axis"] = {major};
    mapping.parameters["semi_minor_axis"] = {minor};
    mapping.parameters["longitude_of_prime_meridian"] = {meridian * (radians / kDegree)};
    return mapping;
  }

  // By their EPSG codes, in degrees and in the unit of the axes.
  std::map<int, double> parameters_of(const Object& conversion) const {
    std::map<int, double> values;
    for (int i = 0; i < proj_coordoperation_get_param_count(context(), conversion.get()); ++i) {
      const char *code = nullptr, *category = nullptr;
      double value = 0, size = 0;
      proj_coordoperation_get_param(context(), conversion.get(), i, nullptr, nullptr, &code, &value,
                                    nullptr, &size, nullptr, nullptr, nullptr, &category);
      if (!code || !category) continue;
      const std::string_view kind = category;
      const double unit = kind == "angular" ? kDegree : kind == "linear" ? unit_.size : 1;
      values[std::atoi(code)] = value * (size / unit);
    }
    return values;
  }

  std::string wkt_of(const Object& system) const {
    const char* const options[] = {"MULTILINE=NO", nullptr};
    const char* const text =
        system ? proj_as_wkt(context(), system.get(), PJ_WKT2_2019, options) : nullptr;
    if (!text) throw std::invalid_argument("PROJ cannot describe mesh.crs.\n  Give another.");
    return text;
  }

  Unit unit_named(const std::string& name) const {
    const std::string spelling = spelling_of(name);
    // Feet differ by a few millionths, which is a yard or so on the ground. People mean the map's.
    const bool is_foot = spelling == "ft" || spelling == "foot";
    if (spelling == spelling_of(unit_.name) || (is_foot && is_near(unit_.size, kFoot, 1e-4)))
      return unit_;
    if (geographic_ && spelling.starts_with("deg")) return {"degree", kDegree};
    const std::unique_ptr<PROJ_UNIT_INFO*, decltype(&proj_unit_list_destroy)> known(
        proj_get_units_from_database(context(), nullptr, geographic_ ? "angular" : "linear", false,
                                     nullptr),
        proj_unit_list_destroy);
    for (PROJ_UNIT_INFO* const* each = known.get(); each && *each; ++each) {
      const PROJ_UNIT_INFO& unit = **each;
      if (unit.conv_factor > 0 &&
          (spelling == spelling_of(unit.name) ||
           (unit.proj_short_name && spelling == spelling_of(unit.proj_short_name))))
        return {unit.name, unit.conv_factor};
    }
    throw std::invalid_argument(fmt::format(
        "mesh.units is \"{}\", which cannot be turned into the units of mesh.crs, \"{}\".\n  The "
        "maps "
        "would be put in the wrong place. Correct the crs, or give the mesh's units, such as {}.",
        name, units(), geographic_ ? "\"degrees\"" : R"("m", "km" or "ft")"));
  }

  std::unique_ptr<PJ_CONTEXT, decltype(&proj_context_destroy)> context_{new_context(),
                                                                        proj_context_destroy};
  Object whole_ = own(nullptr);
  bool geographic_ = false;
  int epsg_ = 0;
  Unit unit_;
};

// A look-up takes milliseconds, and the API describes the study to every client.
ReferenceSystem look_up(const std::string& crs, const std::optional<std::string>& mesh_units) {
  static std::mutex mutex;
  static std::map<std::pair<std::string, std::optional<std::string>>, ReferenceSystem> known;
  const std::lock_guard lock(mutex);
  if (const auto found = known.find({crs, mesh_units}); found != known.end()) return found->second;
  const System system(crs);
  const std::string units = mesh_units.value_or(system.units());
  return known[{crs, mesh_units}] = known[{crs, units}] = system.for_mesh_in(units);
}

}  // namespace

std::optional<ReferenceSystem> reference_system(const MeshSpec& mesh,
                                                const std::string& context) try {
  if (mesh.crs.empty()) return std::nullopt;
  return look_up(mesh.crs, mesh.units);
} catch (const std::invalid_argument& fault) {
  throw UserError(fmt::format("{}: {}", context, fault.what()));
}

std::optional<std::string> units_of_system(const std::string& crs) try {
  if (crs.empty()) return std::nullopt;
  return look_up(crs, std::nullopt).units;
} catch (const std::invalid_argument&) {
  return std::nullopt;
}

MeshLabels labels_of(const MeshSpec& mesh) try {
  if (mesh.crs.empty()) return {};
  const ReferenceSystem system = look_up(mesh.crs, mesh.units);
  return {
      system.scale == 1 ? mesh.crs : system.wkt_in_mesh_units,
      system.wkt_in_mesh_units,
      {standard_name_of_axis(0, system.geographic), standard_name_of_axis(1, system.geographic)}};
} catch (const std::invalid_argument&) {
  return {mesh.crs};
}

std::string standard_name_of_axis(size_t axis, bool geographic) {
  if (geographic) return axis == 0 ? "longitude" : "latitude";
  return fmt::format("projection_{}_coordinate", "xy"[axis]);
}

}  // namespace quorra::study
