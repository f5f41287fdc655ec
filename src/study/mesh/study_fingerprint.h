#pragma once

#include "study/fingerprint.h"
#include "study/mesh/mesh.h"
#include "study/study.h"

namespace quorra::study {

// Of a study's [mesh]. Throws UserError if its file cannot be used.
MeshFingerprint fingerprint_of(const MeshSpec& spec, uint64_t cells);

// Reads the file of a study's [mesh]. Throws UserError if it cannot be used, or if it lacks the
// fingerprint that `spec` requires.
Mesh read_checked_mesh(const MeshSpec& spec, uint64_t cells);

}  // namespace quorra::study
