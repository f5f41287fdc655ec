// An edit is the difference between a study file and the one that was last given: on this host, or
// as this very file on any host. The roster records those. See journal/edits.md.
#pragma once

#include "cluster/roster/roster.h"

namespace quorra::cli {

// `study` has been read from `file`.
study::GivenFile given_file(const study::StudyDirectory& directory,
                            const std::filesystem::path& file, const study::Study& study,
                            bool is_first = false);

// Turns `study`, which is the given file's, into the `present` study with that file's edit. Throws
// UserError, once, if another edit has changed the same keys.
void apply_edit(const cluster::Roster& roster, study::GivenFile& given, study::Cache present,
                study::Study& study, bool is_unedited = false);

// Likewise, if the present study's file has been read with its tables as they now are on disk.
// In a study that is older than the records, those may be stale. They are then refused, or
// give nothing if they have no rows for so many `runs`.
std::optional<study::GivenFile> apply_edit_of_tables(const cluster::Roster& roster,
                                                     const study::Cache& present,
                                                     study::Study& study, uint32_t runs);

// After apply_edit(): whether that place's mesh file has changed since it was last given. It is
// then to be recorded as it is now.
bool has_another_mesh(study::GivenFile& given, size_t place, const study::MeshFingerprint& mesh);

// Records the first definition that a directory has, if there are others.
void record_joining(cluster::Roster& roster, const study::Definition& definition);

// Once the ledger has accepted it, and is at this revision.
void record_given(cluster::Roster& roster, const study::GivenFile& given, uint32_t revision);
// Likewise, so that a copy of the study as it was `before` does not bring them back unasked.
void record_lost_values(cluster::Roster& roster, const study::Cache& before,
                        const study::Cache& now);

}  // namespace quorra::cli
