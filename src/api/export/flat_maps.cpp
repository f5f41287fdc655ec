#include "api/export/flat_maps.h"

#include <fmt/format.h>

#include <cstring>

#include "platform/base/errors.h"

namespace quorra::api {

std::string flat_name(const Contents& contents, const study::FieldSpec& field,
                      const Variable& variable, size_t index) {
  if (!variable.axis()) return field.name + variable.suffix;
  const char* prefix = variable.kind == estimator::Statistic::Kind::kPercentile ? "p" : "";
  return fmt::format("{}_{}{}{}", field.name, prefix,
                     contents.argument_text(field, variable.kind, index), variable.suffix);
}

std::vector<FlatMap> flat_maps(const Contents& contents) {
  std::vector<FlatMap> maps;
  for (const study::FieldSpec& field : contents.fields) {
    for (const Variable& variable : kVariables) {
      for (size_t i = 0; i < contents.count(field, variable); ++i) {
        maps.push_back({flat_name(contents, field, variable, i),
                        fmt::format(fmt::runtime(variable.meaning), field.name), field, variable});
      }
    }
  }
  return maps;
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
      const size_t cell = block.first_cell + done;
      const size_t count = std::min(size[0] - cell % size[0], block.cells - done);
      visit({block.first_step + step, cell / size[0], cell % size[0], count,
             step * block.cells + done});
      done += count;
    }
  }
}

std::vector<double> values_for_gis(const Block& block, const std::byte* values) {
  std::vector<double> numbers(block.steps * block.cells);
  if (block.field.precision == estimator::Precision::kFloat64) {
    std::memcpy(numbers.data(), values, numbers.size() * sizeof(double));
  } else {
    std::vector<float> floats(numbers.size());
    std::memcpy(floats.data(), values, floats.size() * sizeof(float));
    std::ranges::copy(floats, numbers.begin());
  }
  std::ranges::replace_if(
      numbers, [](double number) { return std::isinf(number); }, double{NAN});
  return numbers;
}

}  // namespace quorra::api
