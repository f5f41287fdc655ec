#include "api/export/whole_maps.h"

#include <fcntl.h>

#include "api/export/draft.h"
#include "platform/base/errors.h"
#include "platform/os/descriptor_limit.h"

namespace quorra::api {

WholeMaps::WholeMaps(const Contents& contents)
    : contents_(contents), spool_(open_file(Draft(contents.options.file).path().c_str(), O_RDWR)) {
  if (!spool_) throw std::runtime_error(error_text());
  for (uint64_t end = 0; const FlatMap& map : flat_maps(contents)) {
    offsets_[map.name] = end;
    end = offset_of(map.name, map.field, map.field.steps, 0);
  }
}

uint64_t WholeMaps::offset_of(const std::string& name, const study::Field& field, size_t step,
                              size_t cell) const {
  return offsets_.at(name) + (step * contents_.study.place_of(field).cells + cell) *
                                 estimator::value_bytes(field.precision);
}

void WholeMaps::write(const Block& block, const Variable& variable, size_t index,
                      const std::byte* values) {
  const std::string name = flat_name(contents_, block.field, variable, index);
  const size_t bytes = block.cells * estimator::value_bytes(block.field.precision);
  for (size_t step = 0; step < block.steps; ++step) {
    write_at(spool_, offset_of(name, block.field, block.first_step + step, block.first_cell),
             {values + step * bytes, bytes});
  }
}

std::vector<double> WholeMaps::read(const FlatMap& map, uint32_t step) const {
  return as_doubles(map.field, read_bytes(map, step).data(),
                    contents_.study.place_of(map.field).cells);
}

Bytes WholeMaps::read_bytes(const FlatMap& map, uint32_t step) const {
  if (contents_.options.progress) contents_.options.progress(1);
  Bytes bytes(contents_.study.place_of(map.field).cells *
              estimator::value_bytes(map.field.precision));
  const uint64_t offset = offset_of(map.name, map.field, step, 0);
  for (size_t done = 0; done < bytes.size();) {
    const ssize_t got =
        ::pread(spool_.get(), &bytes[done], bytes.size() - done, off_t(offset + done));
    if (got <= 0) throw std::runtime_error(error_text(got < 0 ? errno : EIO));
    done += got;
  }
  return bytes;
}

}  // namespace quorra::api
