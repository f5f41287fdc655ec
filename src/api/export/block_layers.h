#pragma once

#include "api/export/flat_maps.h"

namespace quorra::api {

constexpr const char* kPlaneNames[] = {"estimate",         "lower",           "upper", "rank_error",
                                       "confidence_lower", "confidence_upper"};

// What a block of maps asks the API for: only the statistics and planes that the file has.
struct Layers {
  struct Map {
    const Variable& variable;
    size_t index;             // as for places_along()
    size_t statistic, plane;  // places in the lists
  };

  Layers(const Contents& contents, const Block& block) {
    const study::FieldSpec& field = block.field;
    for (const Variable& variable : kVariables) {
      if (variable.of_change != block.of_change || variable.of_saltelli) continue;
      const size_t count = contents.count(field, variable) / places_in(contents.splits(field));
      for (size_t i = 0; i < count; ++i) {
        const size_t index = block.split * count + i;
        if (!is_chosen(contents, flat_name(contents, field, variable, index))) continue;
        const std::string statistic = contents.statistic_name(field, variable, i);
        if (std::ranges::count(statistics, statistic) == 0)
          question.statistics.push_back(
              {variable.kind,
               variable.is_at_zero() ? 0 : contents.arguments(field, variable.kind)[i]});
        if (std::ranges::count(question.planes, variable.plane) == 0)
          question.planes.push_back(variable.plane);
        maps.push_back({variable, index, place_among(statistics, statistic),
                        place_among(planes, kPlaneNames[size_t(variable.plane)])});
      }
    }
  }

  // `values` are as /v1/maps gives these layers.
  void write(const Block& block, ByteView values, MapFile& file) const {
    const size_t layer_bytes =
        block.steps * block.cells * estimator::value_bytes(block.field.precision);
    for (const auto& [variable, index, statistic, plane] : maps)
      file.write(block, variable, index,
                 &values[(statistic * planes.size() + plane) * layer_bytes]);
  }

  // Adds the name if it is new.
  static size_t place_among(std::vector<std::string>& names, const std::string& name) {
    const size_t place = std::ranges::find(names, name) - names.begin();
    if (place == names.size()) names.push_back(name);
    return place;
  }

  std::vector<std::string> statistics, planes;
  estimator::MapQuestion question;  // with the same two lists
  std::vector<Map> maps;
};

}  // namespace quorra::api
