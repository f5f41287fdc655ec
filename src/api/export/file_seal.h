// A checksum of a whole file, in its last 16 bytes, which HDF5 passes over. HDF5's own checksums
// leave out its indexes and texts, and accept a chunk that has turned to zeros.
#pragma once

#include <filesystem>

namespace quorra::api {

// Throws std::runtime_error.
void append_seal(int descriptor);
// Reads all of it. False if it is damaged, or cannot be read.
bool has_sound_seal(const std::filesystem::path& file);

}  // namespace quorra::api
