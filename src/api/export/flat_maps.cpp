#include "api/export/flat_maps.h"

#include <fmt/format.h>
#include <fnmatch.h>

#include <cstring>
#include <iomanip>
#include <set>
#include <sstream>

#include "platform/base/errors.h"
#include "study/dry_value.h"

namespace quorra::api {
namespace {

bool matches(const std::string& pattern, const std::string& name) {
  return ::fnmatch(pattern.c_str(), name.c_str(), 0) == 0;
}

// Those that begin most like it. A study may have hundreds of maps.
std::vector<std::string> nearest_to(const std::string& pattern, std::vector<std::string> names) {
  constexpr size_t kMostListed = 12;
  std::ranges::stable_sort(names, {}, [&](const std::string& name) {
    return std::pair(pattern.end() - std::ranges::mismatch(pattern, name).in1, name.size());
  });
  names.resize(std::min(names.size(), kMostListed));
  return names;
}

}  // namespace

std::string flat_name(const Contents& contents, const study::FieldSpec& field,
                      const Variable& variable, size_t index) {
  return field.name + labels_at(contents.axes(field, variable), index) + variable.suffix;
}

bool matches_any(const std::vector<std::string>& patterns, const std::string& name) {
  const auto names_it = [&](const std::string& pattern) { return matches(pattern, name); };
  return patterns.empty() || std::ranges::any_of(patterns, names_it);
}

bool is_chosen(const Contents& contents, const std::string& name) {
  return matches_any(contents.only_maps, name);
}

std::vector<FlatMap> flat_maps(const Contents& contents) {
  std::vector<FlatMap> maps;
  for (const study::FieldSpec& field : contents.fields) {
    for (const Variable& variable : kVariables) {
      for (size_t i = 0, end = contents.count(field, variable); i < end; ++i) {
        const std::string name = flat_name(contents, field, variable, i);
        if (!is_chosen(contents, name)) continue;
        Blending blending{variable.kind == estimator::Statistic::Kind::kMainInput ||
                          about(variable.kind).needs == estimator::Option::kKeptValues};
        if (!variable.of_change && !about(variable.kind).unitless)
          blending.dry_mark = study::Absence(contents.layout, field).mark;
        maps.push_back({name, variable.long_name(field), field, variable, blending, i});
      }
    }
  }
  return maps;
}

std::vector<Arrows> arrows_in(const Contents& contents) {
  const std::vector<std::string>& names = contents.study.vector;
  if (names.empty()) return {};
  const std::vector<FlatMap> maps = flat_maps(contents);
  std::vector<Arrows> all;
  for (const FlatMap& map : maps) {
    const Variable& variable = map.variable;
    const bool is_median = variable.suffix == std::string_view() && map.name.ends_with("_p50");
    if (map.field.name != names[0] || !(is_median || variable.suffix == std::string_view("_mean")))
      continue;
    const std::string rest = map.name.substr(names[0].size());
    const auto other = std::ranges::find(maps, names[1] + rest, &FlatMap::name);
    // A dry mark would be drawn as a very long arrow.
    if (other == maps.end() || map.blending.dry_mark || other->blending.dry_mark) continue;
    all.push_back({names[0] + "_" + other->name, {map.name, other->name}, map.field});
  }
  return all;
}

void choose_maps(Contents& contents, const std::vector<std::string>& patterns) {
  std::vector<std::string> all;
  for (const FlatMap& map : flat_maps(contents)) all.push_back(map.name);
  for (const std::string& pattern : patterns) {
    if (std::ranges::any_of(all, std::bind_front(matches, pattern))) continue;
    throw UserError(
        fmt::format("no map is called {}, so nothing was exported.\n  --percentile and --exceed "
                    "make more. The nearest names are {}.",
                    pattern, fmt::join(nearest_to(pattern, all), ", ")));
  }
  contents.only_maps = patterns;
  std::set<std::string> names, fields;
  for (const FlatMap& map : flat_maps(contents)) {
    fields.insert(map.field.name);
    if (names.insert(map.name).second) continue;
    throw UserError(
        fmt::format("two maps would be called {}, so nothing was exported.\n  Export "
                    "{} by itself, with --field.",
                    map.name, map.field.name));
  }
  std::erase_if(contents.fields, [&](const auto& field) { return !fields.contains(field.name); });
}

void keep_fields_that_share_axes(Contents& contents, bool named) {
  std::vector<study::FieldSpec>& fields = contents.fields;
  const auto usual_first = [&](const study::FieldSpec& field) {
    return std::tuple(field.place, field.steps == 1, contents.study.has_own_steps(field));
  };
  const study::FieldSpec first = std::ranges::min(fields, {}, usual_first);
  std::erase_if(fields, [&](const study::FieldSpec& field) {
    const bool same_steps = field.steps == first.steps && field.time == first.time;
    if (field.place == first.place && (same_steps || field.steps == 1)) return false;
    const std::string fact =
        fmt::format("{} cannot share this kind of file with {}, since their {} differ.", field.name,
                    first.name, field.place == first.place ? "steps" : "places");
    if (named) throw UserError(fact + "\n  Nothing was exported. Export them one at a time.");
    fmt::print(stderr, "warning: {} It is left out: export it with --field.\n", fact);
    return true;
  });
}

const study::FieldSpec& longest_field(const Contents& contents) {
  return *std::ranges::max_element(contents.fields, {}, &study::FieldSpec::steps);
}

Facts facts_with_runs(const Contents& contents) {
  Facts facts = facts_about(contents);
  facts.emplace_back("run", fmt::to_string(fmt::join(contents.runs.ids(), " ")));
  if (!contents.failed.empty())
    facts.emplace_back("failed_run", fmt::to_string(fmt::join(contents.failed, " ")));
  return facts;
}

void refuse_mesh_for_gis(const Contents& contents) {
  throw UserError(fmt::format(
      "a GIS needs a grid of two axes or a mesh of flat cells, and {} is on neither.\n  Nothing "
      "was exported. Give the study a [mesh] if it has none, or export NAME.xmf for ParaView.",
      contents.fields.front().name));
}

std::optional<study::ReferenceSystem> system_of(const study::PlaceSpec& place) {
  return study::reference_system(*place.mesh, "nothing was exported");
}

std::optional<Raster> Raster::of(const study::PlaceSpec& place) {
  if (!place.mesh || place.mesh->shape.size() < 2) return std::nullopt;
  const study::MeshSpec& grid = *place.mesh;
  const std::vector<uint64_t> size = grid.value_shape();
  if (size[0] * size[1] != place.cells) return std::nullopt;
  const std::optional<study::ReferenceSystem> system = system_of(place);
  const double scale = system ? system->scale : 1;
  const auto spacing = [&](size_t axis) { return scale * grid.spacing[axis]; };
  const auto corner = [&](size_t axis) {
    return scale * grid.origin[axis] - (grid.at_nodes ? spacing(axis) / 2 : 0);
  };
  return Raster{{size[0], size[1]}, {corner(0), corner(1)}, {spacing(0), spacing(1)}};
}

void Raster::for_each_stretch(const Block& block, const std::function<void(Stretch)>& visit) const {
  for (size_t step = 0; step < block.steps; ++step) {
    for (size_t done = 0; done < block.cells;) {
      const size_t cell = block.first_cell + done, left = block.cells - done;
      const size_t columns = std::min(size[0] - cell % size[0], left);
      const size_t rows = columns == size[0] ? left / columns : 1;
      visit({block.first_step + step, cell / size[0], rows, cell % size[0], columns,
             step * block.cells + done});
      done += rows * columns;
    }
  }
}

size_t Raster::cells_in_write() const {
  if (size[0] > kCellsInWrite) return kCellsInWrite;
  return std::min(size[1], (kCellsInWrite + size[0] - 1) / size[0]) * size[0];
}

std::string in_quotes(const std::string& text) {
  return (std::ostringstream() << std::quoted(text, '"', '"')).str();
}

std::vector<double> as_doubles(const study::Field& field, const std::byte* values, size_t count) {
  std::vector<double> numbers(count);
  if (field.precision == estimator::Precision::kFloat64) {
    std::memcpy(numbers.data(), values, numbers.size() * sizeof(double));
  } else {
    std::vector<float> floats(numbers.size());
    std::memcpy(floats.data(), values, floats.size() * sizeof(float));
    std::ranges::copy(floats, numbers.begin());
  }
  return numbers;
}

void hide_never(const study::Field& field, std::span<double> numbers) {
  if (field.never) std::ranges::replace(numbers, double{INFINITY}, double{NAN});
}

}  // namespace quorra::api
