#include "store/stored_bundle.h"

namespace quorra {

template <class Read>
auto StoredBundle::noting_damage(Read read) const {
  try {
    return read();
  } catch (const CorruptData&) {
    condemn();
    throw;
  }
}

Buffer StoredBundle::read_part(uint64_t offset, size_t bytes) const {
  return noting_damage([&] {
    Buffer part = Buffer::allocate(bytes);
    file_->read(offset_ + offset, part.writable());
    return part;
  });
}

std::vector<StoredBundle::Extent> StoredBundle::extents() const {
  return noting_damage([&] {
    const Buffer preface = read_part(0, header_.payload_offset());
    parse_header(study_id_, preface.view());
    std::vector<Extent> extents;
    uint64_t offset = header_.payload_offset();
    for (Section section : parse_table(header_, preface.view().subspan(BundleHeader::kBytes))) {
      extents.push_back({section, offset});
      offset += section.bytes;
    }
    return extents;
  });
}

Buffer StoredBundle::read(const Extent& extent) const {
  return noting_damage([&] {
    Buffer contents = read_part(extent.offset, extent.section.bytes);
    extent.section.verify(contents.view());
    return contents;
  });
}

Buffer StoredBundle::read_whole() const {
  return noting_damage([&] {
    Buffer whole = read_part(0, bytes());
    verify_bundle(study_id_, whole.view());
    return whole;
  });
}

bool StoredBundle::verify() const {
  try {
    for (const Extent& extent : extents()) read(extent);
    return true;
  } catch (const CorruptData&) {
    return false;
  }
}

}  // namespace quorra
