// Times and meshes are mere labels, until a counted run has gone by them. No I/O.
#pragma once

#include <map>

#include "study/fingerprint.h"
#include "study/study.h"

namespace quorra::study {

// Throws UserError if an edit would show counted runs at other times or places than they gave.
// Their fingerprints are by the ledger's names: a place's, or one that begins with kTimesOf or
// kOrderOf.
void check_what_runs_relied_on(const std::map<std::string, MeshFingerprint>& of_runs,
                               const Study& before, const Study& revised,
                               MeshFingerprints meshes_before, MeshFingerprints meshes);

}  // namespace quorra::study
