// How much memory there is, within the limits of this process's control groups, as Slurm and
// containers set them. All figures are bytes.
#pragma once

#include <cstdint>

namespace quorra::inline platform {

uint64_t total_memory();
// What new processes could take without swapping. Cached files count as available.
uint64_t available_memory();
// The most that this process has had resident.
uint64_t peak_memory();
uint64_t resident_memory();
// Gives back all that this process has freed, and calls set_buffer_ceiling().
void release_idle_memory(uint64_t ceiling);

}  // namespace quorra::inline platform
