// The rules for editing a study. Only study_of() does any I/O. Everything here throws UserError.
#pragma once

#include <filesystem>
#include <optional>

#include "study/directory/directory.h"
#include "study/study.h"

namespace quorra::study {

// `sensitivity = true` means the inputs with which the study began, whichever columns have become
// weights since, or have ceased to be.
Study with_first_inputs(Study study, const Layout& layout);

// With the directory's copies of its meshes.
Study study_of(const Definition& definition, const StudyDirectory& directory);

// Throws unless `revised` may take the place of `before` in the study's `directory`: nothing may
// change that gives meaning to its `runs`, or to those that the layout was planned for. A count may
// be taken back as far as those.
void check_revision(const Study& before, const Study& revised, const Layout& layout, uint32_t runs,
                    const std::filesystem::path& directory);

// The part of that which holds for a file of any age, since it is about keys that never change.
void check_fixed_keys(const Study& revised, const StudyDirectory& directory);

// The little of that which the layout alone can tell, for a directory that has lost its cache.
void check_fits(const Study& revised, const Layout& layout, const std::filesystem::path& directory);

// What a start with this file asks of the ledger. It may replace whatever this directory has seen
// published or has proposed, and nothing else but, after a restore, an earlier revision.
Proposal proposal_for(Definition file, uint32_t concurrency, const std::optional<Cache>& cache,
                      const std::optional<Proposal>& pending);

// Whether it was made without sight of the `present` definition, which differs from it.
bool is_stale(const Proposal& proposal, const std::string& present, uint32_t revision = 0);

}  // namespace quorra::study
