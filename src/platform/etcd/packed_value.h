// etcd's gateway parses only about 10 MB of values a second, so large ones are compressed on their
// way there (docs/internals/formats.md).
#pragma once

#include <string>

namespace quorra::inline platform {

std::string packed_value(const std::string& value);
// One that is damaged is returned as it is, for its reader's checksum to refuse.
std::string unpacked_value(std::string stored);

}  // namespace quorra::inline platform
