// The files of web/page, which the build embeds in the program.
#pragma once

#include <map>
#include <string>
#include <string_view>

namespace quorra::api {

// By path, such as "/index.html".
const std::map<std::string, std::string_view>& page_files();

}  // namespace quorra::api
