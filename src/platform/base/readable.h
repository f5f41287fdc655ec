// Quantities as people like to read them.
#pragma once

#include <string>

namespace quorra::inline platform {

// Such as "2.56 GB".
std::string readable_bytes(double bytes);
// Such as "42s", "3m05s" or "2h10m".
std::string readable_time(double seconds);

}  // namespace quorra::inline platform
