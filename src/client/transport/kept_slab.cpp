#include "client/transport/kept_slab.h"

#include <algorithm>
#include <utility>

namespace quorra::client {

void KeptSlab::copy(size_t first, size_t end, std::byte* out) const {
  const size_t size = start_of(end) - start_of(first);
  if (!file) return void(std::copy_n(values.data() + start_of(first), size, out));
  if (checksums.empty() && end - first < parts) {
    Bytes all(start_of(parts));
    copy(0, parts, all.data());
    return void(std::copy_n(all.data() + start_of(first), size, out));
  }
  file->read(offset + start_of(first), {out, size});
  std::vector<uint64_t> found;
  for (size_t part = first; part < end; ++part) {
    found.push_back(checksum(
        ByteView(out + (start_of(part) - start_of(first)), start_of(part + 1) - start_of(part))));
  }
  const bool is_sound = checksums.empty()
                            ? checksum(encode(found)) == of_checksums
                            : std::equal(found.begin(), found.end(), checksums.data() + first);
  if (!is_sound) throw CorruptData("some values fail their checksum");
}

void move_to_file(std::span<KeptSlab> slabs, const std::shared_ptr<File>& file) {
  uint64_t end = file->size();
  for (auto kept = slabs.begin(); kept != slabs.end();) {
    std::vector<Buffer> held;
    std::vector<ByteView> pieces;
    const uint64_t start = end;
    for (; kept != slabs.end() && end - start < kBytesPerWrite; ++kept) {
      const size_t size = kept->start_of(kept->parts);
      if (kept->file) {
        kept->values = Buffer::allocate(size);
        kept->copy(0, kept->parts, kept->values.data());
      }
      const ByteView bytes = held.emplace_back(std::exchange(kept->values, {})).view().first(size);
      for (size_t part = kept->checksums.size(); part < kept->parts; ++part)
        kept->checksums.push_back(
            checksum(bytes.first(kept->start_of(part + 1)).subspan(kept->start_of(part))));
      kept->offset = std::exchange(end, end + size);
      kept->file = file;
      pieces.push_back(bytes);
    }
    file->append(start, pieces);
  }
}

}  // namespace quorra::client
