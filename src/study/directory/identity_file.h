// The bytes of a study's `identity`: a line that names the format, tagged records, and a checksum.
// docs/internals/formats.md lists the tags.
#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "study/directory/directory.h"

namespace quorra::study {

// In today's format.
std::string identity_file_of(const Identity& identity);

// Of any format that this release reads. Empty if the file is damaged. Throws UserError if it is
// another release's, and names `directory` in the message.
std::optional<Identity> parse_identity_file(std::string_view contents,
                                            const std::filesystem::path& directory);

// Whether the file must be written again before any node starts, to keep its own release out.
bool needs_migration(std::string_view contents);

}  // namespace quorra::study
