#pragma once

#include "study/fingerprint.h"
#include "study/study.h"

namespace quorra::study {

// Of a study's [mesh]. Throws UserError if its file cannot be used.
MeshFingerprint fingerprint_of(const MeshSpec& spec, uint64_t cells);

}  // namespace quorra::study
