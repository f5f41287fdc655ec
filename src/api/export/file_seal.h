// A checksum of a whole file, in its last 16 bytes, which HDF5 passes over. HDF5's own checksums
// leave out its indexes and texts, and accept a chunk that has turned to zeros.
#pragma once

#include <cstdint>
#include <filesystem>

namespace quorra::api {

// The checksum's seed, so that a file for a GIS cannot pass for an archive.
enum class Seal : uint8_t { kArchive, kForGis };

// Throws std::runtime_error.
void append_seal(int descriptor, Seal kind = Seal::kArchive);
// Reads all of it. False if it is damaged, or cannot be read.
bool has_sound_seal(const std::filesystem::path& file, Seal kind = Seal::kArchive);

}  // namespace quorra::api
