// XXH3 compiled for each width of vector. All give the same result. Each has a file of its own,
// because xxhash.h chooses its instructions by the compiler's flags.
#pragma once

#include <cstddef>
#include <cstdint>

namespace quorra::inline platform {

uint64_t checksum_on_avx2(const void* bytes, size_t size, uint64_t seed);
uint64_t checksum_on_avx512(const void* bytes, size_t size, uint64_t seed);

}  // namespace quorra::inline platform
