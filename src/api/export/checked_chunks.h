// Writes HDF5's chunks with their checksums, past its own filter and cache, which take longer than
// the disk does. The file is the same. See journal/export-speed.md.
#pragma once

#include <span>

#include "api/export/hdf5.h"
#include "platform/base/bytes.h"

namespace quorra::api {

constexpr int kDeflateLevel = 1;

// In zlib's format.
void deflate_bytes(ByteView from, Bytes& to);

// As HDF5's filter has it. The size must be even.
uint32_t fletcher32(ByteView bytes);

// Writes a hyperslab of a dataset whose filters are that one, and perhaps shuffle and deflate.
// Returns false, having done nothing, unless it is made of whole chunks that lie along the last
// axis. Throws std::runtime_error.
bool write_checked_chunks(hid_t dataset, std::span<const size_t> start,
                          std::span<const size_t> count, const std::byte* values);

}  // namespace quorra::api
