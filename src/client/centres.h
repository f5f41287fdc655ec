// What a run does with its cells' centres, if the solver gives them.
#pragma once

#include "client/solver_group.h"
#include "study/directory/directory.h"
#include "study/fingerprint.h"

namespace quorra::client {

// Collective. Returns the fingerprint of the run's mesh on the first rank, if there are centres.
// `cell_ids` must be known to cover the study's `cells` once. Throws SharedFailure.
std::optional<study::MeshFingerprint> fingerprint_centres(SolverGroup& group,
                                                          const quorra_options& options,
                                                          std::span<const int64_t> cell_ids,
                                                          uint64_t cells);

// Throws UserError if the place has a mesh, and it is another.
void check_against_study(const study::MeshFingerprint& mesh, uint32_t place,
                         const study::StudyDirectory& directory);

// The same, for the centres of all of a place's cells, in the order of their ids.
void check_centres(const study::StudyDirectory& directory, std::string_view place,
                   const double* centres, size_t count, size_t axes);

}  // namespace quorra::client
