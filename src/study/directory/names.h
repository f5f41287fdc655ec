// Whoever can write a folder above a study can make its name lead to another study of the same
// user's, by a rename or a link. No file system says who did so, but a note in the user's home can
// say which study was meant. See journal/bugs/strangers-link-redirects-linked-folder.md.
#pragma once

#include "study/directory/directory.h"

namespace quorra::study {

// For a start that has opened `directory` as `name`. It notes nothing if the name is safe, or the
// home cannot be written.
void note_name(const std::filesystem::path& name, const StudyDirectory& directory);

// Throws UserError if another study has been moved or linked to that name since.
void check_name(const std::filesystem::path& name);

// Likewise, if a linked `runs` leads to another folder than at the last call, and not an empty one.
void check_linked_runs(const StudyDirectory& directory);

}  // namespace quorra::study
