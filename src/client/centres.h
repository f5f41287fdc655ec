// What a run does with its cells' centres, if the solver gives them.
#pragma once

#include <functional>

#include "client/solver_group.h"
#include "study/directory/directory.h"
#include "study/fingerprint.h"

namespace quorra::client {

// Collective. Returns the fingerprint of the run's mesh on the first rank, if there are centres.
// `cell_ids` must be known to be `cells` different ones, over all ranks. Throws SharedFailure.
std::optional<study::MeshFingerprint> fingerprint_centres(SolverGroup& group,
                                                          const quorra_options& options,
                                                          std::span<const int64_t> cell_ids,
                                                          uint64_t cells);

// Throws UserError if the place has a mesh, and it is another.
void check_against_study(const study::MeshFingerprint& mesh, uint32_t place,
                         const study::StudyDirectory& directory);

// Collective. The same for a run that has only a footprint, and whose centres have passed
// fingerprint_centres(). Only the first rank has `mesh`, which is what that returned, and uses
// `directory`. It returns the fingerprint of the whole mesh, on which the run then relies.
std::optional<study::MeshFingerprint> check_footprint_against_study(
    SolverGroup& group, const quorra_options& options, std::span<const int64_t> cell_ids,
    const std::optional<study::MeshFingerprint>& mesh, uint32_t place,
    const std::function<const study::StudyDirectory&()>& directory);

// The same, for the centres of all of a place's cells, in the order of their ids.
void check_centres(const study::StudyDirectory& directory, std::string_view place,
                   const double* centres, size_t count, size_t axes);

}  // namespace quorra::client
