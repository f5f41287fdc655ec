#pragma once

#include <string>
#include <string_view>

namespace quorra::inline platform {

// Of up to 1.5 GB.
std::string to_base64(std::string_view bytes);

}  // namespace quorra::inline platform
