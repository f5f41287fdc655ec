#pragma once

#include "api/export/flat_maps.h"
#include "platform/os/descriptor.h"

namespace quorra::api {

// For a format that needs all of a map at once, while the servers give some cells of every map. The
// blocks wait in a file that has no name, beside the export.
class WholeMaps : public MapFile {
 public:
  void write(const Block& block, const Variable& variable, size_t index,
             const std::byte* values) final;

 protected:
  explicit WholeMaps(const Contents& contents);

  // A value for each cell. Throws if the user has given the export up.
  std::vector<double> read(const FlatMap& map, uint32_t step) const;
  // The same, in the field's precision.
  Bytes read_bytes(const FlatMap& map, uint32_t step) const;
  const Contents& contents() const { return contents_; }

 private:
  uint64_t offset_of(const std::string& name, const study::Field& field, size_t step,
                     size_t cell) const;

  const Contents& contents_;
  Descriptor spool_;
  std::map<std::string, uint64_t> offsets_;
};

}  // namespace quorra::api
