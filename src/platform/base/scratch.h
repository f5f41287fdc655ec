#pragma once

#include "platform/base/bytes.h"

namespace quorra::inline platform {

// Scratch that a thread keeps from one job to the next saves it fresh pages. But it would stay as
// large as its largest job, on every thread, so this frees what it no longer holds beyond `kept`.
inline void trim_scratch(Bytes& scratch, size_t kept) {
  if (scratch.capacity() > kept) scratch.shrink_to_fit();
}

inline void clear_scratch(Bytes& scratch, size_t kept) {
  scratch.clear();
  trim_scratch(scratch, kept);
}

}  // namespace quorra::inline platform
