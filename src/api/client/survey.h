// Reads a field's maps at a sample of its cells and steps, so that a study of any size is quick to
// judge. The cells lie in short stretches all over the mesh, since a rank reads neighbours
// together.
#pragma once

#include <functional>
#include <nlohmann/json.hpp>
#include <span>

#include "study/layout.h"

namespace quorra::api {

struct Survey {
  // Gives the body of the answer to a target, or throws ApiError.
  using Source = std::function<std::string(const std::string& target)>;
  // `figures` are [statistic][plane].
  using Visitor =
      std::function<void(uint64_t cell, uint32_t step, std::span<const double> figures)>;

  std::vector<std::string> statistics, planes;  // as /v1/maps names them
  std::string query;                            // further parameters, each after an "&"
  uint64_t most_series = 0;                     // a field that has no more is read whole
  size_t part = 0, parts = 1;  // of the requests, so that several threads can share them

  // Returns the header of the last answer, or null if this part has no request. Throws ApiError.
  nlohmann::json read(const study::Layout& layout, const study::Field& field, const Source& source,
                      const Visitor& visit) const;
};

}  // namespace quorra::api
