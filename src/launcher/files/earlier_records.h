// Up to stored format 12, each launcher's directory had records of its own.
#pragma once

#include "launcher/files/input_record.h"

namespace quorra::launcher {

// Adds what they hold to `record`. Returns when the study's runs began: a file that has been
// written since may be their output. Throws FileError.
int64_t take_earlier_records(const std::filesystem::path& study_dir, InputRecord& record);

}  // namespace quorra::launcher
