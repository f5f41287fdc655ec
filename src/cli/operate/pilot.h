// What one study's runs have shown of its fields, for planning another.
#pragma once

#include "cli/report/outlook.h"

namespace quorra::cli {

// Keeps the samples in the study's directory, for when its servers have stopped. It is no error if
// that cannot be done.
void keep_samples(const study::StudyDirectory& directory, FieldSamples samples);

// Gives each of the study's fields the sample of the pilot's field of that name, from the pilot's
// servers or else from its directory. Returns sentences that say what that assumes. Throws
// UserError.
std::string size_by_pilot(study::Study& study, const std::filesystem::path& pilot);

}  // namespace quorra::cli
