// The servers give each run's values in the manifest's order, which is that of counting. A file has
// them by the runs' ids, so that they line up with the rows of the study's design.
#pragma once

#include <functional>
#include <span>
#include <vector>

#include "platform/base/bytes.h"
#include "study/ids.h"

namespace quorra::api {

class RunOrder {
 public:
  RunOrder() = default;
  explicit RunOrder(std::span<const RunId> manifest);

  // Ascending. A run's place among them is its row in the file.
  const std::vector<RunId>& ids() const { return ids_; }
  // Each row's place in the manifest.
  const std::vector<uint32_t>& places() const { return places_; }

  // `values` has the same number of bytes for each of `runs` runs, from the place `first` in the
  // manifest on. They are passed to `write` as the fewest stretches of consecutive rows.
  using Write = std::function<void(size_t first_row, size_t rows, const std::byte* values)>;
  void write_in_rows(size_t first, size_t runs, ByteView values, const Write& write) const;

 private:
  std::vector<RunId> ids_;
  std::vector<uint32_t> places_, rows_;  // each is the other's inverse
};

}  // namespace quorra::api
